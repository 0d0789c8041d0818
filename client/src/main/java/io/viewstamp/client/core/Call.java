package io.viewstamp.client.core;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One operation on a namespace with all its attempts. It is also its own queue node, loop task and receiver. */
public final class Call implements Runnable, RequestTable.Receiver {
    enum Kind {
        READ,
        RENEWAL,
        WRITE,
        STREAM
    }

    final NamespaceChannel channel;
    final Kind kind;
    final Completion completion;

    /** Builds each attempt, except for a write. */
    final @Nullable Supplier<Request.Builder> requestFactory;

    final @Nullable Command command;
    long deadlineNanos = Durations.NEVER;

    /** The only group that may serve this call; 0 for whichever group has the namespace's name. */
    long pinnedGroupId;

    /** True if the call counts toward the client's limit of pending calls. */
    boolean admitted;

    /** When the call entered its queue, and the queue's count of successes at that time. */
    long queuedNanos;

    long successCountWhenQueued;

    /** The id of the attempt in flight, or 0. */
    long requestId;
    /** The start of the latest attempt. */
    long sentNanos;

    /** The exactly-once number of a write; 0 before its first attempt under the current client id. */
    long requestNumber;

    /** True once an attempt of a write has ended without a definite answer. */
    boolean outcomeUnknown;

    @Nullable
    CallQueue queue;

    @Nullable
    Call previous;

    @Nullable
    Call next;

    private Call(
            NamespaceChannel channel,
            Kind kind,
            @Nullable Supplier<Request.Builder> requestFactory,
            @Nullable Command command,
            Completion completion) {
        this.channel = channel;
        this.kind = kind;
        this.requestFactory = requestFactory;
        this.command = command;
        this.completion = completion;
    }

    /** Creates a call that may be repeated freely. Renewals overtake other calls. Takes ownership of {@code request}. */
    public static Call createRead(NamespaceChannel channel, Request.Builder request, Completion completion) {
        return new Call(
                channel, request.hasRenewSessions() ? Kind.RENEWAL : Kind.READ, () -> request, null, completion);
    }

    static Call createRead(NamespaceChannel channel, Supplier<Request.Builder> requestFactory, Completion completion) {
        return new Call(channel, Kind.READ, requestFactory, null, completion);
    }

    public static Call createWrite(NamespaceChannel channel, Command command, Completion completion) {
        return new Call(channel, Kind.WRITE, null, command, completion);
    }

    /** Creates a stream that is reopened after each failover. Its deadline applies until the first message. */
    public static Call createStream(
            NamespaceChannel channel, Supplier<Request.Builder> requestFactory, Completion completion) {
        return new Call(channel, Kind.STREAM, requestFactory, null, completion);
    }

    public Call withDeadline(long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
        return this;
    }

    /** Makes the call fail with NAMESPACE_NOT_FOUND once {@code groupId} has ended; 0 pins nothing. */
    public Call pinToGroup(long groupId) {
        this.pinnedGroupId = groupId;
        return this;
    }

    /** Starts the call on the loop, unless too many are pending. Callable from any thread. */
    public void submit() {
        channel.submitCall(this);
    }

    /** Starts the call regardless of the limit of pending calls. */
    public void start() {
        channel.startCall(this);
    }

    /** Ends a stream without a further completion. */
    public void cancelStream() {
        channel.cancelStream(this);
    }

    /** Asks an established watch for a progress response; does nothing in any other state. */
    public void requestProgress() {
        channel.requestProgress(this);
    }

    @Override
    public void run() {
        start();
    }

    @Override
    public void onResponse(Response response, long nowNanos) {
        channel.onResponse(this, response, nowNanos);
    }
}
