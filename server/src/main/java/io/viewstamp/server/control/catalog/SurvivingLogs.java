package io.viewstamp.server.control.catalog;

import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Ranks the logs of a group that has lost its quorum. See journal/forced-recovery.md. */
final class SurvivingLogs {
    private static final Comparator<ReplicaState> LOG_ORDER = Comparator.comparingLong(ReplicaState::getEpoch)
            .thenComparingLong(ReplicaState::getLastNormalView)
            .thenComparingLong(ReplicaState::getOpNumber);

    private SurvivingLogs() {}

    /**
     * Returns the nodes whose log is not empty and provably contains every entry that any of {@code replicasByNode} has
     * executed. The first one's log would win a view change among them.
     */
    static List<String> rankNodes(Map<String, ReplicaState> replicasByNode) {
        long maxCommitNumber = replicasByNode.values().stream()
                .map(ReplicaState::getCommitNumber)
                .reduce(0L, Math::max);
        List<ReplicaState> mostCommitted = replicasByNode.values().stream()
                .filter(replica -> replica.getCommitNumber() == maxCommitNumber)
                .toList();
        return replicasByNode.entrySet().stream()
                .filter(entry -> entry.getValue().getOpNumber() > 0
                        && mostCommitted.stream().anyMatch(other -> containsCommittedLog(entry.getValue(), other)))
                .sorted(Map.Entry.comparingByValue(LOG_ORDER.reversed()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The length of a log proves nothing: a deposed primary holds other entries at the same op-numbers. */
    private static boolean containsCommittedLog(ReplicaState replica, ReplicaState other) {
        return replica.getCommitNumber() >= other.getCommitNumber()
                || (replica.getOpNumber() >= other.getCommitNumber()
                        && replica.getEpoch() == other.getEpoch()
                        && replica.getLastNormalView() >= getMaxCommitView(other));
    }

    /**
     * Returns an upper bound of the views in which the executed entries of {@code replica} committed. A log without
     * uncommitted entries may come from a state transfer in a view that the replica never entered, as a learner's does.
     */
    private static long getMaxCommitView(ReplicaState replica) {
        return replica.getOpNumber() > replica.getCommitNumber() ? replica.getLastNormalView() : replica.getView();
    }
}
