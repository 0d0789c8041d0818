package io.viewstamp.server.control.admin;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.Futures;
import java.util.concurrent.CompletableFuture;

/** During a rolling upgrade, makes an upgraded member the primary of the catalog, which then runs a forced recovery. */
final class CatalogHandover {
    private CatalogHandover() {}

    static CompletableFuture<?> ensureUpgradedPrimary(
            ControlContext context, PlacementCommands placementCommands, AdminRequest request, long deadlineNanos) {
        GroupDescriptor catalog = context.requireCatalog();
        if (catalog.members().stream().allMatch(node -> OutdatedNodes.supportsCompleteRecovery(context, node))) {
            return Futures.completeEmpty();
        }
        OutdatedNodes.requireReplacementSupport(context, request);
        return placementCommands.confirmServing(catalog, deadlineNanos).thenCompose(serving -> {
            if (OutdatedNodes.supportsCompleteRecovery(context, serving.primary())) {
                return Futures.completeEmpty();
            }
            String target = serving.descriptor().members().stream()
                    .filter(node -> OutdatedNodes.supportsCompleteRecovery(context, node)
                            && context.directory().isReachable(node))
                    .findFirst()
                    .orElseThrow(() -> new ControlException(
                            FailureCode.FAILED_PRECONDITION,
                            "a forced recovery by an earlier release would drop settings; restart one of the catalog's"
                                    + " members " + serving.descriptor().members() + " with this release"));
            return Futures.explainFailure(
                            new PrimaryTransfer(context, placementCommands, serving.descriptor(), target, deadlineNanos)
                                    .transferFrom(serving.getPrimaryState()),
                            FailureCode.UNAVAILABLE,
                            "node " + target + " has not become the catalog's primary")
                    .thenCompose(_ -> Futures.completeEmpty());
        });
    }
}
