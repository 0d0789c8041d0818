package io.viewstamp.client.internal;

import com.google.protobuf.MessageLite;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Subscription;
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
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.ObserveLeaderRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Submits protocol messages to a namespace's channel under one timeout. Immutable. */
final class DefaultRawNamespace implements RawNamespace {
    private final ClientContext context;
    private final NamespaceChannel channel;
    private final long timeoutNanos;

    DefaultRawNamespace(ClientContext context, NamespaceChannel channel, long timeoutNanos) {
        this.context = context;
        this.channel = channel;
        this.timeoutNanos = timeoutNanos;
    }

    ClientContext getContext() {
        return context;
    }

    NamespaceChannel getChannel() {
        return channel;
    }

    long getTimeoutNanos() {
        return timeoutNanos;
    }

    long computeDeadlineNanos() {
        return context.getNowNanos() + timeoutNanos;
    }

    @Override
    public CompletableFuture<Response> call(Request request) {
        return switch (request.getBodyCase()) {
            case RANGE,
                    READ_TXN,
                    RENEW_SESSIONS,
                    GET_SESSION,
                    GET_LEADER,
                    GET_SHARD_SET,
                    LIST_SHARD_SETS,
                    LIST_ELECTIONS,
                    GET_NAMESPACE_INFO,
                    LIST_SESSIONS -> read(request.toBuilder(), request, response -> response);
            default -> rejectCall("request body " + request.getBodyCase() + " is not a read");
        };
    }

    @Override
    public CompletableFuture<CommandResult> execute(Command command) {
        return command.hasRegisterClient() || command.hasUnregisterClient()
                ? rejectCall("command " + command.getBodyCase() + " is reserved for the client")
                : write(command, 0, Response::getWrite);
    }

    @Override
    public CompletableFuture<Watch> watch(WatchRequest request, StreamListener<WatchResponse> listener) {
        WatchStream stream = new WatchStream(this, request, listener);
        return stream.open(stream, request);
    }

    @Override
    public CompletableFuture<Subscription> observeLeader(String election, StreamListener<LeaderInfo> listener) {
        ObserveLeaderRequest request =
                ObserveLeaderRequest.newBuilder().setElection(election).build();
        LeaderStream stream = new LeaderStream(this, request, listener);
        return stream.open(stream, request);
    }

    /** Submits {@code request}, whose content is {@code body}. */
    <T> CompletableFuture<T> read(Request.Builder request, MessageLite body, Function<Response, T> decoder) {
        ResponseFuture<T> future = new ResponseFuture<>(context, decoder);
        submitCall(Call.createRead(channel, request, future), body, future);
        return future;
    }

    <T> CompletableFuture<T> write(Command command, long pinnedGroupId, Function<Response, T> decoder) {
        ResponseFuture<T> future = new ResponseFuture<>(context, decoder);
        submitCall(Call.createWrite(channel, command, future).pinToGroup(pinnedGroupId), command, future);
        return future;
    }

    /** Submits {@code call} with the timeout, unless {@code body} is oversized. */
    void submitCall(Call call, MessageLite body, Completion completion) {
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
