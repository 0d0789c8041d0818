package io.viewstamp.server.serving;

import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.GroupService;
import java.util.concurrent.TimeUnit;

/** Tells the primary while this backup executes the log late, which would prolong a failover to it. */
final class ApplyLagReporter {
    private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ServingReplica replica;
    private final MemberChannel channel;
    private boolean wasLagging;

    ApplyLagReporter(ServingReplica replica, MemberChannel channel) {
        this.replica = replica;
        this.channel = channel;
    }

    void sendReport(GroupService service) {
        boolean isLagging = service.getApplyLagNanos() > MAX_LAG_NANOS;
        String primary = isLagging || wasLagging ? replica.findPrimaryForForwarding() : null;
        if (primary != null) {
            channel.sendMessage(primary, ServingMessage.newBuilder().setIsApplyLagging(isLagging));
        }
        wasLagging = isLagging;
    }

    /** A failover avoids a sick backup, so its lag delays no write. */
    void onReport(String backup, boolean isLagging) {
        boolean isAwaited =
                isLagging && !replica.listSickBackups(channel.getNodeName()).contains(backup);
        replica.callLoadedService(service -> service.recordBackupLag(backup, isAwaited));
    }

    boolean isIdle() {
        return !wasLagging;
    }
}
