package io.viewstamp.server.control.catalog;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.SurvivingLog;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.Futures;
import java.util.Map;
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
