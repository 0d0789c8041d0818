package io.viewstamp.client.internal.worker;

import static io.viewstamp.client.core.runtime.Durations.NEVER;

import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.spi.IoThreads;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs callbacks of one listener in order and never at the same time: those of one shard, or those of all its shards in a
 * set if they are serial. It records when the running callback started, from which all timeouts count. Thread-safe.
 */
final class ShardCallbackQueue {
    /** What a callback acts for, such as one grant. */
    interface Owner {
        DefaultShardMembership getMembership();

        /** True if the owner has been given up at its timeout, while its callback was running. */
        boolean isOverdue();

        /** Reports that a hung callback blocks the queue. Runs on the loop. */
        void onQueueBlocked();
    }

    private record Callback(Owner owner, Runnable body) {}

    private static final ThreadLocal<@Nullable Owner> CURRENT_OWNER = new ThreadLocal<>();

    private final ClientContext context;

    /** When a callback of any queue of the client last returned. */
    private final AtomicLong lastReturnNanos;

    /** A callback stays at the head until it has returned. */
    private final Queue<Callback> callbacks = new ArrayDeque<>(2);

    /** When the callback at the head started; {@code NEVER} while it waits for a thread. */
    private long startNanos = NEVER;

    private boolean hasThread;

    ShardCallbackQueue(ClientContext context, AtomicLong lastReturnNanos) {
        this.context = context;
        this.lastReturnNanos = lastReturnNanos;
    }

    /** True while a callback of an {@code awaited} membership starts a blocking call on this thread. */
    static boolean isCallbackBlocking(Predicate<DefaultShardMembership> awaited) {
        Owner owner = CURRENT_OWNER.get();
        return IoThreads.isStartingBlockingCall() && owner != null && awaited.test(owner.getMembership());
    }

    /** Returns the owner of the callback that runs on this thread. */
    static Owner getCurrentOwner() {
        return Objects.requireNonNull(CURRENT_OWNER.get(), "the thread runs no shard callback");
    }

    void submitCallback(Owner owner, Runnable body) {
        synchronized (this) {
            callbacks.add(new Callback(owner, body));
            if (callbacks.size() > 1) {
                return;
            }
            if (context.hasSimulatedExecutor()) {
                restartTimeout();
            }
        }
        requestThread();
    }

    /** May be repeated, in case the application's executor has discarded the earlier request. */
    void requestThread() {
        context.getListenerExecutor().execute(this::runCallbacks);
    }

    /** Starts the timeout again, for a task that calls the application more than once. */
    synchronized void restartTimeout() {
        startNanos = context.getNowNanos();
    }

    /** Returns when the running callback started or, while the queue waits for a thread, when any callback last returned. */
    synchronized long getLastProgressNanos() {
        return startNanos == NEVER ? lastReturnNanos.get() : startNanos;
    }

    synchronized boolean isRunningCallbackOf(Owner owner) {
        return startNanos != NEVER && callbacks.element().owner().equals(owner);
    }

    synchronized boolean isRunningOverdueCallback() {
        return startNanos != NEVER && callbacks.element().owner().isOverdue();
    }

    /** Returns the owners of the running callback and of all queued ones. */
    synchronized List<Owner> listOwners() {
        return callbacks.stream().map(Callback::owner).toList();
    }

    private void runCallbacks() {
        for (Callback callback = startFirstCallback(); callback != null; callback = startNextCallback()) {
            CURRENT_OWNER.set(callback.owner());
            SerialExecutor.runListener(callback.body());
            CURRENT_OWNER.remove();
        }
    }

    private synchronized @Nullable Callback startFirstCallback() {
        return hasThread ? null : startHeadCallback();
    }

    private synchronized @Nullable Callback startNextCallback() {
        callbacks.remove();
        lastReturnNanos.set(context.getNowNanos());
        return startHeadCallback();
    }

    private @Nullable Callback startHeadCallback() {
        hasThread = !callbacks.isEmpty();
        startNanos = hasThread ? context.getNowNanos() : NEVER;
        return callbacks.peek();
    }
}
