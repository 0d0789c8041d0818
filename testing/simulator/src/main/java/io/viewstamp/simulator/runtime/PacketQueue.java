package io.viewstamp.simulator.runtime;

/** The queue of a host with a limited packet rate, which the packets of both directions share. A full queue drops packets. */
final class PacketQueue {
    private static final long MAX_DELAY_NANOS = 100 * Scheduler.MILLISECOND;

    private final Scheduler scheduler;
    private long packetNanos;
    private long busyUntilNanos;

    /** The rate is unlimited at first. */
    PacketQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void setRate(long packetsPerSecond) {
        packetNanos = Scheduler.SECOND / packetsPerSecond;
    }

    /** Sets the rate, and returns the action that restores the previous one. */
    Runnable replaceRate(long packetsPerSecond) {
        long previousPacketNanos = packetNanos;
        setRate(packetsPerSecond);
        return () -> packetNanos = previousPacketNanos;
    }

    boolean isUnlimited() {
        return packetNanos == 0;
    }

    boolean isFull() {
        return busyUntilNanos - scheduler.getNowNanos() > MAX_DELAY_NANOS;
    }

    /** Returns the time until the last of the packets has passed. */
    long addPackets(int packetCount) {
        long nowNanos = scheduler.getNowNanos();
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + packetCount * packetNanos;
        return busyUntilNanos - nowNanos;
    }
}
