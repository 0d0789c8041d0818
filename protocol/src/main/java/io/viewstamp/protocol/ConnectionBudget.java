package io.viewstamp.protocol;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Admits the client connections of all listeners of a node, and shares them between hosts. While one host holds more than
 * half of the limit, other hosts may exceed it by a small reserve. Beyond that they replace its connections, except those
 * whose client could lose a session. Thread-safe.
 */
public final class ConnectionBudget {
    private static final long RESERVE_DIVISOR = 32;
    private static final long MAX_RESERVE_COUNT = 256;

    /** A host with at most this part of the limit loses no connection. */
    private static final long PROTECTED_SHARE_DIVISOR = 4;

    private final ResourceBudget total;
    private final Map<String, Host> hostsByName = new HashMap<>();

    /** The last host that has exceeded the count of its predecessor in this field. */
    private Host largestHost = new Host("");

    private long lastSequenceNumber;

    private static final class Host {
        final String name;
        final NavigableSet<Permit> evictablePermits =
                new TreeSet<>(Comparator.comparingLong(permit -> permit.sequenceNumber));
        int connectionCount;

        Host(String name) {
            this.name = name;
        }
    }

    /** One admitted connection. */
    public final class Permit {
        private final Host host;
        private final Runnable closeAction;
        private final long sequenceNumber = ++lastSequenceNumber;
        private volatile boolean isPinned;
        private boolean isReleased;

        private Permit(Host host, Runnable closeAction) {
            this.host = host;
            this.closeAction = closeAction;
        }

        /** Excludes the connection from eviction. Repeated calls take no lock. */
        public void pin() {
            if (!isPinned) {
                synchronized (ConnectionBudget.this) {
                    isPinned = true;
                    host.evictablePermits.remove(this);
                }
            }
        }

        /** Has no effect after an eviction. */
        public void release() {
            synchronized (ConnectionBudget.this) {
                if (!isReleased) {
                    isReleased = true;
                    total.release(1);
                    host.evictablePermits.remove(this);
                    if (--host.connectionCount == 0) {
                        hostsByName.remove(host.name);
                    }
                }
            }
        }
    }

    public ConnectionBudget(ResourceBudget total) {
        this.total = total;
    }

    public ResourceBudget getTotal() {
        return total;
    }

    /** Returns null unless less than {@code maxUtilization} of the limit is used, or the reserve has room. See {@link #acquire}. */
    public synchronized @Nullable Permit tryAcquire(String remoteAddress, double maxUtilization, Runnable closeAction) {
        long limit = total.getLimit();
        boolean mayUseReserve =
                largestHost.connectionCount > limit / 2 && !largestHost.name.equals(getHost(remoteAddress));
        long maxCount = mayUseReserve
                ? limit + Math.max(1, Math.min(limit / RESERVE_DIVISOR, MAX_RESERVE_COUNT))
                : (long) (limit * maxUtilization);
        return total.getUsed() < maxCount ? acquire(remoteAddress, closeAction) : null;
    }

    /** Evicts the newest unpinned connection of the largest host. Returns null if that would make the shares no more equal. */
    public synchronized @Nullable Permit tryAcquireByEviction(String remoteAddress, Runnable closeAction) {
        Host host = hostsByName.get(getHost(remoteAddress));
        long newCount = host == null ? 1 : host.connectionCount + 1;
        if (largestHost.connectionCount <= Math.max(newCount, total.getLimit() / PROTECTED_SHARE_DIVISOR)
                || largestHost.evictablePermits.isEmpty()) {
            return null;
        }
        Permit evicted = largestHost.evictablePermits.last();
        evicted.release();
        evicted.closeAction.run();
        return acquire(remoteAddress, closeAction);
    }

    /**
     * Accounts for a connection that replaces another, also beyond the limit.
     *
     * @param closeAction runs on any thread at an eviction, and must only schedule the close
     */
    public synchronized Permit acquire(String remoteAddress, Runnable closeAction) {
        Host host = hostsByName.computeIfAbsent(getHost(remoteAddress), Host::new);
        total.acquire(1);
        if (++host.connectionCount > largestHost.connectionCount) {
            largestHost = host;
        }
        Permit permit = new Permit(host, closeAction);
        host.evictablePermits.add(permit);
        return permit;
    }

    private static String getHost(String address) {
        int portIndex = address.lastIndexOf(':');
        return portIndex < 0 ? address : address.substring(0, portIndex);
    }
}
