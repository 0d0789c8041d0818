package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.Member.State;
import io.viewstamp.management.wire.Complaint;
import io.viewstamp.management.wire.Complaint.Kind;
import io.viewstamp.management.wire.Complaint.Stage;
import io.viewstamp.management.wire.LoopLoad;
import org.jspecify.annotations.Nullable;

/** What this node has observed of one peer, and the complaint that follows from it. */
final class PeerRecord {
    static final long RESPONSE_MARGIN_NANOS = MILLISECONDS.toNanos(20);

    /** Larger than the other margin, because a quorum commits without its slowest disk. */
    static final long SYNC_MARGIN_NANOS = MILLISECONDS.toNanos(50);

    /** A new process is slow while it opens its connections and runs interpreted code. */
    private static final long START_GRACE_NANOS = SECONDS.toNanos(10);

    /** Longer than gossip needs to suspect a node that no other node reaches either. */
    private static final long UNREACHABLE_NANOS = SECONDS.toNanos(3);

    private static final long HOLD_NANOS = SECONDS.toNanos(5);

    /** Long, because a node without primaries may look healthy only for lack of load. Each relapse doubles it. */
    private static final long MIN_PROBATION_NANOS = MINUTES.toNanos(2);

    private static final long MAX_PROBATION_NANOS = MINUTES.toNanos(32);

    /** The measurements that end with the peer's process. */
    static final class ProcessDelays {
        final long processId;
        final long startNanos;
        final LinkProbes probes;
        final DelayScore responses;
        final DelayScore syncs;
        final SyncSamples syncSamples = new SyncSamples();
        LoopLoad load = LoopLoad.getDefaultInstance();

        /** False for a node before 0.5.0, whose late responses cannot be told from those of an overloaded node. */
        boolean reportsLoad;

        /** The moving average of the event rates at which the peer has responded promptly. */
        long sustainedRate;

        ProcessDelays(long processId, long nowNanos) {
            this.processId = processId;
            startNanos = nowNanos;
            probes = new LinkProbes(nowNanos);
            responses = new DelayScore(RESPONSE_MARGIN_NANOS, nowNanos);
            syncs = new DelayScore(SYNC_MARGIN_NANOS, nowNanos);
        }

        boolean isStarting(long nowNanos) {
            return nowNanos - startNanos < START_GRACE_NANOS;
        }
    }

    final String name;
    private final FailureHistory failures;
    private ProcessDelays delays;
    private @Nullable Complaint complaint;

    /** For how long this node has not reached the peer although, according to gossip, others do. */
    private long unreachableNanos;

    private long lastFaultNanos;
    private long probationNanos;

    PeerRecord(String name, long processId, long replacementTimeoutNanos, long nowNanos) {
        this.name = name;
        failures = new FailureHistory(replacementTimeoutNanos);
        delays = new ProcessDelays(processId, nowNanos);
    }

    ProcessDelays getDelays() {
        return delays;
    }

    boolean isInOutage() {
        return failures.isInOutage();
    }

    @Nullable
    Complaint getComplaint() {
        return complaint;
    }

    /** A restart is the usual repair, so it ends every complaint except one about restarts. */
    void setProcessId(long processId, long nowNanos) {
        if (processId != delays.processId) {
            delays = new ProcessDelays(processId, nowNanos);
            unreachableNanos = 0;
            complaint = complaint != null && complaint.getKind() == Kind.FLAPPING ? complaint : null;
        }
    }

    /**
     * @param failed the failure detector's verdict
     * @param stalled true if that verdict is due to a stall that the peer itself reports
     */
    void advanceTime(long elapsedNanos, boolean failed, boolean stalled, State gossipState, long nowNanos) {
        failures.advanceTime(elapsedNanos, failed, delays.responses.isSlow() || delays.syncs.isSlow());
        if (failures.isInOutage()) {
            delays.probes.discardPendingProbes();
        }
        if (!failed || gossipState == State.DEAD) {
            unreachableNanos = 0;
        } else if (gossipState == State.ALIVE) {
            unreachableNanos += elapsedNanos;
        }
        Complaint.Builder fault = findFault(stalled, delays.isStarting(nowNanos));
        if (fault != null) {
            renewComplaint(fault, nowNanos);
        } else if (complaint != null) {
            complaint = computeDecayedComplaint(complaint, nowNanos - lastFaultNanos);
        }
    }

    private Complaint.@Nullable Builder findFault(boolean stalled, boolean starting) {
        if (!starting && delays.syncs.isSlow()) {
            return createFault(Kind.SLOW_DISK, delays.syncs.getSmoothedNanos());
        }
        if (unreachableNanos >= UNREACHABLE_NANOS) {
            return createFault(stalled ? Kind.STALLED : Kind.UNREACHABLE, 0);
        }
        if (!starting && delays.responses.isSlow()) {
            return createFault(Kind.SLOW_RESPONSES, delays.responses.getSmoothedNanos());
        }
        return failures.isFlapping() ? createFault(Kind.FLAPPING, 0) : null;
    }

    private Complaint.Builder createFault(Kind kind, long delayNanos) {
        return Complaint.newBuilder()
                .setNode(name)
                .setKind(kind)
                .setStage(failures.isFaultLasting() ? Stage.LASTING : Stage.ACTIVE)
                .setDelayMillis(Math.clamp(NANOSECONDS.toMillis(delayNanos), 0, Integer.MAX_VALUE));
    }

    private void renewComplaint(Complaint.Builder fault, long nowNanos) {
        if (complaint == null) {
            boolean relapse = probationNanos > 0 && nowNanos - lastFaultNanos < 2 * probationNanos;
            probationNanos = relapse ? Math.min(2 * probationNanos, MAX_PROBATION_NANOS) : MIN_PROBATION_NANOS;
        }
        lastFaultNanos = nowNanos;
        // Each change is a flood, so the delay is updated only together with the kind or the stage.
        if (complaint == null || complaint.getKind() != fault.getKind() || complaint.getStage() != fault.getStage()) {
            complaint = fault.build();
        }
    }

    private @Nullable Complaint computeDecayedComplaint(Complaint previous, long healthyNanos) {
        // A heartbeat proves the end of an outage, while a delay can pause between two samples.
        boolean isOutage = previous.getKind() == Kind.UNREACHABLE || previous.getKind() == Kind.STALLED;
        Stage stage = !isOutage && healthyNanos < HOLD_NANOS ? Stage.ACTIVE : Stage.PROBATION;
        return healthyNanos < probationNanos
                ? previous.toBuilder().setStage(stage).build()
                : null;
    }
}
