package io.viewstamp.client.core.call;

import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One operation on a namespace with all its attempts. It is also its own queue node and loop task. */
public final class Call implements Runnable {
    enum Kind {
        READ,
        REGISTRATION,
        RENEWAL,
        WRITE,
        STREAM
    }

    final NamespaceChannel channel;
    final Kind kind;
    final Completion completion;

    /** Builds each attempt, except for a write and a {@link #range}. */
    final @Nullable Supplier<Request.Builder> requestFactory;

    final @Nullable Command command;

    /** The whole content of a read of keys. */
    @Nullable
    RangeRequest range;

    /** Merged into the request of each attempt of a write. */
    Request extraFields = Request.getDefaultInstance();

    /** The TTL of a renewal's sessions; 0 if it is unknown. */
    long ttlNanos;

    /** Receives the acknowledgement of a renewal that arrives after the call has ended. */
    @Nullable
    Consumer<Response> onLateResult;

    long deadlineNanos = Durations.NEVER;

    /** The only group that may serve this call; 0 for whichever group has the namespace's name. */
    long pinnedGroupId;

    /** True for a stream that leaves a deposed primary at once, where others wait for its failure. */
    boolean isUrgent;

    /** True if the call counts toward the client's limit of pending calls. */
    boolean admitted;

    long startNanos;

    /** When it has last joined its queue. */
    long queuedNanos;

    /** The weight of the latest attempt. */
    int sentWeight;

    /** The attempt that the call waits for; null while the call waits to be sent. */
    @Nullable
    Attempt attempt;

    /** The latest of the attempts without a response, which are linked to each other. */
    @Nullable
    Attempt openAttempts;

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

    public static Call createRangeRead(NamespaceChannel channel, RangeRequest range, Completion completion) {
        Call call = new Call(channel, Kind.READ, null, null, completion);
        call.range = range;
        return call;
    }

    /** Creates a renewal that is sent and repeated until its deadline. {@code onAcknowledged} may also run later. */
    public static Call createRenewal(
            NamespaceChannel channel,
            Supplier<Request.Builder> requestFactory,
            long ttlNanos,
            Consumer<Response> onAcknowledged) {
        Call call = new Call(channel, Kind.RENEWAL, requestFactory, null, Completion.of(onAcknowledged, failure -> {}));
        call.ttlNanos = ttlNanos;
        call.onLateResult = onAcknowledged;
        return call;
    }

    static Call createRegistration(
            NamespaceChannel channel, Supplier<Request.Builder> requestFactory, Completion completion) {
        return new Call(channel, Kind.REGISTRATION, requestFactory, null, completion);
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

    public Call withExtraFields(Request extraFields) {
        this.extraFields = extraFields;
        return this;
    }

    /** Makes the call fail with NAMESPACE_NOT_FOUND once {@code groupId} has ended; 0 pins nothing. */
    public Call pinToGroup(long groupId) {
        this.pinnedGroupId = groupId;
        return this;
    }

    /** Marks a stream that is cheap to reopen, and whose delay leaves shards unserved. */
    public Call markUrgent() {
        this.isUrgent = true;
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

    /** Returns true for a put that every feature level supports, and whose request has no extra fields. */
    boolean isPlainPut() {
        return command != null
                && command.hasPut()
                && !command.hasExpectedSettingsVersion()
                && extraFields.getSerializedSize() == 0;
    }

    /** Returns true if a write that ends now, without a result, may be applied. */
    boolean mayBeApplied() {
        return outcomeUnknown || (kind == Kind.WRITE && openAttempts != null);
    }

    void addOpenAttempt(Attempt added) {
        added.previous = openAttempts;
        openAttempts = added;
    }

    /** Stops waiting for the response to {@code closed}. */
    void closeAttempt(Attempt closed) {
        closed.call = null;
        if (openAttempts == closed) {
            openAttempts = closed.previous;
        }
        for (Attempt open = openAttempts; open != null; open = open.previous) {
            if (open.previous == closed) {
                open.previous = closed.previous;
            }
        }
    }
}
