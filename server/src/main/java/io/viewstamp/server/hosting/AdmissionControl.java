package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Request;

/**
 * Bounds the weight of the open requests of one loop. Up to half the limit it admits everything. Beyond that it
 * divides that half evenly among the busy groups, and admits to those within their share. A group may exceed its share
 * by half for connections that are within their part of it. Renewals have a reserve above the limit.
 *
 * <p>Each connection also has an allowance of small requests that do not count. Their cost is mostly the system calls of
 * their connection, so a rejection would save nothing, and the retry would double it. See journal/overload.md.
 */
final class AdmissionControl {
    private static final int BYTES_PER_WEIGHT = 2048;
    private static final int WEIGHT_LIMIT_PER_ALLOWED_REQUEST = 512;

    /** Bounds the used allowances of all connections, as a multiple of the weight limit. */
    private static final int TOTAL_ALLOWANCE_FACTOR = 4;

    private final int maxWeight;
    private long openWeight;
    private int busyGroupCount;
    private long usedAllowance;

    /** The open requests of one connection that are within its allowance. */
    static final class ConnectionAccount {
        private int usedAllowance;
    }

    /** The open requests of one group. */
    static final class GroupAccount {
        private long openWeight;
        private int busyCallerCount;
    }

    /** The open requests of one connection to one group. */
    static final class CallerAccount {
        private final GroupAccount group;
        private long openWeight;

        CallerAccount(GroupAccount group) {
            this.group = group;
        }
    }

    AdmissionControl(int maxWeight) {
        this.maxWeight = maxWeight;
    }

    static int getWeight(int requestBytes) {
        return 1 + requestBytes / BYTES_PER_WEIGHT;
    }

    static boolean isRenewal(Request request) {
        return request.hasRenewSessions();
    }

    private boolean hasAllowance(ConnectionAccount connection) {
        return connection.usedAllowance < Math.ceilDiv(maxWeight, WEIGHT_LIMIT_PER_ALLOWED_REQUEST)
                && usedAllowance < (long) TOTAL_ALLOWANCE_FACTOR * maxWeight;
    }

    boolean tryAcquireAllowance(ConnectionAccount connection, int weight) {
        if (weight > 1 || !hasAllowance(connection)) {
            return false;
        }
        connection.usedAllowance++;
        usedAllowance++;
        return true;
    }

    void releaseAllowance(ConnectionAccount connection) {
        connection.usedAllowance--;
        usedAllowance--;
    }

    boolean hasCapacity(CallerAccount caller, boolean renewal) {
        if (openWeight <= maxWeight / 2) {
            return true;
        }
        if (renewal) {
            return openWeight < 2L * maxWeight && caller.openWeight < maxWeight;
        }
        long groupShare = maxWeight / 2 / Math.max(1, busyGroupCount);
        GroupAccount group = caller.group;
        boolean callerWithinShare = caller.openWeight <= groupShare / Math.max(1, group.busyCallerCount);
        return openWeight < maxWeight && group.openWeight <= groupShare + (callerWithinShare ? groupShare / 2 : 0);
    }

    /** Opens a request with a positive {@code weight}, and ends it with the negated one. */
    void addWeight(CallerAccount caller, int weight) {
        GroupAccount group = caller.group;
        busyGroupCount += Long.signum(group.openWeight + weight) - Long.signum(group.openWeight);
        group.busyCallerCount += Long.signum(caller.openWeight + weight) - Long.signum(caller.openWeight);
        caller.openWeight += weight;
        group.openWeight += weight;
        openWeight += weight;
    }
}
