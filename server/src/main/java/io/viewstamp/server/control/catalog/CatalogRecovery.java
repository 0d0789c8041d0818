package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import io.viewstamp.server.control.status.GroupHealth;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces a catalog that cannot recover with an empty one of the next generation. No namespace is lost: the new
 * catalog takes over the groups that gossip knows.
 */
public final class CatalogRecovery {
    /** Later retries are left to the client, so that they end when the operator interrupts the command. */
    private static final long BALLOT_TIMEOUT_MILLIS = 2_000;

    private final ControlContext context;
    private final CatalogProposer proposer;
    private final GroupStarter starter;

    public CatalogRecovery(ControlContext context, CatalogProposer proposer, GroupStarter starter) {
        this.context = context;
        this.proposer = proposer;
        this.starter = starter;
    }

    /**
     * Replaces the catalog if more than f of its members are known to have lost their state, and fails if it needs a
     * decision by the operator.
     */
    public CompletableFuture<GroupDescriptor> recoverIfLost(long deadlineNanos) {
        GroupDescriptor catalog = context.requireCatalog();
        return ClusterStatusQuery.collect(context, List.of(catalog.groupId())).thenCompose(survey -> {
            GroupHealth health = new GroupHealth(context, catalog, survey);
            if (health.isLost()) {
                return recover(catalog.groupId(), deadlineNanos);
            }
            NamespaceStatus status = health.describe();
            if (!status.getRemedy().isEmpty()) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "forced recovery needs the catalog, which waits for " + status.getWaitingFor() + "; remedy: "
                                + status.getRemedy());
            }
            return completedFuture(catalog);
        });
    }

    /** Replaces the catalog {@code catalogId}, unless that has happened already. */
    public CompletableFuture<GroupDescriptor> recover(long catalogId, long deadlineNanos) {
        int generation = GroupIds.getGeneration(catalogId) + 1;
        if (!context.isCatalogChosen(generation - 1)) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + context.identity().name() + " does not know catalog " + catalogId + " yet");
        }
        CompletableFuture<Empty> checked = context.isCatalogChosen(generation)
                ? Futures.completeEmpty()
                : ForcedRecovery.checkNotServing(context, context.requireCatalog());
        return checked.thenCompose(_ -> context.scheduler()
                        .retry(
                                context.scheduler().limitDeadline(deadlineNanos, BALLOT_TIMEOUT_MILLIS),
                                () -> chooseCatalog(generation)))
                .thenCompose(catalog -> Futures.explainFailure(
                                new GroupClient(context, catalog).confirmPrimary(deadlineNanos),
                                FailureCode.OUTCOME_UNKNOWN,
                                "the new catalog is not serving yet")
                        .thenApply(_ -> catalog));
    }

    private CompletableFuture<GroupDescriptor> chooseCatalog(int generation) {
        GroupDescriptor catalog = context.requireCatalog();
        if (context.isCatalogChosen(generation)) {
            return completedFuture(catalog);
        }
        return ClusterStatusQuery.collect(context, List.of(catalog.groupId()))
                .thenCompose(survey -> {
                    ForcedRecovery.checkNoPrimary(catalog, survey);
                    OutdatedNodes.requireNoUnsupportedNode(context, "a forced recovery");
                    int replicaCount = Math.max(
                            starter.getDefaultReplicaCount(),
                            starter.getReplacementSize(catalog, PlacementConstraints.NONE));
                    return proposer.runBallot(
                            generation,
                            context.directory().getClusterId(),
                            survey.requireMajority(context.getNodeNames(), "forced recovery of the catalog"),
                            () -> starter.chooseMembers(
                                    GroupDescriptor.CATALOG_NAMESPACE, replicaCount, 0, PlacementConstraints.NONE));
                })
                .thenApply(_ -> context.requireCatalog());
    }
}
