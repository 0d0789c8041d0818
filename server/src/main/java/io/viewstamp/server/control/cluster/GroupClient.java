package io.viewstamp.server.control.cluster;

import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.PrimaryHint;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Calls the primary of one group from this node, following redirects and trying each member in turn. */
public final class GroupClient {
    private final ControlContext context;
    private final long groupId;
    private final List<String> initialMembers;
    private String redirectTarget = "";
    private int failureCount;

    /**
     * Creates a client of the group {@code groupId}.
     *
     * @param initialMembers used while the group has no descriptor
     */
    public GroupClient(ControlContext context, long groupId, List<String> initialMembers) {
        this.context = context;
        this.groupId = groupId;
        this.initialMembers = initialMembers;
    }

    public GroupClient(ControlContext context, GroupDescriptor descriptor) {
        this(context, descriptor.groupId(), descriptor.members());
    }

    /** Runs an idempotent command. */
    public CompletableFuture<CommandResult> write(Command.Builder command, long deadlineNanos) {
        Request.Builder request =
                Request.newBuilder().setWrite(Write.newBuilder().setCommand(command));
        return callWithRetries(deadlineNanos, node -> send(node, request, NodeRpc.UPDATE_TIMEOUT_MILLIS, deadlineNanos))
                .thenApply(Response::getWrite);
    }

    /** Returns the node that answered a quorum-confirmed read. */
    public CompletableFuture<String> confirmPrimary(long deadlineNanos) {
        return readInfo(deadlineNanos, (node, _) -> node);
    }

    public CompletableFuture<NamespaceInfo> readInfo(long deadlineNanos) {
        return readInfo(deadlineNanos, (_, info) -> info);
    }

    /** Applies {@code mapper} to the node that answered, and to its answer. */
    public <T> CompletableFuture<T> readInfo(long deadlineNanos, BiFunction<String, NamespaceInfo, T> mapper) {
        Request.Builder request = Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance());
        return callWithRetries(
                deadlineNanos,
                node -> send(node, request, NodeRpc.QUERY_TIMEOUT_MILLIS, deadlineNanos)
                        .thenApply(response -> mapper.apply(node, response.getGetNamespaceInfo())));
    }

    /** Applies {@code attempt} to one candidate for the primary after another. */
    public <T> CompletableFuture<T> callWithRetries(
            long deadlineNanos, Function<String, CompletableFuture<T>> attempt) {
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
        ClusterDirectory directory = context.directory();
        List<String> members = directory.findDescriptor(groupId) == null
                ? initialMembers
                : context.requireGroup(groupId).members();
        if (directory.findMember(redirectTarget) != null && directory.isReachable(redirectTarget)) {
            return redirectTarget;
        }
        PrimaryHint hint = directory.findPrimaryHint(groupId);
        String expectedPrimary = hint == null ? members.getFirst() : hint.node();
        if (failureCount % 2 == 0 && directory.isReachable(expectedPrimary)) {
            return expectedPrimary;
        }
        List<String> reachable = members.stream().filter(directory::isReachable).toList();
        List<String> candidates = reachable.isEmpty() ? members : reachable;
        return candidates.get(context.scheduler().getRandom().nextInt(candidates.size()));
    }

    private CompletableFuture<Response> send(
            String node, Request.Builder request, long timeoutMillis, long deadlineNanos) {
        Call.Builder call = Call.newBuilder().setGroupRequest(request.setId(1).setGroupId(groupId));
        return context.rpc()
                .call(node, call, Math.min(timeoutMillis, context.scheduler().getRemainingMillis(deadlineNanos)))
                .thenApply(reply -> checkResponse(reply.getGroupResponse()));
    }

    public static Response checkResponse(Response response) {
        if (response.hasFailure()) {
            throw new ControlException(response.getFailure());
        }
        return response;
    }
}
