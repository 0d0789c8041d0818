package io.viewstamp.client.internal.worker;

import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_DECLINED;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.session.DefaultLeadership;
import io.viewstamp.client.internal.worker.ShardRegistry.ListenerState;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.protocol.ShardResignReason;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs the listener for one grant of a shard: {@code onAcquired} after the last callback of the worker's earlier grants
 * of that shard, and {@code onReleased} under the release timeout. Confined to the loop, except where stated.
 */
final class ShardHolder implements DefaultLeadership.Holder {
    private enum Phase {
        AWAITING_PREDECESSORS,
        QUEUED,
        /** {@code onAcquired} has been called, so {@code onReleased} must be. */
        ACQUIRED,
        /** The grant ended first; the listener never learns of it. */
        CANCELLED
    }

    private static final ThreadLocal<@Nullable ShardHolder> CALLBACK_HOLDER = new ThreadLocal<>();

    /** Exceeds the default timeout of a call, for which a callback's last write blocks in an outage. */
    private static final long MIN_BYPASS_MARGIN_NANOS = 15 * Durations.SECOND_NANOS;

    /** A short release timeout must not make a busy executor lose grants. */
    private static final long MIN_START_TIMEOUT_NANOS = 30 * Durations.SECOND_NANOS;

    /** Also the most that one pause of the process adds to {@link #blockedNanos}. */
    private static final long CHECK_INTERVAL_NANOS = Durations.SECOND_NANOS;

    private final DefaultShardMembership membership;
    private final ClientContext context;
    private final int shard;
    private final boolean isSerial;
    private final ListenerState listenerState;
    private final SerialExecutor executor;
    private final DefaultLeadership ownership;
    private final DeadlineTimer releaseTimer;
    private final DeadlineTimer startTimer;
    private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.AWAITING_PREDECESSORS);

    /** Fires when the last callback has returned or the release timeout has elapsed. */
    private final Signal stopped = new Signal();

    private final Signal finished = new Signal();

    /** {@link Durations#NEVER} while no callback of this grant runs. */
    private volatile long callbackStartNanos = Durations.NEVER;

    /** Null unless the acquisition has failed or the release has timed out. */
    private volatile @Nullable ShardResignReason fault;

    private volatile ShardCallbackQueue.@Nullable Task latestTask;

    /** Null while no task of this grant runs. */
    private final AtomicReference<@Nullable Thread> callbackThread = new AtomicReference<>();

    private long lossNanos;
    private long lastCheckNanos;

    /** How long the process has run while the release was queued and no callback of the listener started. */
    private long blockedNanos;

    ShardHolder(DefaultShardMembership membership, int shard, long token) {
        this.membership = membership;
        this.context = membership.getSession().getContext();
        this.shard = shard;
        this.isSerial = !membership.getOptions().hasParallelCallbacks();
        this.listenerState = membership.getRegistry().getListenerState(membership.getSetId(), membership.getListener());
        this.executor = new SerialExecutor(this::submitCallbacks);
        this.ownership = new DefaultLeadership(
                membership.getSession(),
                FencingToken.forShard(membership.getSetId().shardSet(), shard, token),
                executor,
                this);
        this.releaseTimer = new DeadlineTimer(context.getRuntime(), this::checkReleaseTimeout);
        this.startTimer = new DeadlineTimer(context.getRuntime(), this::checkStartTimeout);
    }

    /** True while a callback of an {@code awaited} membership starts a blocking call, which would wait for itself. */
    static boolean isCallbackBlocking(Predicate<DefaultShardMembership> awaited) {
        ShardHolder current = CALLBACK_HOLDER.get();
        return IoThreads.isStartingBlockingCall() && current != null && awaited.test(current.membership);
    }

    DefaultShardMembership getMembership() {
        return membership;
    }

    int getShard() {
        return shard;
    }

    DefaultLeadership getOwnership() {
        return ownership;
    }

    ListenerState getListenerState() {
        return listenerState;
    }

    Signal getStopped() {
        return stopped;
    }

    /** Fires when no callback of this grant runs or will run. */
    Signal getFinished() {
        return finished;
    }

    ShardResignReason getResignReason() {
        if (fault != null) {
            return fault;
        }
        if (ownership.getLossReason() == LossReason.DEADLINE_PASSED) {
            return SHARD_RESIGN_REASON_DEADLINE_PASSED;
        }
        return ownership.getLossReason() == LossReason.RESIGNED && !membership.isLeaving()
                ? SHARD_RESIGN_REASON_DECLINED
                : SHARD_RESIGN_REASON_UNSPECIFIED;
    }

    /** Callable from any thread. */
    boolean isOwner() {
        Phase current = phase.get();
        return (current == Phase.QUEUED || current == Phase.ACQUIRED) && ownership.isLeader();
    }

    void startWork() {
        List<ShardHolder> predecessors = membership.getRegistry().addHolder(this).stream()
                .filter(predecessor -> predecessor.membership.isSameWorker(membership))
                .toList();
        // This grant proves that theirs have ended, although their session's timer may not have run yet.
        predecessors.forEach(predecessor -> predecessor.ownership.endLeadership(LossReason.DEADLINE_PASSED));
        Signal.allOf(predecessors.stream().map(ShardHolder::getStopped).toList())
                .addListener(failure -> {
                    boolean isBlocked = predecessors.stream().anyMatch(predecessor -> !predecessor.finished.hasFired())
                            || (isSerial
                                    && (listenerState.overdueSerialCount > 0
                                            || listenerState.callbacks.hasBypassedTask()));
                    if (isBlocked) {
                        failAcquisition();
                    } else if (phase.compareAndSet(Phase.AWAITING_PREDECESSORS, Phase.QUEUED)) {
                        executor.execute(this::runOnAcquired);
                        if (context.hasCallbackExecutor() && phase.get() == Phase.QUEUED) {
                            startTimer.wakeAt(context.getNowNanos() + getStartTimeoutNanos());
                        }
                    }
                });
    }

    @Override
    public void onLoss() {
        if (phase.updateAndGet(current -> current == Phase.ACQUIRED ? current : Phase.CANCELLED) == Phase.ACQUIRED) {
            lossNanos = context.getNowNanos();
            releaseTimer.wakeAt(lossNanos + Math.min(CHECK_INTERVAL_NANOS, getReleaseTimeoutNanos()));
        } else {
            context.runOnLoop(ownership::finishWork);
        }
    }

    @Override
    public void stopWork(LossReason reason) {
        if (phase.get() == Phase.ACQUIRED) {
            runCallback(() -> membership.getListener().onReleased(shard, getReportedReason(reason)));
        }
    }

    /** A handoff may have become a loss while its callback was queued. */
    @Override
    public LossReason getReportedReason(LossReason reason) {
        if (!reason.isHandoff()) {
            return reason;
        }
        LossReason expiry = membership.getSession().findExpiryReason();
        if (expiry != null) {
            return expiry;
        }
        return fault == SHARD_RESIGN_REASON_RELEASE_TIMED_OUT ? LossReason.DEADLINE_PASSED : reason;
    }

    @Override
    public void onWorkStopped() {
        if (!finished.hasFired()) {
            releaseTimer.cancel();
            startTimer.cancel();
            membership.getRegistry().removeHolder(this);
            if (fault == SHARD_RESIGN_REASON_RELEASE_TIMED_OUT && isSerial) {
                listenerState.overdueSerialCount--;
            }
            finished.fire(null);
        }
    }

    @Override
    public void release(Signal released) {
        membership.releaseShard(this, released);
        stopped.fire(null);
    }

    @Override
    public boolean resignsImmediately() {
        return false;
    }

    @Override
    public boolean isReleaseBlockedByCaller() {
        ShardHolder current = CALLBACK_HOLDER.get();
        return IoThreads.isStartingBlockingCall()
                && current != null
                && (equals(current) || (isSerial && current.isSerial && listenerState.equals(current.listenerState)));
    }

    private void submitCallbacks(Runnable callbacks) {
        ShardCallbackQueue.Task task = new ShardCallbackQueue.Task(() -> {
            CALLBACK_HOLDER.set(this);
            callbackThread.set(Thread.currentThread());
            try {
                callbacks.run();
            } finally {
                callbackThread.compareAndSet(Thread.currentThread(), null);
                CALLBACK_HOLDER.remove();
            }
        });
        latestTask = task;
        listenerState.callbacks.submitTask(task, isSerial);
    }

    /** Runs on the executor. */
    private void runOnAcquired() {
        if (ownership.isLeader()
                && phase.compareAndSet(Phase.QUEUED, Phase.ACQUIRED)
                && !runCallback(() -> membership.getListener().onAcquired(shard, ownership.getToken()))) {
            context.runOnLoop(this::failAcquisition);
        }
    }

    /** Runs on the executor. Returns false if {@code callback} threw. */
    private boolean runCallback(Runnable callback) {
        long nowNanos = context.getNowNanos();
        synchronized (this) {
            callbackStartNanos = nowNanos;
            listenerState.lastCallbackStartNanos = nowNanos;
        }
        boolean succeeded = SerialExecutor.runListener(callback);
        callbackStartNanos = Durations.NEVER;
        return succeeded;
    }

    private void failAcquisition() {
        if (ownership.isLeader() && fault == null) {
            fault = SHARD_RESIGN_REASON_ACQUIRE_FAILED;
            phase.compareAndSet(Phase.QUEUED, Phase.CANCELLED);
            membership.declineShard(this);
        }
    }

    /** Declines the queued grants if the application's executor runs no callback of the listener, as after discarding one. */
    private void checkStartTimeout() {
        if (phase.get() != Phase.QUEUED) {
            return;
        }
        long nowNanos = context.getNowNanos();
        if (!listenerState.callbacks.isIdleSince(nowNanos - getStartTimeoutNanos())) {
            startTimer.wakeAt(nowNanos + getStartTimeoutNanos());
            return;
        }
        LoggerFactory.getLogger(ShardHolder.class)
                .error("declining {}, because callbackExecutor has not started its onAcquired", ownership);
        failQueuedAcquisitions();
        listenerState.callbacks.resubmitSerialTask();
    }

    private long getStartTimeoutNanos() {
        return Math.max(MIN_START_TIMEOUT_NANOS, getReleaseTimeoutNanos());
    }

    /**
     * The timeout counts from the start of the callback that delays the release. A shard that is queued behind
     * the callbacks of others keeps its grant, because its work has not been asked to stop.
     */
    private void checkReleaseTimeout() {
        long nowNanos = context.getNowNanos();
        long startNanos;
        boolean hasStarted;
        // A callback that starts now either gets the whole timeout, or learns that the grant is given up.
        synchronized (this) {
            ShardCallbackQueue.Task task = Objects.requireNonNull(latestTask);
            hasStarted = listenerState.callbacks.hasStarted(task);
            startNanos = Math.max(
                    Math.max(lossNanos, task.startNanos),
                    Math.min(callbackStartNanos, listenerState.lastCallbackStartNanos));
            if (hasStarted) {
                if (nowNanos < startNanos + getReleaseTimeoutNanos()) {
                    releaseTimer.wakeAt(startNanos + getReleaseTimeoutNanos());
                    return;
                }
                if (membership.getOptions().hasForcedRelease()) {
                    fault = SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
                }
            }
        }
        if (fault == SHARD_RESIGN_REASON_RELEASE_TIMED_OUT) {
            giveUpGrant();
        } else if (hasStarted) {
            checkCallbackExit(nowNanos);
        } else if (!isSerial || membership.getOptions().hasForcedRelease()) {
            checkBypassTimeout(startNanos, nowNanos);
        }
    }

    /**
     * A callback in {@link System#exit} waits for the shutdown hooks, so a close or leave in a hook must not wait for
     * it. The grant stays until the session expires, because its work may run until the process ends.
     */
    private void checkCallbackExit(long nowNanos) {
        Thread thread = callbackThread.get();
        releaseTimer.wakeAt(nowNanos + CHECK_INTERVAL_NANOS);
        if (thread != null && context.hasReleaseWaiters() && isExiting(thread)) {
            context.abortReleaseWaiters();
        }
    }

    private static boolean isExiting(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(Runtime.class.getName())
                        && frame.getMethodName().equals("exit"));
    }

    /** Omits pauses of the process, during which the callback ahead of this release could not return. */
    private void checkBypassTimeout(long startNanos, long nowNanos) {
        if (startNanos > lastCheckNanos) {
            blockedNanos = 0;
        }
        blockedNanos = Math.min(
                nowNanos - startNanos, blockedNanos + Math.min(CHECK_INTERVAL_NANOS, nowNanos - lastCheckNanos));
        lastCheckNanos = nowNanos;
        long remainingNanos = getBypassTimeoutNanos() - blockedNanos;
        releaseTimer.wakeAt(nowNanos + Math.min(CHECK_INTERVAL_NANOS, getReleaseTimeoutNanos()));
        if (remainingNanos > 0) {
            releaseTimer.wakeAt(nowNanos + remainingNanos);
            return;
        }
        LoggerFactory.getLogger(ShardHolder.class)
                .error(
                        "releasing {} on another thread, because a callback has far outlasted releaseTimeout={}",
                        ownership,
                        membership.getOptions().getReleaseTimeout());
        listenerState.lastCallbackStartNanos = nowNanos;
        failQueuedAcquisitions();
        listenerState.callbacks.bypassBlockedTask();
    }

    private void failQueuedAcquisitions() {
        List.copyOf(listenerState.holders).stream()
                .filter(holder -> holder.isSerial == isSerial && holder.phase.get() == Phase.QUEUED)
                .forEach(ShardHolder::failAcquisition);
    }

    private void giveUpGrant() {
        LoggerFactory.getLogger(ShardHolder.class)
                .error(
                        "giving up {}, which the listener has not released within releaseTimeout={}",
                        ownership,
                        membership.getOptions().getReleaseTimeout());
        if (isSerial && listenerState.overdueSerialCount++ == 0) {
            failQueuedAcquisitions();
        }
        ownership.startRelease();
    }

    /** Callbacks that are merely slow stay serial. */
    private long getBypassTimeoutNanos() {
        long timeoutNanos = getReleaseTimeoutNanos();
        return isSerial && !listenerState.callbacks.hasBypassedTask()
                ? timeoutNanos + Math.max(timeoutNanos, MIN_BYPASS_MARGIN_NANOS)
                : timeoutNanos;
    }

    private long getReleaseTimeoutNanos() {
        return membership.getOptions().getReleaseTimeout().toNanos();
    }
}
