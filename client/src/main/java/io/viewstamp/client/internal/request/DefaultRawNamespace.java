package io.viewstamp.client.internal.request;

import com.google.protobuf.MessageLite;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.Utf8;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.call.NamespaceChannel;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.ObserveLeaderRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Submits protocol messages to a namespace's channel under one timeout. Immutable. */
public final class DefaultRawNamespace implements RawNamespace {
    private final ClientContext context;
    private final NamespaceChannel channel;
    private final long timeoutNanos;
    private final @Nullable Fence fence;

    /** The only group that may execute writes; 0 for any. Session ids repeat in the next group of a namespace. */
    private final long pinnedGroupId;

    public DefaultRawNamespace(ClientContext context, NamespaceChannel channel, long timeoutNanos) {
        this(context, channel, timeoutNanos, null, 0);
    }

    private DefaultRawNamespace(
            ClientContext context,
            NamespaceChannel channel,
            long timeoutNanos,
            @Nullable Fence fence,
            long pinnedGroupId) {
        this.context = context;
        this.channel = channel;
        this.timeoutNanos = timeoutNanos;
        this.fence = fence;
        this.pinnedGroupId = pinnedGroupId;
    }

    public DefaultRawNamespace withTimeoutNanos(long newTimeoutNanos) {
        return new DefaultRawNamespace(context, channel, newTimeoutNanos, fence, pinnedGroupId);
    }

    public DefaultRawNamespace withFence(Fence newFence) {
        return new DefaultRawNamespace(context, channel, timeoutNanos, newFence, pinnedGroupId);
    }

    public DefaultRawNamespace withPinnedGroup(long groupId) {
        return new DefaultRawNamespace(context, channel, timeoutNanos, fence, groupId);
    }

    public boolean hasFence() {
        return fence != null;
    }

    public ClientContext getContext() {
        return context;
    }

    public NamespaceChannel getChannel() {
        return channel;
    }

    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    public long computeDeadlineNanos() {
        return context.getNowNanos() + timeoutNanos;
    }

    @Override
    public CompletableFuture<Response> call(Request request) {
        return call(request, 0);
    }

    @Override
    public CompletableFuture<Response> call(Request request, int pipelineIndex) {
        if (pipelineIndex == 0
                && request.hasRange()
                && request.getReleaseBarrier() == 0
                && request.getReleaseTicket() == 0) {
            return readRange(request.getRange(), response -> response);
        }
        return switch (request.getBodyCase()) {
            case RANGE,
                    READ_TXN,
                    RENEW_SESSIONS,
                    GET_SESSION,
                    GET_LEADER,
                    GET_SHARD_SET,
                    LIST_SHARD_SETS,
                    GET_SETTINGS,
                    LIST_ELECTIONS,
                    GET_NAMESPACE_INFO,
                    LIST_SESSIONS,
                    ACQUIRE_TICKET,
                    RETURN_TICKET ->
                read(selectChannel(pipelineIndex), request.toBuilder(), request, response -> response);
            case REPORT_EXIT -> {
                context.runOnLoop(
                        () -> channel.setKnownGroupId(request.getReportExit().getGroupId()));
                yield read(request.toBuilder(), request, response -> response);
            }
            default -> rejectCall("request body " + request.getBodyCase() + " is not a read");
        };
    }

    @Override
    public CompletableFuture<CommandResult> execute(Command command) {
        return execute(command, 0);
    }

    @Override
    public CompletableFuture<CommandResult> execute(Command command, int pipelineIndex, Request extraFields) {
        if (fence != null && command.hasFence() && !command.getFence().equals(fence)) {
            return rejectCall("the command's fence differs from the view's, which has election=" + fence.getElection()
                    + " and token=" + fence.getToken());
        }
        if (command.hasRegisterClient() || command.hasUnregisterClient()) {
            return rejectCall("command " + command.getBodyCase() + " is reserved for the client");
        }
        return write(selectChannel(pipelineIndex), command, extraFields, Response::getWrite);
    }

    @Override
    public CompletableFuture<Watch> watch(WatchRequest request, StreamListener<WatchResponse> listener) {
        WatchStream stream = new WatchStream(this, request, listener);
        return stream.open(stream, request);
    }

    @Override
    public CompletableFuture<Subscription> observeLeader(String election, StreamListener<LeaderInfo> listener) {
        ObserveLeaderRequest request = ObserveLeaderRequest.newBuilder()
                .setElection(Utf8.requireEncodable(election))
                .build();
        LeaderStream stream = new LeaderStream(this, request, listener);
        return stream.open(stream, request);
    }

    /** Submits {@code request}, whose content is {@code body}. */
    public <T> CompletableFuture<T> read(Request.Builder request, MessageLite body, Function<Response, T> decoder) {
        return read(channel, request, body, decoder);
    }

    /** Only the original channel is certain to know a pinned group. */
    private NamespaceChannel selectChannel(int pipelineIndex) {
        return pipelineIndex == 0 || pinnedGroupId != 0 ? channel : channel.getPipelineChannel(pipelineIndex);
    }

    private <T> CompletableFuture<T> read(
            NamespaceChannel readChannel, Request.Builder request, MessageLite body, Function<Response, T> decoder) {
        ResponseFuture<T> future = new ResponseFuture<>(context, decoder);
        submitCall(Call.createRead(readChannel, request, future), body, future);
        return future;
    }

    public <T> CompletableFuture<T> readRange(RangeRequest range, Function<Response, T> decoder) {
        ResponseFuture<T> future = new ResponseFuture<>(context, decoder);
        submitCall(Call.createRangeRead(channel, range, future), range, future);
        return future;
    }

    public <T> CompletableFuture<T> write(Command command, Function<Response, T> decoder) {
        return write(channel, command, Request.getDefaultInstance(), decoder);
    }

    private <T> CompletableFuture<T> write(
            NamespaceChannel pipelineChannel, Command command, Request extraFields, Function<Response, T> decoder) {
        ResponseFuture<T> future = new ResponseFuture<>(context, decoder);
        Command fenced = addFence(command);
        submitCall(
                Call.createWrite(pipelineChannel, fenced, future)
                        .withExtraFields(extraFields)
                        .pinToGroup(pinnedGroupId),
                fenced,
                future);
        return future;
    }

    /** Executes an administrative {@code command}, which no delayed attempt of an earlier one undoes. Returns its revision. */
    public CompletableFuture<Long> changeSettings(Command command) {
        ResponseFuture<Long> future =
                new ResponseFuture<>(context, response -> response.getWrite().getRevision());
        Command fenced = addFence(command);
        long deadlineNanos = computeDeadlineNanos();
        Failure failure = Failures.checkRequestSize(fenced);
        if (failure == null) {
            context.runOnLoop(() -> context.getSettingsChanges().addChange(this, fenced, deadlineNanos, future));
        } else {
            future.onFailure(failure);
        }
        return future;
    }

    private Command addFence(Command command) {
        return fence == null ? command : command.toBuilder().setFence(fence).build();
    }

    Call createWrite(Command command, Completion completion) {
        return Call.createWrite(channel, command, completion).pinToGroup(pinnedGroupId);
    }

    /** Submits {@code call} with the timeout, unless {@code body} is oversized. */
    public void submitCall(Call call, MessageLite body, Completion completion) {
        Failure failure = Failures.checkRequestSize(body);
        if (failure == null) {
            call.withDeadline(computeDeadlineNanos()).submit();
        } else {
            completion.onFailure(failure);
        }
    }

    private static <T> CompletableFuture<T> rejectCall(String message) {
        return CompletableFuture.failedFuture(ViewstampException.of(FailureCode.INVALID_ARGUMENT, message));
    }
}
