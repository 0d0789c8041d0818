package io.viewstamp.server.control.catalog;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterSurvey;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A replica computes the wait after a seal by the rule of its own release. That of 0.1.0 omits all etcd locks, and that of
 * 0.2.0 those with a TTL above 5 minutes. So only an upgraded member's result counts for a group with sessions.
 */
final class OutdatedSeals {
    private static final long READ_TIMEOUT_MILLIS = 1_500;
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 5_000;

    private OutdatedSeals() {}

    /** Fails before the seal if no member could confirm it. */
    static void checkConfirmable(ControlContext context, GroupDescriptor group, NamespaceInfo info) {
        if (needsConfirmation(context, info)
                && group.members().stream()
                        .noneMatch(node -> OutdatedCatalogGuard.isUpgraded(context, node)
                                && context.directory().isReachable(node))) {
            throw createRefusal(FailureCode.FAILED_PRECONDITION, group, "one of its members " + group.members());
        }
    }

    /** Fails if {@code node}, which has the best log of a lost group, could omit a lock from its successor delay. */
    static void checkSurvivor(ControlContext context, String node, ReplicaState replica) {
        boolean mayHaveLocks =
                replica.getInfo().getSessionCount() > 0 || replica.getOpNumber() > replica.getCommitNumber();
        if (mayHaveLocks && isOwnNodeUpgraded(context) && !OutdatedCatalogGuard.isUpgraded(context, node)) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the survivor runs an earlier release, which cannot report how long its locks last; first upgrade node "
                            + node);
        }
    }

    /** Returns {@code sealed} with the wait of an upgraded member that has executed the seal, or fails with UNAVAILABLE. */
    static CompletableFuture<NamespaceInfo> confirmWait(
            ControlContext context, GroupDescriptor group, NamespaceInfo sealed) {
        if (!needsConfirmation(context, sealed)) {
            return CompletableFuture.completedFuture(sealed);
        }
        return context.scheduler()
                .retry(
                        context.scheduler().computeDeadline(CONFIRMATION_TIMEOUT_MILLIS),
                        () -> ClusterSurvey.collect(context, List.of(group.groupId()))
                                .thenApply(survey -> getConfirmedWaitMillis(context, group, survey)))
                .thenApply(waitMillis -> sealed.toBuilder()
                        .setLongestGrantTtlMillis(Math.max(waitMillis, sealed.getLongestGrantTtlMillis()))
                        .build());
    }

    /** A {@code catalogPrimary} of an earlier release trusts the group's primary, which any member can become before the seal. */
    static CompletableFuture<Empty> checkForwarding(
            ControlContext context, String namespace, String catalogPrimary, FailureCode failureCode) {
        if (OutdatedCatalogGuard.isUpgraded(context, catalogPrimary) || !isOwnNodeUpgraded(context)) {
            return Futures.completeEmpty();
        }
        // Gossip may lack the name's current group, so the catalog resolves it.
        CompletableFuture<Empty> checked = new CatalogClient(context)
                .resolve(namespace, Long.MAX_VALUE)
                .thenCompose(group -> checkMembers(context, group, catalogPrimary, failureCode));
        return Futures.recover(checked, failure -> {
            if (failure.getCode() == FailureCode.NAMESPACE_NOT_FOUND) {
                // The request may cancel a restore, or repeat a finished deletion.
                return Futures.completeEmpty();
            }
            throw failure.explainIfRetryable(
                    FailureCode.UNAVAILABLE,
                    "namespace " + namespace
                            + " must serve to be deleted (if it has lost its state, upgrade the catalog's primary "
                            + catalogPrimary + ")");
        });
    }

    private static CompletableFuture<Empty> checkMembers(
            ControlContext context, GroupDescriptor group, String catalogPrimary, FailureCode failureCode) {
        boolean areMembersUpgraded =
                group.members().stream().allMatch(node -> OutdatedCatalogGuard.isUpgraded(context, node));
        return new GroupClient(context, group)
                .readInfo(
                        context.scheduler().computeDeadline(READ_TIMEOUT_MILLIS),
                        (primary, info) -> info.getLifecycle() != NamespaceInfo.Lifecycle.SEALED
                                && needsConfirmation(context, info)
                                && !(areMembersUpgraded && OutdatedCatalogGuard.isUpgraded(context, primary)))
                .thenApply(isUnsafe -> {
                    if (isUnsafe) {
                        throw createRefusal(failureCode, group, "the catalog's primary " + catalogPrimary);
                    }
                    return Empty.getDefaultInstance();
                });
    }

    private static long getConfirmedWaitMillis(ControlContext context, GroupDescriptor group, ClusterSurvey survey) {
        return survey.getReplicas(group.groupId()).entrySet().stream()
                .filter(replica -> OutdatedCatalogGuard.isUpgraded(context, replica.getKey()))
                .map(replica -> replica.getValue().getInfo())
                .filter(info -> info.getLifecycle() == NamespaceInfo.Lifecycle.SEALED)
                .mapToLong(NamespaceInfo::getLongestGrantTtlMillis)
                .max()
                .orElseThrow(() -> new ControlException(
                        FailureCode.UNAVAILABLE,
                        "no upgraded member of namespace " + group.namespace()
                                + " has reported how long its locks last"));
    }

    private static boolean needsConfirmation(ControlContext context, NamespaceInfo info) {
        return info.getFeatureLevel() < 3 && info.getSessionCount() > 0 && isOwnNodeUpgraded(context);
    }

    /** Returns false on a node that simulates an earlier release. */
    private static boolean isOwnNodeUpgraded(ControlContext context) {
        return OutdatedCatalogGuard.isUpgraded(context, context.identity().name());
    }

    private static ControlException createRefusal(FailureCode code, GroupDescriptor group, String upgradeTarget) {
        return new ControlException(
                code,
                "namespace " + group.namespace()
                        + " has sessions, and an earlier release would not wait for all their locks; upgrade "
                        + upgradeTarget + ", or end the sessions");
    }
}
