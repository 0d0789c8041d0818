package io.viewstamp.replication;

import java.util.ArrayDeque;

/**
 * The reads that wait until this replica has executed everything that was committed when they arrived. Each needs a
 * round that began after its arrival, in whichever role, so they outlast view changes and reconfigurations. A valid
 * {@link ReadLease} replaces the round.
 */
final class ReadBarriers {
    private record Waiter(long round, long arrivalMillis, Runnable action) {}

    private final ReplicaHost host;
    private final ProtocolClock clock;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long startedRound;
    private boolean roundNeeded;
    private boolean cutOff;

    ReadBarriers(ReplicaHost host, ProtocolClock clock) {
        this.host = host;
        this.clock = clock;
    }

    void add(Runnable action) {
        waiters.add(new Waiter(startedRound + 1, clock.getMillis(), action));
        if (!roundNeeded) {
            requestRound();
        }
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** Also called when a role has become able to run rounds, as those of its predecessor are lost. */
    void requestRound() {
        if (!waiters.isEmpty()) {
            roundNeeded = true;
            host.requestFlush();
        }
    }

    void flush(Role role) {
        if (roundNeeded && role.tryUseReadLease()) {
            roundNeeded = false;
            completeRound(++startedRound);
        } else if (roundNeeded && role.tryStartReadRound(startedRound + 1)) {
            roundNeeded = false;
            startedRound++;
        }
    }

    void completeRound(long round) {
        while (!waiters.isEmpty() && waiters.getFirst().round() <= round) {
            waiters.removeFirst().action().run();
        }
    }

    /**
     * Not for a serving primary, which steps down if it has lost its quorum, and is otherwise the best place to wait.
     *
     * @param isPrimaryAnswering the rounds are only slow, so the clients of this member would add to the load of the others
     */
    void checkTimeout(boolean isPrimaryAnswering) {
        long timeoutMillis = isPrimaryAnswering ? Timeouts.SLOW_READ_MILLIS : Timeouts.READ_MILLIS;
        if (!waiters.isEmpty() && clock.getMillisSince(waiters.getFirst().arrivalMillis()) >= timeoutMillis) {
            abandonReads();
        }
    }

    /** Abandons the reads when the replica becomes cut off, so that its streams continue at other members without a timeout. */
    void setCutOff(boolean nowCutOff) {
        if (nowCutOff && !cutOff) {
            abandonReads();
        }
        cutOff = nowCutOff;
    }

    void abandonReads() {
        discardReads();
        host.onReadsAbandoned();
    }

    void discardReads() {
        waiters.clear();
        roundNeeded = false;
    }
}
