package io.viewstamp.testkit.proxy;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** One direction between two parties. Shared by the event loops of all their connections. */
final class Link {
    private final Set<Runnable> faultListeners = ConcurrentHashMap.newKeySet();
    private volatile LinkFault fault;
    private long busyUntilNanos = System.nanoTime();

    Link(LinkFault fault) {
        this.fault = fault;
    }

    LinkFault getFault() {
        return fault;
    }

    void setFault(LinkFault newFault) {
        if (newFault.equals(fault)) {
            return;
        }
        synchronized (this) {
            fault = newFault;
            busyUntilNanos = System.nanoTime();
        }
        faultListeners.forEach(Runnable::run);
    }

    void addFaultListener(Runnable listener) {
        faultListeners.add(listener);
    }

    void removeFaultListener(Runnable listener) {
        faultListeners.remove(listener);
    }

    /** Reserves bandwidth for data that has been ready since readyNanos, and returns when it will have passed. */
    synchronized long reserveBandwidth(int byteCount, long bytesPerSecond, long readyNanos) {
        long startNanos = busyUntilNanos - readyNanos > 0 ? busyUntilNanos : readyNanos;
        busyUntilNanos = startNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        return busyUntilNanos;
    }
}
