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
import io.viewstamp.client.internal.concurrent.CallbackQueue;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.session.DefaultLeadership;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.protocol.ShardResignReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs the listener for one grant of a shard: {@code onAcquired} after the last callback of the worker's earlier grants
 * and preparations of that shard, and then {@code onReleased}. Confined to the loop, except where stated.
 *
 * <p>A grant on which work has started moves only after its release has returned or, with forced release, after its own
 * callback has run for the release timeout. Time in the queue never moves it.
 *
 * <p>With serial callbacks, a requested release leaves the grant valid until its turn. The release of an expired grant
 * waits for its turn for half of the drift margin, and then gets a queue of its own.
 */
final class ShardHolder implements DefaultLeadership.Holder, ShardCallbackQueue.Owner {
    private enum Phase {
        AWAITING_PREDECESSORS,
        QUEUED,
        /** {@code onAcquired} has been called, so {@code onReleased} must be. */
        ACQUIRED,
        /** The grant ended first; the listener never learns of it. */
        CANCELLED
    }

    /** A short release timeout must not make a busy executor lose grants, or cut a close short. */
    private static final long MIN_HANG_TIMEOUT_NANOS = 30 * Durations.SECOND_NANOS;

    /** Bounds how often a queued release checks whether it has started. */
    private static final long MIN_CHECK_INTERVAL_NANOS = 100 * Durations.MILLISECOND_NANOS;

    private final DefaultShardMembership membership;
    private final ClientContext context;
    private final int shard;
    private final DefaultLeadership ownership;
    private final @Nullable ShardPreparation preparation;
    private final DeadlineTimer timer;
    private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.AWAITING_PREDECESSORS);

    /** Fires when the last callback has returned, or the grant is given up at the release timeout. */
    private final Signal stopped = new Signal();

    private final Signal finished = new Signal();
    private final CountDownLatch lost = new CountDownLatch(1);

    /** Replaced if the release cannot wait for serial callbacks. Read from any thread. */
    private volatile ShardCallbackQueue queue;

    /** True from the expiry of a grant with serial callbacks until its release is separated from them. */
    private boolean awaitsSeparation;

    /** Replaced each time that it fires, because the queue may make progress again. */
    private Signal hangDetected = new Signal();

    /** Null unless the acquisition has failed or the release has timed out. */
    private volatile @Nullable ShardResignReason fault;

    /** When the acquisition or, once {@link #isReleasing}, the release was queued. */
    private long queuedNanos;

    private boolean isReleasing;
    private boolean isReleaseRequested;

    /** Completes when the handler of {@code runWorker} has returned. Null without one. */
    private volatile @Nullable CompletableFuture<Void> handlerReturned;

    /** NaN until the application reports one, from any thread. */
    private volatile float load = Float.NaN;

    ShardHolder(DefaultShardMembership membership, int shard, long token) {
        this.membership = membership;
        this.context = membership.getSession().getContext();
        this.shard = shard;
        this.queue = membership.getRegistry().retainQueue(membership, shard);
        this.ownership = new DefaultLeadership(
                membership.getSession(),
                FencingToken.forShard(membership.getSetId().shardSet(), shard, token),
                callback -> queue.submitRelease(this, callback),
                this);
        this.preparation = membership.getPreparations().findPreparation(shard);
        this.timer = new DeadlineTimer(context.getRuntime(), this::checkDeadline);
    }

    @Override
    public DefaultShardMembership getMembership() {
        return membership;
    }

    @Override
    public int getShard() {
        return shard;
    }

    float getLoad() {
        return load;
    }

    void setLoad(float newLoad) {
        load = newLoad;
    }

    DefaultLeadership getOwnership() {
        return ownership;
    }

    Signal getStopped() {
        return stopped;
    }

    @Override
    public Signal getFinished() {
        return finished;
    }

    /** Opens at the loss, without waiting for any callback. */
    CountDownLatch getLost() {
        return lost;
    }

    @Override
    public CallbackQueue getCallbackQueue() {
        return queue;
    }

    /** Fires when the release is next found to be blocked by a hung callback, which keeps this grant. */
    Signal getHangDetected() {
        return hangDetected;
    }

    void requestRelease() {
        if (isReleaseRequested) {
            return;
        }
        isReleaseRequested = true;
        // In this order, a running onAcquired cannot be missed before it has started a handler.
        if (!membership.getOptions().hasParallelCallbacks()
                && phase.get() == Phase.ACQUIRED
                && queue.isBusyForOwner(this)
                && handlerReturned == null) {
            startReleaseTimer();
            ownership.queueLoss(LossReason.RELEASE_REQUESTED);
        } else {
            ownership.endLeadership(LossReason.RELEASE_REQUESTED);
        }
    }

    boolean isReleaseRequested() {
        return isReleaseRequested;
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

    @Override
    public boolean isOverdue() {
        return fault == SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
    }

    void startWork() {
        ShardRegistry.Predecessors predecessors = membership.getRegistry().addHolder(this);
        List<ShardHolder> holders = predecessors.holders();
        List<ShardPreparation> otherPreparations = predecessors.preparations().stream()
                .filter(other -> !other.equals(preparation))
                .toList();
        // This grant proves that theirs have ended, although their session's timer may not have run yet.
        holders.forEach(holder -> holder.ownership.expireGrant(LossReason.DEADLINE_PASSED));
        otherPreparations.forEach(
                other -> other.getMembership().getPreparations().restartPreparation(other));
        Signal settled = Signal.allOf(Stream.concat(
                        holders.stream().map(ShardHolder::getStopped),
                        otherPreparations.stream().map(this::createDiscardedSignal))
                .toList());
        holders.forEach(holder -> holder.hangDetected.addListener(settled::fire));
        settled.addListener(failure -> {
            if (Stream.concat(holders.stream(), otherPreparations.stream())
                            .anyMatch(predecessor -> !predecessor.getFinished().hasFired())
                    || queue.isRunningOverdueCallback()) {
                failAcquisition();
            } else if (phase.compareAndSet(Phase.AWAITING_PREDECESSORS, Phase.QUEUED)) {
                queuedNanos = context.getNowNanos();
                timer.wakeAt(queuedNanos + getHangTimeoutNanos());
                queue.submitCallback(this, this::runOnAcquired);
                checkPreparation(queuedNanos);
            }
        });
    }

    /** Returns a signal that fires when the ended preparation {@code other} has finished or hangs. */
    private Signal createDiscardedSignal(ShardPreparation other) {
        long timeoutNanos = other.isCallbackRunning()
                ? Math.max(0, other.getDeadlineNanos() - context.getNowNanos())
                : getHangTimeoutNanos();
        Signal discarded = new Signal();
        ClientLoop.Timer timeout = context.getRuntime().getLoop().schedule(() -> discarded.fire(null), timeoutNanos);
        other.getFinished().addListener(failure -> {
            timeout.cancel();
            discarded.fire(null);
        });
        return discarded;
    }

    /** Another worker can serve a shard on which work has not started. */
    @Override
    public void onQueueBlocked() {
        if (phase.compareAndSet(Phase.QUEUED, Phase.CANCELLED)) {
            failAcquisition();
        }
    }

    @Override
    public void onLoss() {
        lost.countDown();
        if (phase.updateAndGet(current -> current == Phase.ACQUIRED ? current : Phase.CANCELLED) == Phase.ACQUIRED) {
            startReleaseTimer();
        } else {
            context.runOnLoop(ownership::finishWork);
        }
    }

    private void startReleaseTimer() {
        if (!isReleasing) {
            isReleasing = true;
            queuedNanos = context.getNowNanos();
            timer.wakeAt(queuedNanos + getReleaseTimeoutNanos());
        }
    }

    /** No successor starts within the drift margin, so the callbacks stay serial unless that would give the shard two holders. */
    @Override
    public void onExpiry() {
        if (!membership.getOptions().hasParallelCallbacks() && isReleasing && !finished.hasFired()) {
            awaitsSeparation = true;
            context.getRuntime()
                    .getLoop()
                    .schedule(this::separateReleases, membership.getSession().getDriftMarginNanos() / 2);
        }
    }

    /** One pass over the queue serves all expired grants of the session. */
    private void separateReleases() {
        if (awaitsSeparation && !finished.hasFired()) {
            queue.separateReleases(
                    owner -> owner instanceof ShardHolder holder
                            && holder.awaitsSeparation
                            && holder.membership.equals(membership),
                    (owner, separateQueue) -> {
                        ShardHolder holder = (ShardHolder) owner;
                        holder.awaitsSeparation = false;
                        holder.queue = separateQueue;
                    });
        }
    }

    @Override
    public void stopWork(LossReason reason) {
        if (phase.get() == Phase.ACQUIRED) {
            queue.restartTimeout();
            membership.getListener().onReleased(shard, getReportedReason(reason));
        }
    }

    /** Makes the release wait for {@code returned}, without holding a thread. Call this in {@code onAcquired}. */
    void setHandlerReturned(CompletableFuture<Void> returned) {
        handlerReturned = returned;
    }

    @Override
    public void runAfterWork(Runnable task) {
        CompletableFuture<Void> returned = handlerReturned;
        if (returned == null) {
            task.run();
        } else {
            var unused = returned.thenRun(task);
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
        return isOverdue() ? LossReason.DEADLINE_PASSED : reason;
    }

    @Override
    public void onWorkStopped() {
        timer.cancel();
        finished.fire(null);
    }

    @Override
    public void release(Signal released) {
        membership.releaseShard(this, released);
        stopped.fire(null);
    }

    @Override
    public boolean outlastsClose() {
        return membership.awaitsSuccessors();
    }

    @Override
    public boolean resignsImmediately() {
        return false;
    }

    /** Any shard callback may hold the queue, the thread or a lock that this release needs. */
    @Override
    public boolean isReleaseBlockedByCaller() {
        return ShardCallbackQueue.isCallbackBlocking(caller -> true);
    }

    /** Runs on the executor. */
    private void runOnAcquired() {
        if (!ownership.isLeader() || !phase.compareAndSet(Phase.QUEUED, Phase.ACQUIRED)) {
            return;
        }
        if (preparation != null) {
            preparation.markAcquired();
        }
        if (!SerialExecutor.runListener(() -> membership.getListener().onAcquired(shard, ownership.getToken()))) {
            context.runOnLoop(this::failAcquisition);
        }
    }

    void failAcquisition() {
        if (ownership.isLeader() && fault == null) {
            fault = SHARD_RESIGN_REASON_ACQUIRE_FAILED;
            membership.declineShard(this);
        }
    }

    /** A running {@code onPrepare} delays the acquisition only for the rest of the preparation timeout. */
    private void checkPreparation(long nowNanos) {
        if (preparation == null || !preparation.isCallbackRunning()) {
            return;
        }
        if (nowNanos < preparation.getDeadlineNanos()) {
            timer.wakeAt(preparation.getDeadlineNanos());
        } else {
            onQueueBlocked();
        }
    }

    private void checkDeadline() {
        long nowNanos = context.getNowNanos();
        checkPreparation(nowNanos);
        if (!isReleasing && phase.get() != Phase.QUEUED) {
            return;
        }
        boolean isForcible = isReleasing && membership.getOptions().hasForcedRelease();
        long deadlineNanos;
        // A callback that starts now either gets the whole timeout, or learns that the grant is given up.
        ShardCallbackQueue lockedQueue = queue;
        synchronized (lockedQueue) {
            // A handler learns of the loss at once, and waits in no queue.
            boolean isHandlerRunning = handlerReturned != null && !handlerReturned.isDone();
            boolean isForced = isForcible && (isHandlerRunning || queue.isRunningCallbackOf(this));
            deadlineNanos = (isHandlerRunning ? queuedNanos : Math.max(queuedNanos, queue.getLastProgressNanos()))
                    + (isForced ? getReleaseTimeoutNanos() : getHangTimeoutNanos());
            if (isForced && nowNanos >= deadlineNanos) {
                fault = SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
            }
        }
        if (isOverdue()) {
            giveUpGrant();
            return;
        }
        if (isForcible) {
            timer.wakeAt(nowNanos + Math.max(MIN_CHECK_INTERVAL_NANOS, getReleaseTimeoutNanos()));
        }
        if (nowNanos < deadlineNanos) {
            timer.wakeAt(deadlineNanos);
        } else {
            queuedNanos = nowNanos;
            timer.wakeAt(nowNanos + getHangTimeoutNanos());
            reportHang();
        }
    }

    private void giveUpGrant() {
        LoggerFactory.getLogger(ShardHolder.class)
                .error(
                        "giving up {}, which the listener has not released within releaseTimeout={}",
                        ownership,
                        membership.getOptions().getReleaseTimeout());
        // A queued loss may have its turn without having been recorded.
        ownership.endLeadership(LossReason.RELEASE_REQUESTED);
        ownership.startRelease();
        if (queue.isRunningOverdueCallback()) {
            queue.listOwners().forEach(ShardCallbackQueue.Owner::onQueueBlocked);
        }
    }

    private void reportHang() {
        membership.getRegistry().logHang(ownership, getHangTimeoutNanos());
        onQueueBlocked();
        queue.requestThread();
        Signal detected = hangDetected;
        hangDetected = new Signal();
        detected.fire(null);
    }

    /** The time without progress after which the queue counts as hung. */
    private long getHangTimeoutNanos() {
        long timeoutNanos = Math.max(MIN_HANG_TIMEOUT_NANOS, getReleaseTimeoutNanos());
        // The acquisition may wait for an onPrepare that began before the shard lost its owner.
        return preparation == null || isReleasing
                ? timeoutNanos
                : Math.max(
                        timeoutNanos,
                        membership.getOptions().getPreparationTimeout().toNanos());
    }

    private long getReleaseTimeoutNanos() {
        return membership.getOptions().getReleaseTimeout().toNanos();
    }
}
