package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

/**
 * Congestion control for a connection that carries few calls: after repeated stalls, calls leave in batches with a
 * minimum interval, which stalls multiply and prompt answers reduce.
 *
 * <p>No window can slow down a connection that has less than one packet in flight. Thousands of those keep a saturated
 * link dropping packets, and TCP's retransmission timeouts then outlast sessions. See journal/scale.md.
 */
final class SendPacer {
    /** Just below Linux's minimum retransmission timeout, which is what a lost packet costs on such a connection. */
    private static final long MIN_STALL_NANOS = 190 * MILLISECOND_NANOS;

    /** Without packet loss, only a node that is this far behind gains more from batches than its clients lose. */
    private static final long MIN_OVERLOAD_STALL_NANOS = 700 * MILLISECOND_NANOS;

    /** A stall adds this penalty, and only the excess is an interval, so a single stall delays no call. */
    private static final long STALL_PENALTY_NANOS = 300 * MILLISECOND_NANOS;

    private static final long MAX_INTERVAL_NANOS = 2 * SECOND_NANOS;
    private static final int DECAY_DIVISOR = 32;

    /** A call waits for a batch for at most its timeout divided by this; the default timeout permits every interval. */
    private static final int TIMEOUT_DIVISOR = 5;

    /** An answer this prompt has met no queue, so the penalty of a past outage decays faster. */
    private static final long UNQUEUED_ANSWER_NANOS = 10 * MILLISECOND_NANOS;

    private static final int UNQUEUED_DECAY_DIVISOR = 6;

    /** Batches hide the congestion of a network, but a node that answers promptly has no backlog. */
    private static final int LOSSLESS_DECAY_DIVISOR = 2;

    /**
     * A call that starts this soon after a batch or an answer is sent at once. So callers that wait for each answer,
     * and busy connections, are never delayed; they limit themselves, or a window limits them.
     */
    private static final long BATCH_NANOS = 2 * MILLISECOND_NANOS;

    /** Only answers reduce the penalty, so a former primary would still have it when it leads again. */
    private static final long MAX_IDLE_NANOS = 10 * SECOND_NANOS;

    private final LossDetector lossDetector;

    private long penaltyNanos;

    /** No stall since the interval was last 0 coincided with packet loss. */
    private boolean lossless;

    private long batchStartNanos;

    /** The start of the last batch that was due. An earlier send, such as a renewal, must not postpone the next. */
    private long intervalStartNanos;

    private long lastAnswerNanos;
    private long lastStallEndNanos;
    private long nextDecayNanos;

    /** The shortest recent wait for an answer. The round trip to a distant node is not a stall. */
    private long baseSilenceNanos = SECOND_NANOS;

    SendPacer(LossDetector lossDetector) {
        this.lossDetector = lossDetector;
    }

    /** Returns the minimum time between batches; 0 on a healthy connection. */
    long getIntervalNanos() {
        return Math.max(0, penaltyNanos - STALL_PENALTY_NANOS);
    }

    /** Returns the earliest time at which {@code call} may be sent, which may be in the past. */
    long getNextSendNanos(Call call, long nowNanos) {
        return nowNanos < Math.max(batchStartNanos, lastAnswerNanos) + BATCH_NANOS
                ? nowNanos
                : Math.min(intervalStartNanos + getIntervalNanos(), call.queuedNanos + getMaxDelayNanos(call));
    }

    /**
     * Returns true if the interval, and not a backlog, can explain why {@code call} is unsent. The factor of 2 allows
     * for a late timer.
     */
    boolean mayHaveDelayed(Call call, long nowNanos) {
        return getIntervalNanos() > 0 && nowNanos - call.queuedNanos <= 2 * getMaxDelayNanos(call);
    }

    private static long getMaxDelayNanos(Call call) {
        return (call.deadlineNanos - call.queuedNanos) / TIMEOUT_DIVISOR;
    }

    void recordSend(long nowNanos) {
        if (nowNanos - Math.max(lastAnswerNanos, lastStallEndNanos) > MAX_IDLE_NANOS) {
            penaltyNanos = 0;
        }
        if (nowNanos >= batchStartNanos + BATCH_NANOS) {
            batchStartNanos = nowNanos;
        }
        if (nowNanos >= intervalStartNanos + getIntervalNanos()) {
            intervalStartNanos = nowNanos;
        }
    }

    /** Notes an answer after {@code silenceNanos}. Overlapping stalls count once, as do the answers to one batch. */
    void recordAnswer(long silenceNanos, long nowNanos) {
        lastAnswerNanos = nowNanos;
        boolean late = silenceNanos >= baseSilenceNanos + MIN_STALL_NANOS;
        baseSilenceNanos = Math.min(silenceNanos, baseSilenceNanos + baseSilenceNanos / 16 + MILLISECOND_NANOS);
        if (late
                && nowNanos - silenceNanos >= lastStallEndNanos
                && (silenceNanos >= MIN_OVERLOAD_STALL_NANOS || lossDetector.hasRecentLoss(nowNanos))) {
            recordStall(nowNanos);
        } else if (!late && nowNanos >= nextDecayNanos) {
            int divisor = silenceNanos <= UNQUEUED_ANSWER_NANOS ? UNQUEUED_DECAY_DIVISOR : DECAY_DIVISOR;
            setPenalty(penaltyNanos - penaltyNanos / (lossless ? LOSSLESS_DECAY_DIVISOR : divisor), nowNanos);
        }
    }

    void recordStall(long nowNanos) {
        lossless = (lossless || getIntervalNanos() == 0) && !lossDetector.hasRecentLoss(nowNanos);
        lastStallEndNanos = nowNanos;
        setPenalty(2 * penaltyNanos + STALL_PENALTY_NANOS, nowNanos);
    }

    private void setPenalty(long newPenaltyNanos, long nowNanos) {
        penaltyNanos = Math.min(newPenaltyNanos, STALL_PENALTY_NANOS + MAX_INTERVAL_NANOS);
        nextDecayNanos = nowNanos + getIntervalNanos() / 2;
    }
}
