package io.viewstamp.simulator.cluster;

import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks for one group that a backup's log is a prefix of its primary's. Each view's log is recorded, so the check
 * also holds for a backup whose primary has stopped or moved on.
 */
final class LogPrefixInvariant {
    private final Map<Long, byte[]> executedCommandsByOpNumber;
    private final Map<ViewId, PrimaryLog> logsByView = new HashMap<>();
    private final Map<String, CheckedPrefix> checkedPrefixesByNode = new HashMap<>();

    private record ViewId(long epoch, long view) {
        ViewId(ReplicaReport report) {
            this(report.configuration().epoch(), report.lastNormalView());
        }
    }

    /** The entries up to {@code baseOpNumber} were committed when {@code primary} was first observed in its view. */
    private record PrimaryLog(Replica primary, long baseOpNumber, List<byte[]> commands) {
        long getOpNumber() {
            return baseOpNumber + commands.size();
        }

        byte[] getCommand(long opNumber) {
            return commands.get((int) (opNumber - baseOpNumber - 1));
        }
    }

    private record CheckedPrefix(Replica backup, ViewId viewId, long opNumber) {}

    LogPrefixInvariant(Map<Long, byte[]> executedCommandsByOpNumber) {
        this.executedCommandsByOpNumber = executedCommandsByOpNumber;
    }

    /** Records the log of a primary, or describes how the log of a backup differs from its primary's. */
    @Nullable
    String findViolation(String node, Replica replica) {
        ReplicaReport report = replica.getReport();
        if (report.status() != ReplicaStatus.NORMAL) {
            return null;
        }
        ViewId viewId = new ViewId(report);
        if (report.configuration().getPrimary(viewId.view()).equals(node)) {
            recordPrimaryLog(viewId, replica, report);
            return null;
        }
        return checkBackupLog(node, viewId, replica, report);
    }

    /** Records the log in any status: after a group recovery, {@code primary} is RECOVERING until it has synced. */
    void recordPrimaryLog(Replica primary) {
        ReplicaReport report = primary.getReport();
        recordPrimaryLog(new ViewId(report), primary, report);
    }

    private void recordPrimaryLog(ViewId viewId, Replica primary, ReplicaReport report) {
        PrimaryLog log = logsByView.get(viewId);
        // A primary that stopped before its view was durable starts that view again, possibly with another log.
        if (log == null || !log.primary().equals(primary)) {
            log = new PrimaryLog(primary, report.commitNumber(), new ArrayList<>());
            logsByView.put(viewId, log);
        }
        while (log.getOpNumber() < report.opNumber()) {
            log.commands().add(getCommand(primary, log.getOpNumber() + 1));
        }
    }

    private @Nullable String checkBackupLog(String node, ViewId viewId, Replica backup, ReplicaReport report) {
        PrimaryLog log = logsByView.get(viewId);
        // A backup of view 0 may enter the epoch before its primary.
        long primaryOpNumber = log == null ? report.configuration().startOpNumber() : log.getOpNumber();
        if (report.opNumber() > primaryOpNumber) {
            return "is a backup with a longer log than its primary's, which ends at opNumber=" + primaryOpNumber;
        }
        if (log == null) {
            return null;
        }
        long checkedOpNumber = log.baseOpNumber();
        CheckedPrefix previous =
                checkedPrefixesByNode.put(node, new CheckedPrefix(backup, viewId, report.commitNumber()));
        if (previous != null
                && previous.backup().equals(backup)
                && previous.viewId().equals(viewId)) {
            checkedOpNumber = Math.max(checkedOpNumber, previous.opNumber());
        }
        for (long opNumber = checkedOpNumber + 1; opNumber <= report.opNumber(); opNumber++) {
            if (!Arrays.equals(getCommand(backup, opNumber), log.getCommand(opNumber))) {
                return "is a backup whose log differs from its primary's at opNumber=" + opNumber;
            }
        }
        return null;
    }

    private byte[] getCommand(Replica replica, long opNumber) {
        byte[] command = opNumber <= replica.getCommitNumber()
                ? executedCommandsByOpNumber.get(opNumber)
                : replica.findCommand(opNumber);
        return Objects.requireNonNullElse(command, ReplicaMonitor.NO_COMMAND);
    }
}
