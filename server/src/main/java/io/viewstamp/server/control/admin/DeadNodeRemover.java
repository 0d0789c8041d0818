package io.viewstamp.server.control.admin;

import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.control.catalog.CatalogHost;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.GossipExchange;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the nodes that have been dead for the removal timeout and are members of no group, so that they stop counting
 * toward majorities. Only the catalog's primary does so, because a rebuilt catalog takes a removal to mean that the node's
 * data is gone.
 */
public final class DeadNodeRemover {
    private static final Logger LOG = LoggerFactory.getLogger(DeadNodeRemover.class);
    private static final long CHECK_INTERVAL_MILLIS = 5_000;

    private final ControlContext context;
    private final PlacementControl placement;
    private final CatalogHost catalogHost;

    public DeadNodeRemover(ControlContext context, PlacementControl placement, CatalogHost catalogHost) {
        this.context = context;
        this.placement = placement;
        this.catalogHost = catalogHost;
    }

    public void start() {
        context.scheduler().schedule(CHECK_INTERVAL_MILLIS, this::checkNodes);
    }

    private void checkNodes() {
        context.scheduler()
                .consume(
                        Futures.runAll(
                                context.directory().getMembers().stream()
                                        .filter(this::isRemovable)
                                        .toList(),
                                member -> Futures.ignoreFailure(removeNode(member.name()))),
                        _ -> start(),
                        _ -> start());
    }

    /** A node below the previous level blocks replacements of namespaces until an operator has decided about it. */
    private boolean isRemovable(Member member) {
        return catalogHost.knowsAllGroups()
                && member.intent() != NodeIntent.REMOVED
                && member.featureLevel() >= FeatureLevel.MIN_SUPPORTED
                && context.directory()
                        .isDeadFor(member.name(), context.identity().removalTimeout())
                && context.getGroupsOf(member.name()).isEmpty();
    }

    private CompletableFuture<Empty> removeNode(String node) {
        return new GroupClient(context, context.requireCatalog())
                .confirmPrimary(context.scheduler().computeDeadline(CHECK_INTERVAL_MILLIS))
                .thenCompose(_ -> GossipExchange.pullFromMajority(
                        context, GossipExchange.createEmptySurvey().setSubjectNode(node), "removing a node"))
                .thenApply(survey -> {
                    survey.requireStopped(node);
                    if (isRemovable(context.requireMember(node))) {
                        LOG.info(
                                "Removing node {}, which has been dead for {}",
                                node,
                                context.identity().removalTimeout());
                        placement.removeDeadNode(node);
                    }
                    return Empty.getDefaultInstance();
                });
    }
}
