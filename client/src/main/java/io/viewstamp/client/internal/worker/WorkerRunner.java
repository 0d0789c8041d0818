package io.viewstamp.client.internal.worker;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.ShardHandler;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.spi.IoThreads;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/** Implements {@link Namespace#runWorker}, and is the listener of all its memberships. */
public final class WorkerRunner implements ShardListener {
    private static final long REJOIN_DELAY_MILLIS = 500;

    private final Namespace namespace;
    private final ClientContext context;
    private final ShardHandler handler;

    /** Gets a permit at the end of a session and at a replacement. */
    private final Semaphore changes = new Semaphore(0);

    private volatile boolean isReplaced;

    public WorkerRunner(Namespace namespace, ClientContext context, ShardHandler handler) {
        this.namespace = namespace;
        this.context = context;
        this.handler = handler;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The loop reads the session's state after any kind of end.
    public void runWorker(String shardSet, int shardCount, String workerName, Duration ttl, ShardOptions options)
            throws InterruptedException {
        IoThreads.checkBlockingAllowed();
        ShardOptions joinOptions =
                options.withPreparation(options.getPreparation().orElseGet(this::hasPreparation));
        boolean hasJoined = false;
        do {
            try (Session session = namespace.openSession(ttl)) {
                session.joinShardSet(shardSet, shardCount, workerName, joinOptions, this);
                hasJoined = true;
                session.whenEnded().whenComplete((result, error) -> changes.release());
                while (session.isOpen() && !isReplaced) {
                    changes.acquire();
                }
            } catch (UnavailableException | OutcomeUnknownException | SessionEndedException e) {
                if (Thread.interrupted()) {
                    throw new InterruptedException("the join of shardSet=" + shardSet + " was interrupted");
                }
                if (context.refusesNewSessions()) {
                    return;
                }
                if (!hasJoined) {
                    throw e;
                }
                LoggerFactory.getLogger(WorkerRunner.class)
                        .warn("cannot rejoin shardSet={}: {}", shardSet, e.toString());
                Thread.sleep(REJOIN_DELAY_MILLIS);
            }
        } while (!isReplaced && !context.refusesNewSessions());
    }

    @Override
    public void onPrepare(int shard) {
        handler.prepareShard(shard);
    }

    @Override
    public void onDiscard(int shard) {
        handler.discardShard(shard);
    }

    @Override
    public void onAcquired(int shard, long token) {
        new ShardTask((ShardHolder) ShardCallbackQueue.getCurrentOwner(), namespace).startHandler(handler);
    }

    /** The grant wakes its handler and waits for it. The handler's last calls may need this thread. */
    @Override
    public void onReleased(int shard) {}

    @Override
    public void onReplaced() {
        isReplaced = true;
        changes.release();
    }

    private boolean hasPreparation() {
        return Arrays.stream(handler.getClass().getMethods())
                .noneMatch(method ->
                        method.getName().equals("prepareShard") && method.getDeclaringClass() == ShardHandler.class);
    }
}
