package io.viewstamp.server.replica;

import io.viewstamp.protocol.Route;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.ControlPlane;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the outcome of each view change, recovery and reconfiguration of one replica, and none of the attempts. */
public final class StatusLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatusLog.class);

    private final String nodeName;
    private final long groupId;
    private @Nullable ReplicaReport logged;

    public StatusLog(String nodeName, long groupId) {
        this.nodeName = nodeName;
        this.groupId = groupId;
    }

    /** {@code route} is null until gossip has brought the name of the group. */
    public void logChange(ReplicaReport report, @Nullable Route route) {
        String change = describeChange(report);
        if (change != null) {
            logged = report;
            LOG.info(
                    "Group {}{} on {} {}: epoch={} view={} primary={} members={} commit_number={}",
                    groupId,
                    formatName(route),
                    nodeName,
                    change,
                    report.configuration().epoch(),
                    report.view(),
                    report.primary(),
                    report.configuration().members(),
                    report.commitNumber());
        }
    }

    private String formatName(@Nullable Route route) {
        if (ControlPlane.isCatalogGroup(groupId)) {
            return " (_catalog)";
        }
        return route == null ? "" : " (" + route.getNamespace() + ")";
    }

    private @Nullable String describeChange(ReplicaReport report) {
        ReplicaStatus status = report.status();
        if (status == ReplicaStatus.VIEW_CHANGE
                || status == ReplicaStatus.TRANSITIONING
                || status == ReplicaStatus.RETIRING) {
            return null;
        }
        if (status != ReplicaStatus.NORMAL) {
            return logged != null && logged.status() == status
                    ? null
                    : "is " + status.name().toLowerCase(Locale.ROOT);
        }
        if (logged == null) {
            return "started";
        }
        if (logged.status() == ReplicaStatus.RECOVERING) {
            return "recovered";
        }
        if (logged.configuration().epoch() != report.configuration().epoch()) {
            return "was reconfigured";
        }
        return logged.view() == report.view() ? null : "changed view";
    }
}
