package io.viewstamp.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * Admits the client connections of all listeners of a node. While one host holds more than half of the limit, other hosts
 * may exceed it by a small reserve. No connection is closed for them, because its client could lose a session. Thread-safe.
 */
public final class ConnectionBudget {
    private static final long RESERVE_DIVISOR = 32;
    private static final long MAX_RESERVE_COUNT = 256;

    private final ResourceBudget total;
    private final Map<String, Integer> countsByHost = new HashMap<>();

    /** The last host that has exceeded the count of its predecessor in this field. */
    private String largestHost = "";

    public ConnectionBudget(ResourceBudget total) {
        this.total = total;
    }

    public ResourceBudget getTotal() {
        return total;
    }

    /** Acquires one connection if less than {@code maxUtilization} of the limit is used, or if the reserve has room. */
    public synchronized boolean tryAcquire(String remoteAddress, double maxUtilization) {
        long limit = total.getLimit();
        boolean mayUseReserve =
                countsByHost.getOrDefault(largestHost, 0) > limit / 2 && !largestHost.equals(getHost(remoteAddress));
        long maxCount = mayUseReserve
                ? limit + Math.max(1, Math.min(limit / RESERVE_DIVISOR, MAX_RESERVE_COUNT))
                : (long) (limit * maxUtilization);
        if (total.getUsed() >= maxCount) {
            return false;
        }
        acquire(remoteAddress);
        return true;
    }

    /** Accounts for a connection that replaces another, also beyond the limit. */
    public synchronized void acquire(String remoteAddress) {
        String host = getHost(remoteAddress);
        total.acquire(1);
        if (countsByHost.merge(host, 1, Integer::sum) > countsByHost.getOrDefault(largestHost, 0)) {
            largestHost = host;
        }
    }

    public synchronized void release(String remoteAddress) {
        total.release(1);
        countsByHost.computeIfPresent(getHost(remoteAddress), (host, count) -> count == 1 ? null : count - 1);
    }

    private static String getHost(String address) {
        int portIndex = address.lastIndexOf(':');
        return portIndex < 0 ? address : address.substring(0, portIndex);
    }
}
