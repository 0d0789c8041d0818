package io.viewstamp.server.control.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.PrimaryState;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.server.control.admin.PlacementCommands.ServingGroup;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.TransferPrimary;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One request to make a member the primary. It acts only in the {@link PrimaryState} to which it is bound, and succeeds
 * only once the group has left that state. So no attempt of an earlier request can undo it.
 */
final class PrimaryTransfer {
    private final ControlContext context;
    private final PlacementCommands placementCommands;
    private final GroupDescriptor group;
    private final String node;
    private final long deadlineNanos;

    PrimaryTransfer(
            ControlContext context,
            PlacementCommands placementCommands,
            GroupDescriptor group,
            String node,
            long deadlineNanos) {
        this.context = context;
        this.placementCommands = placementCommands;
        this.group = group;
        this.node = node;
        this.deadlineNanos = deadlineNanos;
    }

    /** Returns nothing on success, or a new binding if the group has left {@code boundState} with another primary. */
    CompletableFuture<Optional<RequestBinding>> transferFrom(PrimaryState boundState) {
        context.requireMember(node);
        checkGroupMember();
        placementCommands.checkReachable(node);
        return Futures.explainFailure(
                context.scheduler()
                        .retry(
                                deadlineNanos,
                                () -> placementCommands
                                        .confirmServing(group, deadlineNanos)
                                        .thenCompose(serving -> runStep(serving, boundState))),
                FailureCode.OUTCOME_UNKNOWN,
                "the transfer has not finished");
    }

    /** Fails with UNAVAILABLE after a step whose result the next one must check. */
    private CompletableFuture<Optional<RequestBinding>> runStep(ServingGroup serving, PrimaryState boundState) {
        boolean isStateUnchanged = serving.getPrimaryState().equals(boundState);
        if (serving.primary().equals(node)) {
            return isStateUnchanged && serving.featureLevel() >= FeatureLevel.SETTINGS_VERSIONS
                    ? requestNextStep(raiseSettingsVersion(serving.replica().getInfo()), node + " is already primary")
                    : completedFuture(Optional.empty());
        }
        checkGroupMember();
        Constraints.checkPrimary(serving.getConstraints(), context.requireMember(node));
        if (!isStateUnchanged) {
            return completedFuture(Optional.of(placementCommands.createBinding(serving)));
        }
        Call.Builder call = Call.newBuilder()
                .setTransferPrimary(TransferPrimary.newBuilder()
                        .setGroupId(group.groupId())
                        .setNode(node)
                        .setExpectedState(boundState));
        return requestNextStep(
                context.rpc().call(serving.primary(), call, NodeRpc.QUERY_TIMEOUT_MILLIS),
                serving.primary() + " is primary, and waits for " + node + " to catch up");
    }

    /** Sets the unchanged quota, which costs one log entry instead of a view change. */
    private CompletableFuture<?> raiseSettingsVersion(NamespaceInfo info) {
        Command.Builder command = Command.newBuilder()
                .setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(info.getQuotaBytes()))
                .setExpectedSettingsVersion(info.getSettingsVersion());
        return Futures.recover(
                new GroupClient(context, group).write(command, deadlineNanos),
                failure -> failure.getCode() == FailureCode.SETTINGS_CHANGED
                        ? completedFuture(CommandResult.getDefaultInstance())
                        : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<Optional<RequestBinding>> requestNextStep(
            CompletableFuture<?> step, String status) {
        return step.thenApply(_ -> {
            throw new ControlException(FailureCode.UNAVAILABLE, status);
        });
    }

    private void checkGroupMember() {
        GroupDescriptor latest = context.requireGroup(group.groupId());
        if (!latest.members().contains(node)) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "node " + node + " is not among the members " + latest.members() + " of namespace "
                            + Descriptors.getDisplayName(latest));
        }
    }
}
