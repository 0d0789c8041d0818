package io.viewstamp.server.serving;

import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.HistoryPins;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Only the primary compacts history and expires sessions, so a backup with clients tells it what they still need. Pins go
 * from every member to all others, so that the next primary has those of a failed one.
 */
final class BackupReports {
    private static final int TICKS_PER_REPORT = 10;

    /** The readers of a failed member have as long to continue elsewhere as those of a working one have for a page. */
    static final long PIN_TIMEOUT_MILLIS = 30_000;

    private static final long BACKLOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long BACKLOG_INTERVAL_NANOS = BACKLOG_TIMEOUT_NANOS / 5;

    /** A backup that has had no renewal for this long delays none. */
    private static final long RENEWAL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

    /**
     * A former primary that is cut off from its backups can hold renewals for this long after the next view has started.
     * Their delay shows no backlog at a member that serves.
     */
    private static final long FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private final LongSupplier nanoClock;
    private final RenewalBacklog nodeBacklog;
    private long tickCount;
    private long reportedRevision = HistoryPins.NO_REVISION;
    private long viewStartNanos;
    private long renewingUntilNanos;
    private long nextBacklogReportNanos;
    private long backupBacklogUntilNanos;
    private long backupLoopDelayUntilNanos;

    BackupReports(LongSupplier nanoClock, RenewalBacklog nodeBacklog) {
        this.nanoClock = nanoClock;
        this.nodeBacklog = nodeBacklog;
        renewingUntilNanos = nanoClock.getAsLong();
        nextBacklogReportNanos = renewingUntilNanos;
        backupBacklogUntilNanos = renewingUntilNanos;
        backupLoopDelayUntilNanos = renewingUntilNanos;
        viewStartNanos = renewingUntilNanos;
    }

    /** This member has become normal in another view or epoch. */
    void onViewStarted() {
        viewStartNanos = nanoClock.getAsLong();
    }

    /** Called in any role. */
    void onRenewal() {
        renewingUntilNanos = nanoClock.getAsLong() + RENEWAL_PERIOD_NANOS;
    }

    /** Called on the primary, which alone sees every renewal of a session. */
    void recordRenewalDelay(long delayNanos) {
        long nowNanos = nanoClock.getAsLong();
        nodeBacklog.recordClientDelay(Math.min(delayNanos, nowNanos - viewStartNanos - FAILOVER_NANOS), nowNanos);
    }

    /** Called on the ticks of any member, with the oldest revision that its own readers have pinned. */
    void sendPin(long revision, Consumer<ServingMessage.Builder> sender) {
        if (revision < reportedRevision
                || (reportedRevision != HistoryPins.NO_REVISION && ++tickCount % TICKS_PER_REPORT == 0)) {
            reportedRevision = revision;
            sender.accept(ServingMessage.newBuilder().setPinnedRevision(revision));
        }
    }

    /** Called on a backup's ticks. */
    void sendBacklog(Consumer<ServingMessage.Builder> sender) {
        long nowNanos = nanoClock.getAsLong();
        if (nodeBacklog.exists(viewStartNanos, nowNanos)
                && hasRecentRenewals()
                && nowNanos - nextBacklogReportNanos >= 0) {
            nextBacklogReportNanos = nowNanos + BACKLOG_INTERVAL_NANOS;
            sender.accept(ServingMessage.newBuilder()
                    .setRenewalBacklog(true)
                    .setHasLoopDelay(nodeBacklog.hasRecentLoopDelay(nowNanos)));
        }
    }

    /** Returns true if {@link #sendPin} and {@link #sendBacklog} send nothing until a request or a new backlog. */
    boolean isIdle() {
        return reportedRevision == HistoryPins.NO_REVISION
                && !(hasRecentRenewals() && nodeBacklog.exists(viewStartNanos, nanoClock.getAsLong()));
    }

    boolean hasRecentRenewals() {
        return renewingUntilNanos - nanoClock.getAsLong() > 0;
    }

    void onRenewalBacklog(boolean hasLoopDelay) {
        backupBacklogUntilNanos = nanoClock.getAsLong() + BACKLOG_TIMEOUT_NANOS;
        if (hasLoopDelay) {
            backupLoopDelayUntilNanos = backupBacklogUntilNanos;
        }
    }

    boolean hasRecentLoopDelay() {
        long nowNanos = nanoClock.getAsLong();
        return nodeBacklog.hasRecentLoopDelay(nowNanos) || backupLoopDelayUntilNanos - nowNanos > 0;
    }

    boolean mayRenewalsBeWaiting() {
        long nowNanos = nanoClock.getAsLong();
        return nodeBacklog.exists(viewStartNanos, nowNanos) || backupBacklogUntilNanos - nowNanos > 0;
    }
}
