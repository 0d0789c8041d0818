package io.viewstamp.server.control;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Manager;
import io.viewstamp.management.PrimaryHint;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.server.control.ControlProto.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Calls the primary of one group from this node, following redirects and trying each member in turn. */
final class GroupClient {
    private final ControlContext context;
    private final long groupId;
    private final List<String> initialMembers;
    private String redirectTarget = "";
    private int failureCount;

    /** @param initialMembers used while the group has no descriptor */
    GroupClient(ControlContext context, long groupId, List<String> initialMembers) {
        this.context = context;
        this.groupId = groupId;
        this.initialMembers = initialMembers;
    }

    GroupClient(ControlContext context, GroupDescriptor descriptor) {
        this(context, descriptor.groupId(), descriptor.members());
    }

    /** Runs an idempotent command. */
    CompletableFuture<CommandResult> write(Command.Builder command, long deadlineNanos) {
        Request.Builder request =
                Request.newBuilder().setWrite(Write.newBuilder().setCommand(command));
        return callWithRetries(deadlineNanos, node -> send(node, request, NodeRpc.UPDATE_TIMEOUT_MILLIS, deadlineNanos))
                .thenApply(Response::getWrite);
    }

    /** Returns the node that answered a quorum-confirmed read. */
    CompletableFuture<String> confirmPrimary(long deadlineNanos) {
        return readInfo(deadlineNanos, (node, _) -> node);
    }

    CompletableFuture<NamespaceInfo> readInfo(long deadlineNanos) {
        return readInfo(deadlineNanos, (_, info) -> info);
    }

    private <T> CompletableFuture<T> readInfo(long deadlineNanos, BiFunction<String, NamespaceInfo, T> mapper) {
        Request.Builder request = Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance());
        return callWithRetries(
                deadlineNanos,
                node -> send(node, request, NodeRpc.QUERY_TIMEOUT_MILLIS, deadlineNanos)
                        .thenApply(response -> mapper.apply(node, response.getGetNamespaceInfo())));
    }

    /** Applies {@code attempt} to one candidate for the primary after another. */
    <T> CompletableFuture<T> callWithRetries(long deadlineNanos, Function<String, CompletableFuture<T>> attempt) {
        return context.scheduler().retry(deadlineNanos, () -> {
            String node = chooseTarget();
            redirectTarget = "";
            return Futures.recover(attempt.apply(node), failure -> {
                failureCount++;
                String suggestedNode = failure.getFailure().getRoute().getPrimary();
                // Members with stale views can redirect to each other, so every third attempt ignores redirects.
                if (!suggestedNode.equals(node) && failureCount % 3 != 0) {
                    redirectTarget = suggestedNode;
                }
                return CompletableFuture.failedFuture(failure);
            });
        });
    }

    private String chooseTarget() {
        Manager manager = context.manager();
        List<String> members = manager.findDescriptor(groupId) == null
                ? initialMembers
                : context.requireGroup(groupId).members();
        if (manager.findMember(redirectTarget) != null && manager.isReachable(redirectTarget)) {
            return redirectTarget;
        }
        PrimaryHint hint = manager.findPrimaryHint(groupId);
        String expectedPrimary = hint == null ? members.getFirst() : hint.node();
        if (failureCount % 2 == 0 && manager.isReachable(expectedPrimary)) {
            return expectedPrimary;
        }
        List<String> reachable = members.stream().filter(manager::isReachable).toList();
        List<String> candidates = reachable.isEmpty() ? members : reachable;
        return candidates.get(context.dataPlane().getRandom().nextInt(candidates.size()));
    }

    private CompletableFuture<Response> send(
            String node, Request.Builder request, long timeoutMillis, long deadlineNanos) {
        Call.Builder call = Call.newBuilder().setGroupRequest(request.setId(1).setGroupId(groupId));
        return context.rpc()
                .call(node, call, Math.min(timeoutMillis, context.scheduler().getRemainingMillis(deadlineNanos)))
                .thenApply(reply -> checkResponse(reply.getGroupResponse()));
    }

    static Response checkResponse(Response response) {
        if (response.hasFailure()) {
            throw new ControlException(response.getFailure());
        }
        return response;
    }
}
