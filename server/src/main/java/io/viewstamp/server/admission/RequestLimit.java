package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of one loop's open requests. Above the limit, a caller is admitted only within an equal share, so that
 * a deep pipeline cannot displace the callers with few requests. Refusing those would save nothing: their cost is mostly
 * the system calls of their connection, which the retry would double.
 *
 * <p>The limit falls while the loop is far behind. Otherwise its iterations would grow until every call and renewal timed out.
 */
public final class RequestLimit {
    private static final int BYTES_PER_WEIGHT = 2048;
    private static final int MAX_SHARE_COUNT = 512;
    private static final int SHARES_LIMIT_FACTOR = 3;

    /** For a group within an equal share, which the many callers of another group must not displace. */
    private static final double GROUP_SHARES_LIMIT_FACTOR = 3.5;

    private static final int PRIORITY_LIMIT_FACTOR = 4;

    /** A write takes about five iterations, and must succeed within a timeout of a second. */
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MIN_WEIGHT = 32;
    private static final int GROWTH_DIVISOR = 8;
    private static final int MIN_RETRY_DELAY_MILLIS = 20;
    private static final int MAX_RETRY_DELAY_MILLIS = 500;

    /** Refusals may be this fraction of the admitted requests before the retry delay grows. */
    private static final int REFUSAL_DIVISOR = 4;

    private final int configuredWeight;
    private long maxWeight;
    private boolean wasLate;
    private int retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

    // Since the last tick.
    private long peakWeight;
    private long admittedCount;
    private long refusedCount;

    private long openWeight;
    private int busyCallerCount;
    private int busyGroupCount;

    public RequestLimit(int maxWeight) {
        this.configuredWeight = maxWeight;
        this.maxWeight = maxWeight;
    }

    /** Adapts the limit and the retry delay to the {@code delayNanos} by which the loop's tick is late. */
    public void tick(long delayNanos) {
        boolean isLate = delayNanos > TARGET_DELAY_NANOS;
        // One late tick may be a pause, whose backlog the loop can serve.
        if (isLate && wasLate) {
            long usedWeight = Math.min(maxWeight, peakWeight);
            maxWeight = Math.min(maxWeight, Math.max(MIN_WEIGHT, usedWeight * TARGET_DELAY_NANOS / delayNanos));
        } else if (!isLate) {
            maxWeight = Math.min(configuredWeight, maxWeight + 1 + maxWeight / GROWTH_DIVISOR);
        }
        wasLate = isLate;
        boolean areRefusalsCostly = maxWeight < configuredWeight && refusedCount * REFUSAL_DIVISOR > admittedCount;
        retryDelayMillis = Math.clamp(
                areRefusalsCostly ? 2L * retryDelayMillis : retryDelayMillis - 1 - retryDelayMillis / GROWTH_DIVISOR,
                MIN_RETRY_DELAY_MILLIS,
                MAX_RETRY_DELAY_MILLIS);
        peakWeight = openWeight;
        admittedCount = 0;
        refusedCount = 0;
    }

    /** For a loop whose ticks stop. */
    public void reset() {
        maxWeight = configuredWeight;
        retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    }

    public static int getWeight(int requestBytes) {
        return 1 + requestBytes / BYTES_PER_WEIGHT;
    }

    public GroupShare createGroupShare() {
        return new GroupShare();
    }

    /** The open requests of one group. */
    public final class GroupShare {
        private long groupWeight;

        /** Returns true if a caller whose open requests have {@code callerWeight} may open another. */
        public boolean hasCapacity(long callerWeight, boolean priority) {
            boolean hasCapacity = openWeight < maxWeight || hasShare(callerWeight, priority);
            admittedCount += hasCapacity ? 1 : 0;
            refusedCount += hasCapacity ? 0 : 1;
            return hasCapacity;
        }

        private boolean hasShare(long callerWeight, boolean priority) {
            if (priority) {
                return openWeight < (long) PRIORITY_LIMIT_FACTOR * configuredWeight
                        && callerWeight < 2L * configuredWeight;
            }
            if (groupWeight * (busyGroupCount + 1) < maxWeight) {
                return openWeight < GROUP_SHARES_LIMIT_FACTOR * maxWeight;
            }
            return openWeight < SHARES_LIMIT_FACTOR * maxWeight
                    && callerWeight * Math.min(busyCallerCount, MAX_SHARE_COUNT) < maxWeight;
        }

        public void onCallerWeightChanged(long oldWeight, long newWeight) {
            long addedWeight = newWeight - oldWeight;
            busyCallerCount += Long.signum(newWeight) - Long.signum(oldWeight);
            busyGroupCount += Long.signum(groupWeight + addedWeight) - Long.signum(groupWeight);
            groupWeight += addedWeight;
            openWeight += addedWeight;
            peakWeight = Math.max(peakWeight, openWeight);
        }

        public boolean isIdle() {
            return groupWeight == 0;
        }

        public Failure createRefusal() {
            return Failure.newBuilder()
                    .setCode(FailureCode.OVERLOADED)
                    .setMessage("the event loop has " + openWeight + " open requests, and a limit of " + maxWeight)
                    .setRetryDelayMillis(retryDelayMillis)
                    .build();
        }
    }
}
