package io.viewstamp.server.admission;

/**
 * Bounds the memory of one loop's open requests. Above the limit, a caller is admitted only within an equal share, so that
 * a deep pipeline cannot displace the callers with few requests. Refusing those would save nothing: their cost is mostly
 * the system calls of their connection, which the retry would double.
 */
public final class RequestLimit {
    private static final int BYTES_PER_WEIGHT = 2048;
    private static final int MAX_SHARE_COUNT = 512;
    private static final int SHARES_LIMIT_FACTOR = 3;

    /** For a group within an equal share, which the many callers of another group must not displace. */
    private static final double GROUP_SHARES_LIMIT_FACTOR = 3.5;

    private static final int PRIORITY_LIMIT_FACTOR = 4;

    private final int maxWeight;
    private long openWeight;
    private int busyCallerCount;
    private int busyGroupCount;

    public RequestLimit(int maxWeight) {
        this.maxWeight = maxWeight;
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
            if (openWeight < maxWeight) {
                return true;
            }
            if (priority) {
                return openWeight < (long) PRIORITY_LIMIT_FACTOR * maxWeight && callerWeight < 2L * maxWeight;
            }
            if (groupWeight * (busyGroupCount + 1) < maxWeight) {
                return openWeight < GROUP_SHARES_LIMIT_FACTOR * maxWeight;
            }
            return openWeight < (long) SHARES_LIMIT_FACTOR * maxWeight
                    && callerWeight * Math.min(busyCallerCount, MAX_SHARE_COUNT) < maxWeight;
        }

        public void onCallerWeightChanged(long oldWeight, long newWeight) {
            long addedWeight = newWeight - oldWeight;
            busyCallerCount += Long.signum(newWeight) - Long.signum(oldWeight);
            busyGroupCount += Long.signum(groupWeight + addedWeight) - Long.signum(groupWeight);
            groupWeight += addedWeight;
            openWeight += addedWeight;
        }

        public boolean isIdle() {
            return groupWeight == 0;
        }

        public String describeRefusal() {
            return "the event loop has " + openWeight + " open requests, and a limit of " + maxWeight;
        }
    }
}
