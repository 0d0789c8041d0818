package io.viewstamp.server.control.catalog;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.SurvivingLog;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Refuses a forced recovery that may lose or invent state, unless its operator has decided. See journal/decisions/forced-recovery.md. */
final class RecoveryChecks {
    private RecoveryChecks() {}

    /** @param doubt why an intact replica may have a later state than the survivor, or an empty string */
    static void checkStaleSurvivor(RecoveryChoice choice, String doubt) {
        if (!doubt.isEmpty() && !choice.getAllowStaleSurvivor()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    doubt + ". To continue anyway, add --allow-stale-survivor; later replicas are then set aside");
        }
    }

    /** Release 0.3.0 can neither preview its replica nor set it aside, and would delete it. */
    static void checkMemberLevels(ControlContext context, GroupDescriptor group, ClusterStatusQuery survey) {
        Map<String, ReplicaState> replicasByNode = survey.getReplicas(group.groupId());
        Set<String> nodes = new TreeSet<>(group.members());
        nodes.addAll(replicasByNode.keySet());
        nodes.removeIf(node -> {
            ReplicaState replica = replicasByNode.get(node);
            return !OutdatedNodes.lacksLockWaits(context, node) || (replica != null && replica.getOpNumber() == 0);
        });
        if (!nodes.isEmpty()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the nodes " + nodes + " would delete their replicas of namespace " + group.namespace()
                            + "; start them with this release, or erase their data directories and run:"
                            + " viewstamp node remove NAME");
        }
    }

    /** A new group stays below the level that imports shard sets while any node runs release 0.3.0. */
    static void checkImportable(ControlContext context, NamespaceSettings settings) {
        if (settings.getShardSetsCount() > 0 && !OutdatedNodes.hasLockWaitSupport(context)) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the settings of shard sets cannot be imported until all nodes have feature_level="
                            + FeatureLevel.STORED_SETTINGS + "; upgrade the nodes that viewstamp status names");
        }
    }

    /** A node of an earlier release exports only keys. Its settings version counts every command that can leave a hidden set. */
    static void checkExportable(ControlContext context, String survivor, NamespaceInfo info) {
        if (!OutdatedNodes.supportsCompleteRecovery(context, survivor)
                && (info.getShardSetsCount() > 0 || info.getSettingsVersion() > 0)) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the survivor " + survivor
                            + " cannot export the settings of shard sets; restart it with this release");
        }
    }

    /** Fails if the survivor's log may end with a change whose client was told that it had failed. */
    static CompletableFuture<Empty> checkUncommittedEntries(
            ControlContext context, RecoveryChoice choice, SurvivingLog log, Map<String, ReplicaState> replicasByNode) {
        // The command of release 0.4.0 names the log once its operator has answered the prompt.
        boolean isDecided = choice.getDropUncommitted() || choice.getKeepUncommitted() || choice.hasExpectedLog();
        if (isDecided
                || log.getOpNumber() <= log.getCommitNumber()
                || SurvivingLogs.hasReachedMajority(log.getNode(), replicasByNode)) {
            return Futures.completeEmpty();
        }
        return RecoveryPreviews.listChanges(context, log).thenApply(changes -> {
            if (changes.getTotalCount() > 0 || changes.getChangesSettings()) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "the survivor " + log.getNode() + " has uncommitted entries that change "
                                + changes.getTotalCount() + " keys"
                                + (changes.getChangesSettings() ? " and settings" : "")
                                + ", and each may have been acknowledged or reported as failed; list them with --dry-run,"
                                + " and add --keep-uncommitted or --drop-uncommitted");
            }
            return Empty.getDefaultInstance();
        });
    }
}
