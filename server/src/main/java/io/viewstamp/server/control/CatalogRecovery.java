package io.viewstamp.server.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.FailureCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces a catalog that cannot recover with an empty one of the next generation. No namespace is lost: the new
 * catalog takes over the groups that gossip knows.
 */
final class CatalogRecovery {
    private final ControlContext context;
    private final CatalogProposer proposer;
    private final GroupStarter starter;

    CatalogRecovery(ControlContext context, CatalogProposer proposer, GroupStarter starter) {
        this.context = context;
        this.proposer = proposer;
        this.starter = starter;
    }

    /** Replaces the catalog only if more than f of its members are known to have lost their state. */
    CompletableFuture<GroupDescriptor> recoverIfLost(long deadlineNanos) {
        GroupDescriptor catalog = context.requireCatalog();
        return ClusterSurvey.collect(context, List.of(catalog.groupId()))
                .thenCompose(survey -> new GroupHealth(context, catalog, survey).isLost()
                        ? recover(deadlineNanos)
                        : completedFuture(catalog));
    }

    CompletableFuture<GroupDescriptor> recover(long deadlineNanos) {
        GroupDescriptor oldCatalog = context.requireCatalog();
        int generation = GroupIds.getGeneration(oldCatalog.groupId()) + 1;
        return ForcedRecovery.checkNotServing(context, oldCatalog)
                .thenCompose(_ -> context.scheduler().retry(deadlineNanos, () -> chooseCatalog(generation)))
                .thenCompose(catalog -> Futures.explainFailure(
                                new GroupClient(context, catalog).confirmPrimary(deadlineNanos),
                                FailureCode.OUTCOME_UNKNOWN,
                                "the new catalog is not serving yet")
                        .thenApply(_ -> catalog));
    }

    private CompletableFuture<GroupDescriptor> chooseCatalog(int generation) {
        if (context.isCatalogChosen(generation)) {
            return completedFuture(context.requireCatalog());
        }
        return ClusterSurvey.collect(context, List.of(context.requireCatalog().groupId()))
                .thenCompose(survey -> proposer.runBallot(
                        generation,
                        context.manager().getClusterId(),
                        survey.requireMajority(context.getNodeNames(), "forced recovery of the catalog"),
                        () -> starter.chooseMembers(
                                GroupDescriptor.CATALOG_NAMESPACE, starter.getDefaultReplicaCount())))
                .thenApply(_ -> context.requireCatalog());
    }
}
