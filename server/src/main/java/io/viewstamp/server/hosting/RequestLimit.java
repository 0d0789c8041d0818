package io.viewstamp.server.hosting;

/**
 * Bounds the memory of one loop's open requests. Above the limit, a caller is admitted only within an equal share, so that
 * a deep pipeline cannot displace the callers with few requests. Refusing those would save nothing: their cost is mostly
 * the system calls of their connection, which the retry would double.
 */
final class RequestLimit {
    private static final int BYTES_PER_WEIGHT = 2048;
    private static final int MAX_SHARE_COUNT = 512;
    private static final int SHARES_LIMIT_FACTOR = 3;
    private static final int PRIORITY_LIMIT_FACTOR = 4;

    private final int maxWeight;
    private long openWeight;
    private int busyCallerCount;

    RequestLimit(int maxWeight) {
        this.maxWeight = maxWeight;
    }

    static int getWeight(int requestBytes) {
        return 1 + requestBytes / BYTES_PER_WEIGHT;
    }

    /** @param callerWeight that of the caller's open requests */
    boolean hasCapacity(long callerWeight, boolean priority) {
        if (openWeight < maxWeight) {
            return true;
        }
        if (priority) {
            return openWeight < (long) PRIORITY_LIMIT_FACTOR * maxWeight && callerWeight < 2L * maxWeight;
        }
        return openWeight < (long) SHARES_LIMIT_FACTOR * maxWeight
                && callerWeight * Math.min(busyCallerCount, MAX_SHARE_COUNT) < maxWeight;
    }

    void onCallerWeightChanged(long oldWeight, long newWeight) {
        openWeight += newWeight - oldWeight;
        busyCallerCount += Long.signum(newWeight) - Long.signum(oldWeight);
    }

    String describeRefusal() {
        return "the event loop has " + openWeight + " open requests, and a limit of " + maxWeight;
    }
}
