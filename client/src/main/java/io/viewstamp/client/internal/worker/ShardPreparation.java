package io.viewstamp.client.internal.worker;

import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Runs the listener for one preparation of a shard: {@code onPrepare}, and then {@code onDiscard} unless {@code onAcquired}
 * has followed. All three share the shard's queue. Confined to the loop, except where stated.
 */
final class ShardPreparation implements ShardCallbackQueue.Owner {
    private enum Phase {
        QUEUED,
        /** {@code onPrepare} has been called, so {@code onAcquired} or {@code onDiscard} must be. */
        STARTED,
        /** The listener has nothing to discard. */
        ENDED
    }

    final int shard;
    final long id;
    private final DefaultShardMembership membership;
    private final ShardCallbackQueue queue;
    private final long startNanos;
    private final Signal finished = new Signal();
    private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.QUEUED);

    /** True from the submission of {@code onPrepare} until it has returned or has been skipped. */
    private boolean isCallbackPending;

    ShardPreparation(DefaultShardMembership membership, int shard, long id) {
        this.membership = membership;
        this.shard = shard;
        this.id = id;
        this.queue = membership.getRegistry().retainQueue(membership, shard);
        this.startNanos = membership.getSession().getContext().getNowNanos();
    }

    boolean isCallbackRunning() {
        return isCallbackPending && phase.get() == Phase.STARTED;
    }

    /** As in the set, each completed preparation of the member restarts the preparation timeout. */
    long getDeadlineNanos() {
        return Math.max(startNanos, membership.getPreparations().getLastPreparedNanos())
                + membership.getOptions().getPreparationTimeout().toNanos();
    }

    @Override
    public DefaultShardMembership getMembership() {
        return membership;
    }

    @Override
    public int getShard() {
        return shard;
    }

    @Override
    public Signal getFinished() {
        return finished;
    }

    @Override
    public boolean isOverdue() {
        return false;
    }

    /** The set's preparation timeout ends a preparation that cannot start. */
    @Override
    public void onQueueBlocked() {}

    /** On the loop, {@code onReturned} runs when the callback has returned, and {@code onResult} gets true for a success. */
    void start(Runnable onReturned, Consumer<Boolean> onResult) {
        isCallbackPending = true;
        queue.submitCallback(this, () -> {
            if (phase.compareAndSet(Phase.QUEUED, Phase.STARTED)
                    && !SerialExecutor.runListener(() -> runOnPrepare(onResult))) {
                runOnLoop(() -> onResult.accept(false));
            }
            runOnLoop(() -> {
                isCallbackPending = false;
                onReturned.run();
            });
        });
    }

    private void runOnPrepare(Consumer<Boolean> onResult) {
        CompletionStage<?> prepared = membership.getListener().onPrepareAsync(shard);
        Objects.requireNonNull(prepared, "onPrepareAsync returned null").whenComplete((result, error) -> {
            if (error != null && phase.get() == Phase.STARTED) {
                LoggerFactory.getLogger(ShardPreparation.class).error("cannot prepare shard={}", shard, error);
            }
            runOnLoop(() -> onResult.accept(error == null));
        });
    }

    /** Records that {@code onAcquired} takes over the prepared state. Runs on the executor. */
    void markAcquired() {
        phase.set(Phase.ENDED);
    }

    /** Call this once, after any {@code onAcquired} that may take over the state has been queued. */
    void end() {
        if (phase.compareAndSet(Phase.QUEUED, Phase.ENDED)) {
            finished.fire(null);
            return;
        }
        queue.submitCallback(this, () -> {
            if (phase.getAndSet(Phase.ENDED) == Phase.STARTED) {
                SerialExecutor.runListener(() -> membership.getListener().onDiscard(shard));
            }
            runOnLoop(() -> finished.fire(null));
        });
    }

    /** A close does not wait for preparations, so the application may have shut the event loop down. */
    private void runOnLoop(Runnable task) {
        try {
            membership.getSession().getContext().runOnLoop(task);
        } catch (RejectedExecutionException e) {
            LoggerFactory.getLogger(ShardPreparation.class)
                    .debug("the preparation of shard={} outlasted the client", shard, e);
        }
    }
}
