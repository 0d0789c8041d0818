package io.viewstamp.server.serving;

import io.viewstamp.server.transport.ApplyLag;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.LaggingBackups;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells the other members while this backup executes the log late, and keeps their reports. Such a lag would prolong a failover. */
final class ApplyLagReporter {
    private static final long MIN_REPORTED_LAG_MILLIS = 100;

    /** Exceeds the usual lag of backups that pace the primary, so that those remain its successors. */
    private static final long MAX_SUCCESSOR_LAG_MILLIS = 500;

    private final ServingReplica replica;
    private final MemberChannel channel;
    private final LongSupplier nanoClock;

    /** When each member, this one too, last reported more than {@link #MAX_SUCCESSOR_LAG_MILLIS}. */
    private final Map<String, Long> longLagNanosByMember = new HashMap<>(0);

    private boolean wasLagging;
    private long reportedRecordCount;

    ApplyLagReporter(ServingReplica replica, MemberChannel channel, LongSupplier nanoClock) {
        this.replica = replica;
        this.channel = channel;
        this.nanoClock = nanoClock;
    }

    void sendReport() {
        GroupService service = replica.findService();
        long recordCount = service == null ? 0 : service.getProcessedRecordCount();
        long loadingNanos = replica.getLoadingNanos();
        // A loader that waits for its turn or for memory must not stop the group's long writes.
        if (service == null || (loadingNanos > 0 && recordCount <= reportedRecordCount)) {
            wasLagging = false;
            reportedRecordCount = recordCount;
            return;
        }
        long lagMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(loadingNanos, service.getApplyLagNanos()));
        boolean isLagging = lagMillis >= MIN_REPORTED_LAG_MILLIS && !replica.isServing();
        if (isLagging || wasLagging) {
            ApplyLag report = ApplyLag.newBuilder()
                    .setLagMillis(isLagging ? lagMillis : 0)
                    .setProcessedRecordCount(Math.max(0, recordCount - reportedRecordCount))
                    .build();
            recordLag(channel.getNodeName(), report);
            for (String member : replica.listReachablePeers()) {
                channel.sendMessage(member, ServingMessage.newBuilder().setApplyLag(report));
            }
        }
        wasLagging = isLagging;
        reportedRecordCount = recordCount;
    }

    void onReport(String backup, ApplyLag report) {
        recordLag(backup, report);
        // A sick backup must not slow the group's clients.
        if (report.getLagMillis() == 0
                || replica.listSickBackups(channel.getNodeName()).contains(backup)) {
            replica.callLoadedService(service -> service.getLaggingBackups().removeBackup(backup));
        } else {
            replica.callLoadedService(service -> service.getLaggingBackups()
                    .recordProgress(backup, report.getProcessedRecordCount(), nanoClock.getAsLong()));
        }
    }

    private void recordLag(String member, ApplyLag report) {
        if (report.getLagMillis() > MAX_SUCCESSOR_LAG_MILLIS) {
            longLagNanosByMember.put(member, nanoClock.getAsLong());
        } else {
            longLagNanosByMember.remove(member);
        }
    }

    boolean hasLongLag(String member) {
        Long reportNanos = longLagNanosByMember.get(member);
        return reportNanos != null && nanoClock.getAsLong() - reportNanos < LaggingBackups.REPORT_TIMEOUT_NANOS;
    }

    boolean isIdle() {
        return !wasLagging;
    }
}
