package io.viewstamp.etcd.call;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall;
import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.budget.BufferBudget.Priority;
import io.viewstamp.etcd.budget.BufferBudget.Reservation;
import io.viewstamp.protocol.Limits;
import io.viewstamp.security.AuditRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gRPC call that accounts for its state, its request and its unsent responses in the {@link BufferBudget}. */
public final class EtcdCall<R> extends ForwardingServerCall.SimpleForwardingServerCall<EncodedRequest, R> {
    /** The objects of a call in gRPC, in Netty and in the embedded client. */
    private static final int CALL_OVERHEAD_BYTES = 4096;

    /** {@link #CALL_OVERHEAD_BYTES} includes this much for headers. */
    private static final int INCLUDED_HEADER_BYTES = 1024;

    /** The array of a header's name or value, and the reference to it. */
    private static final int ARRAY_OVERHEAD_BYTES = 32;

    /** A waiting call holds the name, its own key and its predecessor's. The measured size is nearly 4 names. */
    private static final int NAME_COPY_COUNT = 4;

    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    /** A request exists as a message and as a frame of the embedded client. */
    private static final int REQUEST_COPY_COUNT = 2;

    /** Covers each valid request of a stream, whose refusal would end all its watches or keep one from being cancelled. */
    private static final int MAX_UNCONDITIONAL_REQUEST_BYTES = 2 * Limits.MAX_KEY_BYTES + 256;

    private static final Metadata.Key<String> REQUIRE_LEADER_HEADER =
            Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER);

    private final LoopConnections loopConnections;
    private final Priority priority;
    private final boolean requiresLeader;
    private final Reservation state;
    private final Reservation request;

    /** A unary call's response, or what a stream has sent since its buffer was last empty. */
    private final Reservation responses;

    private int maxUnsentBytes = 16 * 1024;
    private long unsentBytes;
    private boolean isReceiving = true;
    private int requestHolderCount;
    private boolean isRequestReleased;
    private boolean isWrite;
    private @Nullable Consumer<AuditRecord.Outcome> outcomeConsumer;

    /** Throws if the budget has no room for another call. */
    public EtcdCall(
            ServerCall<EncodedRequest, R> call, Metadata headers, LoopConnections loopConnections, Priority priority) {
        super(call);
        this.loopConnections = loopConnections;
        this.priority = priority;
        requiresLeader = isStream() && "true".equals(headers.get(REQUIRE_LEADER_HEADER));
        state = createReservation();
        request = createReservation();
        responses = createReservation();
        state.resizeOrThrow(CALL_OVERHEAD_BYTES
                + Math.max(0, estimateHeaderBytes(headers, call.getAuthority()) - INCLUDED_HEADER_BYTES));
        // gRPC does not reveal the size of its buffer, but with this threshold it reports when the buffer is empty.
        call.setOnReadyThreshold(1);
    }

    private static long estimateHeaderBytes(Metadata headers, @Nullable String authority) {
        long sizeBytes = authority == null ? 0 : authority.length();
        // The public accessors throw for names that HTTP/2 allows.
        for (byte[] nameOrValue : InternalMetadata.serialize(headers)) {
            sizeBytes += ARRAY_OVERHEAD_BYTES + nameOrValue.length;
        }
        return sizeBytes;
    }

    /** Reserves the keys of a wait in a queue until the call ends, or throws. A name above the key limit never waits. */
    public void reserveQueueKeys(int nameBytes) {
        state.resizeOrThrow(state.getSizeBytes() + (long) NAME_COPY_COUNT * Math.min(nameBytes, Limits.MAX_KEY_BYTES));
    }

    /** Returns an empty reservation with this call's priority, which the caller must close. */
    public Reservation createReservation() {
        return loopConnections.budget.createReservation(priority);
    }

    public ClientConnection getConnection() {
        return requireNonNull(getAttributes().get(ClientConnection.ATTRIBUTE));
    }

    public BufferBudget getBudget() {
        return loopConnections.budget;
    }

    private boolean isStream() {
        return !getMethodDescriptor().getType().serverSendsOneMessage();
    }

    public boolean isNodeStopping() {
        return loopConnections.isStopping();
    }

    boolean isLongRunning() {
        return priority != Priority.SHORT_CALL;
    }

    /** Fails if the client has cancelled this call by now, however long its frames are delayed. */
    public CompletableFuture<Boolean> confirmNotCancelled() {
        return getConnection().startRoundTrip().thenApply(_ -> {
            if (isCancelled()) {
                throw Status.CANCELLED.asRuntimeException();
            }
            return true;
        });
    }

    /** Returns true if the client of this connection does not acknowledge PINGs promptly. */
    public boolean isClientStalled() {
        return getConnection().arePingsStalled();
    }

    /** Returns true if the JSON gateway encodes this call's responses. */
    public boolean isJson() {
        return getConnection().isHttp1();
    }

    void markAsWrite() {
        isWrite = true;
    }

    boolean isWrite() {
        return isWrite;
    }

    public boolean requiresLeader() {
        return requiresLeader;
    }

    /** Returns the bytes that stay reserved until the client sends or reads more. A growing response waits for the node. */
    public long getTransferBytes() {
        return unsentBytes + (isReceiving ? state.getSizeBytes() + request.getSizeBytes() : 0);
    }

    /** Throws if the budget has no room for this part of a request. */
    void onRequestBytes(long byteCount) {
        isReceiving = true;
        resizeRequest(request.getSizeBytes() + REQUEST_COPY_COUNT * byteCount);
    }

    /** Replaces the charge for the bytes of a request with that for its objects, or throws. */
    public void reserveParsedRequest(long parsedBytes) {
        resizeRequest(REQUEST_COPY_COUNT * parsedBytes);
    }

    private void resizeRequest(long sizeBytes) {
        if (isStream() && sizeBytes <= REQUEST_COPY_COUNT * MAX_UNCONDITIONAL_REQUEST_BYTES) {
            request.resize(sizeBytes);
        } else {
            request.resizeOrThrow(sizeBytes);
        }
    }

    void onRequestComplete() {
        isReceiving = false;
        if (!getMethodDescriptor().getType().clientSendsOneMessage()) {
            request.resize(0);
        }
    }

    /** Keeps the request reserved until {@code forwarding} completes, which a cancellation does not shorten. */
    void retainRequestUntil(CompletableFuture<?> forwarding) {
        retainRequestDuring(forwarding);
        releaseRequest();
    }

    /** Defers the effect of {@link #releaseRequest} until {@code step} completes. */
    public void retainRequestDuring(CompletableFuture<?> step) {
        requestHolderCount++;
        var _ = step.whenComplete((_, _) -> {
            if (--requestHolderCount == 0 && isRequestReleased) {
                request.close();
            }
        });
    }

    /** Declares that no further step needs the request. */
    public void releaseRequest() {
        isRequestReleased = true;
        if (requestHolderCount == 0) {
            request.close();
        }
    }

    /** Reserves {@code sizeBytes} for the next response, or throws. A unary call may repeat this while its response grows. */
    public void reserveResponse(long sizeBytes) {
        responses.resizeOrThrow(computeReservedBytes(sizeBytes));
    }

    @Override
    public void sendMessage(R response) {
        if (outcomeConsumer != null) {
            reportOutcome(CallAudit.describeResponse(response));
        }
        unsentBytes = computeReservedBytes(((MessageLite) response).getSerializedSize());
        responses.resize(unsentBytes);
        super.sendMessage(response);
    }

    /** {@code consumer} is called once, however this unary call ends. */
    public void setOutcomeConsumer(Consumer<AuditRecord.Outcome> consumer) {
        outcomeConsumer = consumer;
    }

    private void reportOutcome(AuditRecord.Outcome outcome) {
        Consumer<AuditRecord.Outcome> consumer = outcomeConsumer;
        if (consumer != null) {
            outcomeConsumer = null;
            consumer.accept(outcome);
        }
    }

    @Override
    public void close(Status status, Metadata trailers) {
        if (outcomeConsumer != null) {
            reportOutcome(CallAudit.describeFailure(status));
        }
        super.close(status, trailers);
    }

    private long computeReservedBytes(long nextResponseBytes) {
        return unsentBytes + nextResponseBytes + MESSAGE_OVERHEAD_BYTES;
    }

    @Override
    public void setOnReadyThreshold(int byteCount) {
        maxUnsentBytes = byteCount;
    }

    @Override
    public boolean isReady() {
        return unsentBytes < maxUnsentBytes;
    }

    /** Releases the responses if gRPC has written them all. Returns true if that has made the call ready. */
    public boolean releaseSentResponses() {
        if (!isStream() || !super.isReady()) {
            return false;
        }
        boolean wasReady = isReady();
        unsentBytes = 0;
        responses.resize(0);
        return !wasReady;
    }

    /** gRPC has written or discarded everything. */
    public void onStreamClosed() {
        reportOutcome(AuditRecord.Outcome.UNKNOWN);
        state.close();
        responses.close();
        releaseRequest();
    }
}
