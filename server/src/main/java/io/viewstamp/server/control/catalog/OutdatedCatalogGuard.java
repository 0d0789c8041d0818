package io.viewstamp.server.control.catalog;

import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Request;
import io.viewstamp.server.api.LocalReports;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterSurvey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A group of feature level 1 accepts locks during its grant delay, and only a catalog's primary of level 3 delays the
 * activation instead. This refuses or delays the steps of an earlier primary that would give a lock a second holder.
 */
public final class OutdatedCatalogGuard {
    private final ControlContext context;
    // One entry for each restore or forced recovery by such a primary.
    private final Map<Long, Long> activationNanosByGroupId = new HashMap<>();

    public OutdatedCatalogGuard(ControlContext context) {
        this.context = context;
    }

    /** Fails with {@code failureCode} if a forced recovery by {@code primary} would not wait for locks. */
    public static void checkForcedRecovery(ControlContext context, String primary, FailureCode failureCode) {
        List<String> nodes = listUnsafeNodes(context, primary);
        if (!nodes.isEmpty()) {
            throw new ControlException(
                    failureCode,
                    "a forced recovery by the catalog's primary " + primary
                            + " could give a lock a second holder, because the nodes " + nodes
                            + " have feature level 1; upgrade them, or remove those that are gone");
        }
    }

    /** Fails if {@code primary} ignores {@code lacks_epoch_start}, and so may have chosen the log of a deposed primary. */
    public CompletableFuture<?> checkExport(String primary, long groupId, LocalReports reports) {
        String ownNode = context.identity().name();
        if (isUpgraded(context, primary) || !isUpgraded(context, ownNode)) {
            return Futures.completeEmpty();
        }
        return ClusterSurvey.answer(
                        context,
                        reports,
                        Survey.newBuilder().addGroupIds(groupId).build())
                .thenAccept(reply -> {
                    if (reply.getReplicasList().stream()
                            .anyMatch(replica -> replica.getLacksEpochStart()
                                    && replica.getOpNumber() > replica.getCommitNumber())) {
                        throw new ControlException(
                                FailureCode.FAILED_PRECONDITION,
                                "the survivor " + ownNode
                                        + " has missed a change of members, so an earlier release cannot rank its log;"
                                        + " first upgrade the catalog's primary " + primary);
                    }
                });
    }

    /** Fails with UNAVAILABLE until the grant delay of an activation has elapsed. {@code primary} repeats the request. */
    public void checkGroupRequest(String primary, Request request) {
        long delayMillis = request.getWrite().getCommand().getActivate().getGrantDelayMillis();
        if (delayMillis == 0 || listUnsafeNodes(context, primary).isEmpty()) {
            return;
        }
        long activationNanos = activationNanosByGroupId.computeIfAbsent(
                request.getGroupId(),
                _ -> context.scheduler().computeDeadline(NamespaceLifecycle.addClockDrift(delayMillis)));
        if (!context.scheduler().isExpired(activationNanos)) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + context.identity().name() + " accepts the activation of group_id=" + request.getGroupId()
                            + " in " + context.scheduler().getRemainingMillis(activationNanos)
                            + " ms, once earlier locks have expired");
        }
    }

    /** Returns the nodes of level 1 for which {@code primary} would not wait. A removed node can return as the primary. */
    private static List<String> listUnsafeNodes(ControlContext context, String primary) {
        // A node that simulates an earlier release has no such check.
        if (isUpgraded(context, primary)
                || !isUpgraded(context, context.identity().name())) {
            return List.of();
        }
        if (context.directory().findMember(primary) == null) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + context.identity().name() + " does not know the feature level of node " + primary
                            + " yet");
        }
        return context.directory().getMembers().stream()
                .filter(member -> member.featureLevel() <= FeatureLevel.INITIAL
                        && (member.intent() != NodeIntent.REMOVED
                                || member.name().equals(primary)))
                .map(Member::name)
                .toList();
    }

    static boolean isUpgraded(ControlContext context, String node) {
        Member member = context.directory().findMember(node);
        return member != null && member.featureLevel() >= 3;
    }
}
