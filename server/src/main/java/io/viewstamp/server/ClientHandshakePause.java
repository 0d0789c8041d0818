package io.viewstamp.server;

import io.viewstamp.replication.ReplicaStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Delays the replies to clients' Hellos while the replicas of a starting node recover. After a restart of all nodes, the
 * clients' refused calls would lengthen each round trip of those recoveries, which the clients wait for. Their TLS
 * handshakes take place meanwhile, up to the network's limit.
 * Runs on the control loop. See journal/experiments/restart-time.md.
 */
final class ClientHandshakePause {
    /** A recovery may wait for an absent member indefinitely, and {@code viewstamp status} must then be able to connect. */
    static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(6);

    /**
     * Applies once the limit of handshakes is reached. That many clients would keep a slow node from ever connecting to its
     * peers, and no group serves before it has.
     */
    static final long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(54);

    static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An extension ends after this many polls without a recovery, if any replica has recovered: it may have clients. */
    static final int MAX_STALLED_POLL_COUNT = 30;

    /** A few replicas that fetch a checkpoint or lack a member must not delay the clients of all others. */
    private static final double MAX_RECOVERING_FRACTION = 0.1;

    interface Scheduler {
        void schedule(long delayNanos, Runnable task);
    }

    /** Passes the status of each local replica to a callback, on the control loop. */
    interface StatusCollector {
        void collectStatuses(Consumer<List<ReplicaStatus>> callback);
    }

    private final Consumer<Boolean> pauseSetter;
    private final BooleanSupplier isLimitReached;
    private final Scheduler scheduler;
    private final StatusCollector collector;
    private boolean isActive;
    private boolean isExtended;
    private long recoveredCount;
    private int stalledPollCount;

    ClientHandshakePause(
            Consumer<Boolean> pauseSetter,
            BooleanSupplier isLimitReached,
            Scheduler scheduler,
            StatusCollector collector) {
        this.isLimitReached = isLimitReached;
        this.pauseSetter = pauseSetter;
        this.scheduler = scheduler;
        this.collector = collector;
    }

    void startIfRecovering(List<ReplicaStatus> statuses) {
        isActive = isRecovering(statuses);
        if (isActive) {
            pauseSetter.accept(true);
            scheduler.schedule(MAX_DURATION_NANOS, this::onTimeout);
            checkStatuses(statuses);
        }
    }

    private void onTimeout() {
        if (isLimitReached.getAsBoolean()) {
            isExtended = true;
            scheduler.schedule(MAX_EXTENSION_NANOS, this::resumeHandshakes);
        } else {
            resumeHandshakes();
        }
    }

    private void checkStatuses(List<ReplicaStatus> statuses) {
        long previousCount = recoveredCount;
        recoveredCount = Math.max(previousCount, statuses.size() - countRecovering(statuses));
        stalledPollCount = recoveredCount > 0 && recoveredCount == previousCount ? stalledPollCount + 1 : 0;
        if (isActive && isRecovering(statuses) && !(isExtended && stalledPollCount >= MAX_STALLED_POLL_COUNT)) {
            scheduler.schedule(POLL_INTERVAL_NANOS, () -> collector.collectStatuses(this::checkStatuses));
        } else {
            resumeHandshakes();
        }
    }

    private static boolean isRecovering(List<ReplicaStatus> statuses) {
        return countRecovering(statuses) > MAX_RECOVERING_FRACTION * statuses.size();
    }

    private static long countRecovering(List<ReplicaStatus> statuses) {
        return statuses.stream().filter(ReplicaStatus.RECOVERING::equals).count();
    }

    void resumeHandshakes() {
        if (isActive) {
            isActive = false;
            pauseSetter.accept(false);
        }
    }
}
