package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;

/**
 * Bounds the memory of one loop's open requests. Above the limit, a caller is admitted only within an equal share, so that
 * a deep pipeline cannot displace the callers with few requests. Refusing those would save nothing: their cost is mostly
 * the system calls of their connection, which the retry would double. Requests that alone exceed a share have a lower bound,
 * which leaves room for the small ones.
 */
public final class RequestLimit {
    private static final int BYTES_PER_WEIGHT = 2048;
    private static final int MAX_SHARE_COUNT = 512;
    private static final int LARGE_REQUESTS_LIMIT_FACTOR = 2;
    private static final int SHARES_LIMIT_FACTOR = 3;

    /** For a group within an equal share, which the many callers of another group must not displace. */
    private static final double GROUP_SHARES_LIMIT_FACTOR = 3.5;

    private static final int PRIORITY_LIMIT_FACTOR = 4;

    /** Covers the renewals of a client that gets no response for many TTLs. */
    static final int GUARANTEED_PRIORITY_WEIGHT = 64;

    private final long maxWeight;
    private final RequestScheduler scheduler;
    private final String refusalMessage;
    private long openWeight;
    private int busyCallerCount;
    private int busyGroupCount;

    public RequestLimit(int maxWeight, RequestScheduler scheduler) {
        this.maxWeight = maxWeight;
        this.scheduler = scheduler;
        this.refusalMessage = "the event loop has its limit of " + maxWeight + " open requests";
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

        /** Returns true if a caller whose open requests have {@code callerWeight} may open one with {@code weight}. */
        public boolean hasCapacity(long callerWeight, int weight) {
            if (openWeight < maxWeight) {
                return true;
            }
            if (groupWeight * (busyGroupCount + 1) < maxWeight) {
                return openWeight < GROUP_SHARES_LIMIT_FACTOR * maxWeight;
            }
            long shareCount = Math.min(busyCallerCount, MAX_SHARE_COUNT);
            int limitFactor = (weight - 1) * shareCount < maxWeight ? SHARES_LIMIT_FACTOR : LARGE_REQUESTS_LIMIT_FACTOR;
            return openWeight < limitFactor * maxWeight && callerWeight * shareCount < maxWeight;
        }

        /** As {@link #hasCapacity}, for the requests with priority. Only a caller that floods the node with them lacks it. */
        boolean hasPriorityCapacity(long callerPriorityWeight) {
            return callerPriorityWeight < GUARANTEED_PRIORITY_WEIGHT
                    || (openWeight < PRIORITY_LIMIT_FACTOR * maxWeight && callerPriorityWeight < 2 * maxWeight);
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

        public Failure createRefusal(int weight) {
            return scheduler.createRefusal(weight, refusalMessage);
        }
    }
}
