package io.viewstamp.statemachine.planner;

import io.viewstamp.timing.ExponentialBackoff;

/**
 * Decides when the imbalance of one worker has lasted long enough for moves. Each time the worker gives and receives
 * shards in turn, that takes twice as long, so alternating loads stop causing moves once it exceeds their period.
 */
final class ImbalanceTimer {
    enum Imbalance {
        NONE,
        OVERLOADED,
        UNDERLOADED
    }

    /** By the number of cycles. The first outlasts most of the smoothing, so that a shift is corrected in one round. */
    private static final ExponentialBackoff MIN_IMBALANCE_MILLIS = new ExponentialBackoff(20_000, 320_000);

    private static final ExponentialBackoff RETRY_DELAY_MILLIS = new ExponentialBackoff(1000, 8000);

    /** The reversals are forgotten after this long without an imbalance or a move. */
    private static final long MEMORY_MILLIS = 10 * 60_000;

    private Imbalance imbalance = Imbalance.NONE;
    private long imbalanceStartMillis;
    private long nextAttemptMillis;
    private int attemptCount;

    private long memoryEndMillis = Long.MIN_VALUE;
    private int reversalCount;

    /** 1 if the worker has last received a shard, -1 if it has last given one, and 0 at first. */
    private int lastDirection;

    void recordImbalance(Imbalance newImbalance, long nowMillis) {
        if (newImbalance != imbalance) {
            imbalance = newImbalance;
            imbalanceStartMillis = nowMillis;
            nextAttemptMillis = nowMillis;
            attemptCount = 0;
        }
    }

    /**
     * Returns true if an attempt to correct the recorded imbalance is due.
     *
     * @param isUrgent the imbalance need not have lasted, unless the worker has been through a cycle
     */
    boolean tryStartAttempt(boolean isUrgent, long nowMillis) {
        if (imbalance == Imbalance.NONE) {
            return false;
        }
        extendMemory(nowMillis);
        int cycleCount = reversalCount / 2;
        boolean isLasting = nowMillis - imbalanceStartMillis >= MIN_IMBALANCE_MILLIS.getDelay(cycleCount);
        if (!(isLasting || (isUrgent && cycleCount == 0)) || nowMillis < nextAttemptMillis) {
            return false;
        }
        nextAttemptMillis = nowMillis + RETRY_DELAY_MILLIS.getDelay(attemptCount++);
        return true;
    }

    /** {@code direction} is 1 if the worker has received shards, and -1 if it has given some. */
    void recordMove(int direction, long nowMillis) {
        extendMemory(nowMillis);
        reversalCount += direction == -lastDirection ? 1 : 0;
        lastDirection = direction;
        attemptCount = 0;
    }

    private void extendMemory(long nowMillis) {
        if (nowMillis >= memoryEndMillis) {
            reversalCount = 0;
            lastDirection = 0;
        }
        memoryEndMillis = nowMillis + MEMORY_MILLIS;
    }
}
