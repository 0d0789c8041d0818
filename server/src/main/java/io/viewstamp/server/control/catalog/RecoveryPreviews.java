package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.RecoveryPreview;
import io.viewstamp.protocol.SurvivingLog;
import io.viewstamp.protocol.UncommittedChanges;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Shows an operator which keys the uncommitted entries of a survivor change. A log does not tell whether such an entry was
 * acknowledged or its client was told that it had failed, so only the operator can decide whether to keep it.
 */
public final class RecoveryPreviews {
    private static final long COPY_TIMEOUT_MILLIS = 20_000;

    private RecoveryPreviews() {}

    /** Runs on any node, and needs no catalog. */
    public static CompletableFuture<RecoveryPreview> createPreview(ControlContext context, GroupDescriptor group) {
        OutdatedNodes.requireNoUnsupportedNode(context, "a forced recovery");
        List<Long> groupIds = List.of(group.groupId());
        return ClusterStatusQuery.collect(context, groupIds)
                // A primary that has just lost its majority takes a moment to step down.
                .thenCompose(survey ->
                        survey.getReplicas(group.groupId()).values().stream().anyMatch(ReplicaState::getServing)
                                ? ForcedRecovery.checkNotServing(context, group)
                                        .thenCompose(_ -> ClusterStatusQuery.collect(context, groupIds))
                                : completedFuture(survey))
                .thenCompose(survey -> ForcedRecovery.findSurvivingLog(context, group, survey)
                        .thenCompose(log -> describeLog(context, group, survey, log)));
    }

    private static CompletableFuture<RecoveryPreview> describeLog(
            ControlContext context, GroupDescriptor group, ClusterStatusQuery survey, SurvivingLog log) {
        RecoveryPreview.Builder preview = RecoveryPreview.newBuilder().setLog(log);
        group.members().stream().filter(member -> !survey.hasReplied(member)).forEach(preview::addAbsentMembers);
        if (log.getOpNumber() <= log.getCommitNumber()) {
            return completedFuture(preview.build());
        }
        return listChanges(context, log)
                .thenApply(changes -> preview.setUncommitted(changes).build());
    }

    static CompletableFuture<UncommittedChanges> listChanges(ControlContext context, SurvivingLog log) {
        return context.rpc()
                .call(log.getNode(), Call.newBuilder().setListUncommittedChanges(log), COPY_TIMEOUT_MILLIS)
                .thenApply(Reply::getUncommittedChanges);
    }

    /** Fails unless the recovery continues from the log that the operator has seen. */
    static void checkChoice(ControlContext context, RecoveryChoice choice, SurvivingLog log) {
        // Only a removed node can be this old.
        if (choice.getDropUncommitted()
                && !log.getNode().isEmpty()
                && context.requireMember(log.getNode()).featureLevel() < FeatureLevel.DISK_IDENTITY) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the survivor " + log.getNode() + " cannot drop uncommitted entries; upgrade it");
        }
        if (choice.hasExpectedLog() && !choice.getExpectedLog().equals(log)) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the surviving log has changed since the preview, and is now that of node " + log.getNode()
                            + " with commit_number=" + log.getCommitNumber() + " and op_number=" + log.getOpNumber()
                            + "; repeat the command");
        }
    }
}
