package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.transport.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time that one loop spends on ordinary requests between two flushes, so that peers and renewals do not wait for
 * the offered load. The loop dispatches one budget per period. Further requests wait in their {@link RequestQueue queues},
 * which take turns.
 *
 * <p>Most of a request's cost follows its dispatch: the execution after a quorum's response, and the system calls. So the
 * budget is a weight, which follows the loop's recent CPU time per dispatched weight. Unlike the elapsed time, that does not
 * grow with a pause or a wait for a core. See journal/decisions/request-scheduler.md.
 */
public final class RequestScheduler {
    /** The CPU time of a period whose budget is used up, including all other work of the loop. */
    static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Below the target, so that a loop with a backlog is never idle. A period also includes at least one flush. */
    static final long MIN_PERIOD_NANOS = TARGET_NANOS / 2;

    /** Smaller batches would leave a slow loop no time beside its system calls. */
    static final int MIN_BUDGET_WEIGHT = 128;

    /** The largest budget after a period with few requests. */
    static final int BURST_WEIGHT = 1024;

    static final int TURN_WEIGHT = 64;

    /** The share of the earlier periods in the averages. */
    private static final double DECAY_FACTOR = 0.75;

    /** The retry delay grows while more than one request is refused for this many that the loop can serve. */
    private static final int REQUESTS_PER_REFUSAL = 8;

    /** Until then the averages may be those of a nearly idle loop, whose requests share no system call. */
    private static final long MIN_SATURATED_NANOS = 5 * TARGET_NANOS;

    /** A renewal waits this long in its socket on each node that it passes. */
    static final long MAX_UNREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A request this many times lighter than the refused ones is not the cause of their delay. */
    private static final int LIGHT_REQUEST_RATIO = 16;

    private static final int REFUSED_WEIGHT_SMOOTHING_DIVISOR = 64;

    private final Loop loop;
    private final RoundRobin<RequestQueue<?>> readyQueues = new RoundRobin<>(TURN_WEIGHT);
    private final Runnable nextPeriodTask = this::runNextPeriod;
    private long budgetWeight = BURST_WEIGHT;
    private double recentWeight;
    private double recentCpuNanos;

    /** The CPU time of the consecutive periods that have ended with a backlog. */
    private long saturatedNanos;

    /** Of all queues. */
    private long waitingWeight;

    /** The end of the longest retry delay. */
    private long retryNanos;

    /** The moving average. */
    private double refusedWeight;

    // Of the current period.
    private long startNanos;
    private long startCpuNanos;
    private long startIteration;
    private long dispatchedWeight;
    private boolean isPeriodSaturated;

    public RequestScheduler(Loop loop) {
        this.loop = loop;
        this.startNanos = loop.getNanoTime();
        this.retryNanos = startNanos;
    }

    Loop getLoop() {
        return loop;
    }

    /** Returns true if a request may be dispatched now, without a turn. The caller must then {@link #charge} it. */
    boolean hasSpareBudget(long nowNanos) {
        if (!readyQueues.isEmpty()) {
            return false;
        }
        long elapsedNanos = nowNanos - startNanos;
        if (elapsedNanos >= MIN_PERIOD_NANOS
                && loop.getIterationNumber() != startIteration
                && hasReadSockets(nowNanos)) {
            saturatedNanos = 0;
            // The work of a long time without requests is not their cost.
            startPeriod(nowNanos, Math.min(1, (double) TARGET_NANOS / elapsedNanos));
        }
        return hasBudget(nowNanos);
    }

    /**
     * A period lasts until the loop has read the input that was waiting at its start. Otherwise the requests of the first
     * sockets would delay the renewals in the last ones.
     */
    private boolean hasReadSockets(long nowNanos) {
        return loop.getUnreadNanos() <= nowNanos - startNanos;
    }

    /** The elapsed time stops requests whose dispatch is far more expensive than their weight suggests. */
    private boolean hasBudget(long nowNanos) {
        return dispatchedWeight < budgetWeight && nowNanos - startNanos < TARGET_NANOS;
    }

    void charge(int weight) {
        dispatchedWeight += weight;
    }

    void addWaitingWeight(int weight) {
        waitingWeight += weight;
    }

    /** Estimates the time until a queue has dispatched {@code queueWeight}, while the others take their turns. */
    long estimateWaitNanos(long queueWeight) {
        return saturatedNanos < MIN_SATURATED_NANOS
                ? 0
                : (long) (getNanosPerWeight() * Math.min(waitingWeight, queueWeight * readyQueues.getSize()));
    }

    /** Returns true if more requests arrive than the loop can read in time. Only refusals then shorten the wait of renewals. */
    boolean isReadingLate() {
        if (loop.getUnreadNanos() <= MAX_UNREAD_NANOS) {
            return false;
        }
        // The first period of an overload can last for seconds. Its CPU time tells it from a pause of the process.
        isPeriodSaturated =
                isPeriodSaturated || saturatedNanos + loop.getCpuNanos() - startCpuNanos >= MIN_SATURATED_NANOS;
        return isPeriodSaturated;
    }

    private double getNanosPerWeight() {
        return (recentCpuNanos + 1) / (recentWeight + 1);
    }

    /** Gives {@code queue} turns until it is empty or blocked. */
    void addReadyQueue(RequestQueue<?> queue) {
        boolean wasIdle = readyQueues.isEmpty();
        boolean hasSpareBudget = hasSpareBudget(loop.getNanoTime());
        readyQueues.add(queue);
        if (hasSpareBudget) {
            runQueues();
        } else if (wasIdle) {
            scheduleNextPeriod();
        }
    }

    private void runQueues() {
        for (long nowNanos = loop.getNanoTime(); hasBudget(nowNanos); nowNanos = loop.getNanoTime()) {
            RequestQueue<?> queue = readyQueues.selectCurrent();
            readyQueues.chargeCurrent(queue.dispatchNextRequest(nowNanos));
            if (!queue.isReady()) {
                readyQueues.removeCurrent();
            }
            if (readyQueues.isEmpty()) {
                return;
            }
        }
        scheduleNextPeriod();
    }

    private void scheduleNextPeriod() {
        long remainingNanos = startNanos + MIN_PERIOD_NANOS - loop.getNanoTime();
        if (remainingNanos > 0) {
            loop.defer(() -> loop.schedule(remainingNanos, nextPeriodTask));
        } else {
            loop.runInNextIteration(nextPeriodTask);
        }
    }

    private void runNextPeriod() {
        if (!hasReadSockets(loop.getNanoTime())) {
            loop.runInNextIteration(nextPeriodTask);
            return;
        }
        long previousCpuNanos = startCpuNanos;
        startPeriod(loop.getNanoTime(), 1);
        saturatedNanos += startCpuNanos - previousCpuNanos;
        runQueues();
    }

    /** {@code cpuShare} is the part of the CPU time since the previous start that counts. */
    private void startPeriod(long nowNanos, double cpuShare) {
        long cpuNanos = loop.getCpuNanos();
        recentWeight = DECAY_FACTOR * recentWeight + dispatchedWeight;
        recentCpuNanos = DECAY_FACTOR * recentCpuNanos + cpuShare * (cpuNanos - startCpuNanos);
        budgetWeight = Math.clamp(
                (long) (TARGET_NANOS / getNanosPerWeight()),
                MIN_BUDGET_WEIGHT,
                Math.max(BURST_WEIGHT, 2 * dispatchedWeight));
        startNanos = nowNanos;
        startCpuNanos = cpuNanos;
        startIteration = loop.getIterationNumber();
        dispatchedWeight = 0;
        isPeriodSaturated = false;
    }

    /**
     * Returns the refusal of a request with {@code weight}. Each one lengthens the longest retry delay, which falls with
     * time, and so settles where refusals take little of the loop's time. A random part of it spreads the clients' retries.
     */
    Failure createRefusal(int weight, String message) {
        long nowNanos = loop.getNanoTime();
        long delayNanos = Math.min(
                Math.max(0, retryNanos - nowNanos) + (long) (REQUESTS_PER_REFUSAL * getNanosPerWeight() * weight),
                MAX_RETRY_DELAY_NANOS);
        retryNanos = nowNanos + delayNanos;
        refusedWeight += (weight - refusedWeight) / REFUSED_WEIGHT_SMOOTHING_DIVISOR;
        if (LIGHT_REQUEST_RATIO * weight < refusedWeight) {
            return Failures.createOverloaded(message);
        }
        return Failure.newBuilder()
                .setCode(FailureCode.OVERLOADED)
                .setMessage(message)
                .setRetryDelayMillis(drawRetryDelayMillis())
                .build();
    }

    /** Also serves the refusals for a lack of buffers, which accompany an overload with large requests. */
    public int drawRetryDelayMillis() {
        long maxDelayNanos = retryNanos - loop.getNanoTime();
        long delayNanos =
                maxDelayNanos > MIN_RETRY_DELAY_NANOS ? loop.getRandom().nextLong(maxDelayNanos / 3, maxDelayNanos) : 0;
        return (int) TimeUnit.NANOSECONDS.toMillis(Math.max(delayNanos, MIN_RETRY_DELAY_NANOS));
    }
}
