package io.viewstamp.server.control.admin;

import io.viewstamp.management.Member;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.status.GossipExchange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes on an operator's declaration that no forced recovery has replaced a group of the reachable nodes. */
final class RestartConfirmation {
    private final ControlContext context;

    RestartConfirmation(ControlContext context) {
        this.context = context;
    }

    /** Binds a request to the current processes, so that a delayed attempt confirms no later restart. */
    CompletableFuture<RequestBinding> createBinding() {
        return GossipExchange.pullState(context, GossipExchange.createEmptySurvey())
                .thenApply(_ -> RequestBinding.newBuilder()
                        .setProcessId(digestProcessIds())
                        .build());
    }

    private long digestProcessIds() {
        return context.directory().getMembers().stream()
                .mapToLong(Member::processId)
                .sum();
    }

    /** The nodes first learn what any of them knows, so a group whose replacement is known stays refused. */
    CompletableFuture<List<Reply>> confirmReplicas(RequestBinding binding) {
        return GossipExchange.pushState(context).thenCompose(survey -> {
            if (binding.getProcessId() != digestProcessIds()) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION, "a node has started since this request began; repeat it");
            }
            return Futures.runAll(survey.getReplies().keySet(), this::confirmNode);
        });
    }

    private CompletableFuture<Reply> confirmNode(String node) {
        Member member = context.requireMember(node);
        // A member of an earlier release is confirmed by the upgraded members of its group.
        return member.featureLevel() < FeatureLevel.DISK_IDENTITY
                ? CompletableFuture.completedFuture(Reply.getDefaultInstance())
                : context.rpc()
                        .call(
                                node,
                                Call.newBuilder().setConfirmProcessId(member.processId()),
                                NodeRpc.UPDATE_TIMEOUT_MILLIS);
    }
}
