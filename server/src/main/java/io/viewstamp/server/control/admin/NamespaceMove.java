package io.viewstamp.server.control.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.control.admin.PlacementCommands.ServingGroup;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One request to move a group. With {@code sets_chosen_nodes}, one log entry first replaces the group's chosen nodes, and
 * nothing reverts it. That entry is conditional on the binding's settings version, so it cannot undo a later request.
 */
final class NamespaceMove {
    private final ControlContext context;
    private final PlacementControl placement;
    private final PlacementCommands placementCommands;
    private final AdminRequest request;
    private final RequestBinding binding;
    private final List<String> nodes;
    private final long deadlineNanos;

    NamespaceMove(
            ControlContext context,
            PlacementControl placement,
            PlacementCommands placementCommands,
            AdminRequest request,
            RequestBinding binding,
            long deadlineNanos) {
        this.context = context;
        this.placement = placement;
        this.placementCommands = placementCommands;
        this.request = request;
        this.binding = binding;
        this.nodes = request.getMoveNamespace().getNodesList();
        this.deadlineNanos = deadlineNanos;
    }

    CompletableFuture<AdminResponse> moveGroup(ServingGroup group) {
        boolean setsChosenNodes = request.getMoveNamespace().getSetsChosenNodes();
        if (!setsChosenNodes || !nodes.isEmpty()) {
            placementCommands.checkMove(group, nodes);
        }
        if (!setsChosenNodes) {
            Constraints.checkChosenNodes(group.getConstraints(), nodes);
        }
        return setsChosenNodes && group.featureLevel() >= FeatureLevel.CONFIGURATIONS
                ? setChosenNodes(group)
                : reconfigureGroup(group, false);
    }

    private CompletableFuture<AdminResponse> setChosenNodes(ServingGroup group) {
        boolean hasChosenNodes = group.getConstraints().chosenNodes().equals(nodes);
        if (!nodes.isEmpty() && placement.getTargetVersion(binding.getGroupId()) >= binding.getIntentVersion()) {
            // An earlier attempt has started this move, or a later request has superseded it.
            return reconfigureGroup(group, hasChosenNodes);
        }
        long settingsVersion = binding.getPrimaryState().getSettingsVersion();
        if (group.getPrimaryState().getSettingsVersion() != settingsVersion) {
            return hasChosenNodes ? reconfigureGroup(group, true) : completedFuture(createRebindResponse(group));
        }
        Command.Builder command = Command.newBuilder()
                .setConfigure(NamespaceConfiguration.newBuilder().setChosenNodes(Configurations.toNames(nodes)))
                .setExpectedSettingsVersion(settingsVersion);
        CompletableFuture<AdminResponse> response = Futures.recover(
                new GroupClient(context, group.descriptor())
                        .write(command, deadlineNanos)
                        .thenCompose(_ -> reconfigureGroup(group, true)),
                failure -> failure.getCode() == FailureCode.SETTINGS_CHANGED
                        ? placementCommands
                                .confirmServing(group.descriptor(), deadlineNanos)
                                .thenCompose(this::setChosenNodes)
                        : CompletableFuture.failedFuture(failure));
        return Futures.explainFailure(
                response, FailureCode.OUTCOME_UNKNOWN, "the namespace may have chosen_nodes=" + nodes);
    }

    /** Only a client that still waits continues in a later state: it repeats its request with the new binding. */
    private AdminResponse createRebindResponse(ServingGroup group) {
        if (!request.getReturnsBinding()) {
            throw new ControlException(
                    FailureCode.OUTCOME_UNKNOWN, "another change of the namespace's settings has interrupted the move");
        }
        return AdminResponse.newBuilder()
                .setBinding(placementCommands.createBinding(group))
                .build();
    }

    private CompletableFuture<AdminResponse> reconfigureGroup(ServingGroup group, boolean hasChosenNodes) {
        CompletableFuture<Empty> moved = nodes.isEmpty()
                ? Futures.completeEmpty()
                : placementCommands.move(group.descriptor(), nodes, binding, deadlineNanos);
        return moved.thenApply(done -> AdminResponse.newBuilder()
                .setDone(done)
                .setHasChosenNodes(hasChosenNodes)
                .build());
    }
}
