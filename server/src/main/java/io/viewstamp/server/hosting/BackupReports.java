package io.viewstamp.server.hosting;

import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.HistoryPins;
import java.util.concurrent.TimeUnit;

/** Only the primary compacts history and expires sessions, so a backup with clients tells it what they still need. */
final class BackupReports {
    private static final int TICKS_PER_REPORT = 10;

    /** The readers of a failed member have as long to continue elsewhere as those of a working one have for a page. */
    private static final long PIN_TIMEOUT_MILLIS = 30_000;

    private static final long BACKLOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long BACKLOG_INTERVAL_NANOS = BACKLOG_TIMEOUT_NANOS / 5;

    /** A backup that has had no renewal for this long delays none. */
    private static final long RENEWAL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final HostedGroup group;
    private final RenewalBacklog nodeBacklog;
    private long tickCount;
    private long reportedRevision = HistoryPins.NO_REVISION;
    private long renewingUntilNanos;
    private long nextBacklogReportNanos;
    private long backupBacklogUntilNanos;

    BackupReports(HostedGroup group, RenewalBacklog nodeBacklog) {
        this.group = group;
        this.nodeBacklog = nodeBacklog;
        renewingUntilNanos = group.getNanoTime();
        nextBacklogReportNanos = renewingUntilNanos;
        backupBacklogUntilNanos = renewingUntilNanos;
    }

    /** Called in any role. */
    void onRenewal(RenewSessionsRequest renewal) {
        long nowNanos = group.getNanoTime();
        renewingUntilNanos = nowNanos + RENEWAL_PERIOD_NANOS;
        nodeBacklog.recordClientDelay(
                TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(renewal.getDelayMillis())), nowNanos);
    }

    /** Called on a backup's ticks. */
    void sendReports(String primary) {
        long revision = group.getState().getService().getHistoryPins().getOldestPinnedRevision();
        if (revision < reportedRevision
                || (reportedRevision != HistoryPins.NO_REVISION && ++tickCount % TICKS_PER_REPORT == 0)) {
            reportedRevision = revision;
            group.sendServingMessage(primary, ServingMessage.newBuilder().setPinnedRevision(revision));
        }
        long nowNanos = group.getNanoTime();
        if (nodeBacklog.exists(nowNanos)
                && renewingUntilNanos - nowNanos > 0
                && nowNanos - nextBacklogReportNanos >= 0) {
            nextBacklogReportNanos = nowNanos + BACKLOG_INTERVAL_NANOS;
            group.sendServingMessage(primary, ServingMessage.newBuilder().setRenewalBacklog(true));
        }
    }

    void onPinnedRevision(String backup, long revision) {
        group.callLoadedService(service -> service.getHistoryPins().setMemberPin(backup, revision, PIN_TIMEOUT_MILLIS));
    }

    void onRenewalBacklog() {
        backupBacklogUntilNanos = group.getNanoTime() + BACKLOG_TIMEOUT_NANOS;
    }

    boolean mayRenewalsBeWaiting() {
        long nowNanos = group.getNanoTime();
        return nodeBacklog.exists(nowNanos) || backupBacklogUntilNanos - nowNanos > 0;
    }
}
