package io.viewstamp.etcd.gateway;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget.Priority;
import io.viewstamp.etcd.budget.BufferBudget.Reservation;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.call.RequestMeter;
import io.viewstamp.etcd.call.TimeoutHeader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request as a gRPC call. Its messages are the JSON objects of the body, which are delivered once the body is
 * complete. As in gRPC, the listener's methods never nest, and run in the call's {@link Context}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Adding a listener has no result.
class GatewayCall<R> extends ServerCall<EncodedRequest, R> {
    /** The largest gRPC message in base64, and field names. */
    private static final int MAX_BODY_BYTES = 3 * 1024 * 1024;

    private final ServerMethodDefinition<EncodedRequest, R> method;
    private final Descriptor requestType;
    private final HttpExchange exchange;
    private final Attributes attributes;
    private final @Nullable String authority;
    private final ClientConnection connection;
    private final ServerStreamTracer meter = new RequestMeter();
    private final Context.CancellableContext context;

    /** The JSON text of the messages that the listener has not requested. It accounts for the others itself. */
    private final Reservation retainedBody;

    /** The JSON text of unsent responses. The listener accounts only for their protobuf size. */
    private final Reservation unsentText;

    private Listener<EncodedRequest> listener = new Listener<>() {};
    private ByteString.@Nullable Output partialBody = ByteString.newOutput();
    private @Nullable JsonRequestReader reader;
    private @Nullable ByteBuf response;

    /** Not null between the parts of a large response. Further messages and the close wait in {@link #deferredOutput}. */
    private @Nullable BodyEncoder encoder;

    private final ArrayDeque<Runnable> deferredOutput = new ArrayDeque<>(0);
    private long requestedMessageCount;
    private int unsentChunkCount;
    private boolean isClosed;
    private boolean isCancelled;
    private boolean isEnded;

    GatewayCall(
            ServerMethodDefinition<EncodedRequest, R> method,
            Descriptor requestType,
            HttpExchange exchange,
            Attributes attributes,
            @Nullable String authority,
            long timeoutNanos) {
        this.method = method;
        this.requestType = requestType;
        this.exchange = exchange;
        this.attributes = attributes;
        this.authority = authority;
        connection = Objects.requireNonNull(attributes.get(ClientConnection.ATTRIBUTE));
        context = TimeoutHeader.createContext(
                meter.filterContext(Context.ROOT), timeoutNanos, connection.channel.eventLoop());
        retainedBody = connection.loopConnections.budget.createReservation(Priority.SHORT_CALL);
        unsentText = connection.loopConnections.budget.createReservation(Priority.SHORT_CALL);
    }

    void startCall(Metadata headers) {
        context.run(() -> listener = method.getServerCallHandler().startCall(this, headers));
        if (context.getDeadline() != null) {
            context.addListener(_ -> expireCall(), connection.channel.eventLoop());
        }
    }

    private void expireCall() {
        if (!isClosed && !isEnded) {
            sendResult(Status.DEADLINE_EXCEEDED.withDescription("context deadline exceeded"), new Metadata(), exchange);
            cancelCall();
        }
    }

    void appendBody(ByteBuf content) throws IOException {
        ByteString.Output body = partialBody;
        if (body == null) {
            return;
        }
        int sizeBytes = content.readableBytes();
        if (body.size() + (long) sizeBytes > MAX_BODY_BYTES) {
            rejectBody(EtcdErrors.REQUEST_TOO_LARGE);
        } else {
            content.readBytes(body, sizeBytes);
            meter.inboundWireSize(sizeBytes);
        }
    }

    void finishBody() {
        ByteString.Output body = partialBody;
        if (body == null) {
            return;
        }
        partialBody = null;
        try {
            reader = new JsonRequestReader(body.toByteString().newInput(), requestType);
        } catch (IOException e) {
            rejectBody(e);
            return;
        }
        if (!getMethodDescriptor().getType().clientSendsOneMessage()) {
            retainedBody.resize(body.size());
        }
        deliverRequests();
    }

    private void deliverRequests() {
        boolean isSingleRequest = getMethodDescriptor().getType().clientSendsOneMessage();
        for (JsonRequestReader requests = reader; requests != null && requestedMessageCount > 0; requests = reader) {
            requestedMessageCount--;
            try {
                // As in etcd, an empty body is a request without fields.
                ByteString request = requests.hasNextRequest() ? requests.readRequest() : ByteString.EMPTY;
                if (isSingleRequest && requests.hasNextRequest()) {
                    throw new IOException("the body has several values");
                }
                context.run(() -> listener.onMessage(getMethodDescriptor().parseRequest(request.newInput())));
            } catch (IOException e) {
                rejectBody(e);
            }
            if (reader != null && !requests.hasNextRequest()) {
                discardBody();
                context.run(listener::onHalfClose);
            }
        }
    }

    private void rejectBody(IOException cause) {
        String problem = cause instanceof JsonProcessingException json ? json.getOriginalMessage() : cause.getMessage();
        rejectBody(Status.INVALID_ARGUMENT.withDescription("the JSON request is malformed: " + problem));
    }

    private void rejectBody(Status error) {
        discardBody();
        context.run(() -> listener.onMessage(EncodedRequest.createInvalid(error)));
    }

    private void discardBody() {
        partialBody = null;
        reader = null;
        retainedBody.close();
    }

    @Override
    public void request(int messageCount) {
        requestedMessageCount += messageCount;
        if (reader != null) {
            connection.channel.eventLoop().execute(this::deliverRequests);
        }
    }

    /** The HTTP status depends on the result, so the headers wait for it. */
    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(R message) {
        if (isClosed || isCancelled) {
            return;
        }
        if (encoder != null) {
            deferredOutput.add(() -> sendMessage(message));
            return;
        }
        // Only a range may be refused here: a write has been applied, and a stream has accounted for its events.
        long earlierBytes = unsentText.getSizeBytes();
        boolean isRange = getMethodDescriptor().getFullMethodName().equals(EtcdMethods.RANGE.getFullMethodName());
        encoder = new BodyEncoder(
                JsonResponses.formatResponse((Message) message, isStream()),
                connection.channel.alloc(),
                isRange ? unsentText::resizeOrThrow : sizeBytes -> unsentText.resize(earlierBytes + sizeBytes));
        encodeNextPart();
    }

    private void encodeNextPart() {
        if (encoder == null) {
            return;
        }
        ByteBuf body;
        try {
            body = encoder.encodeNextPart();
        } catch (RuntimeException e) {
            discardOutput();
            EtcdErrors.closeCall(this, e);
            return;
        }
        if (body == null) {
            // Netty reads its sockets before it runs a timer, but not before it runs a further task.
            connection.channel.eventLoop().schedule(this::encodeNextPart, 0, TimeUnit.NANOSECONDS);
            return;
        }
        encoder = null;
        if (isStream()) {
            sendChunk(body);
        } else {
            response = body;
        }
        while (encoder == null && !deferredOutput.isEmpty()) {
            deferredOutput.remove().run();
        }
    }

    private void discardOutput() {
        deferredOutput.clear();
        if (encoder != null) {
            encoder.discardBody();
            encoder = null;
        }
    }

    private boolean isStream() {
        return !getMethodDescriptor().getType().serverSendsOneMessage();
    }

    private void sendChunk(ByteBuf chunk) {
        unsentChunkCount++;
        runAfter(exchange.sendChunk(chunk), () -> {
            unsentChunkCount--;
            if (isReady()) {
                unsentText.resize(0);
                listener.onReady();
            }
        });
    }

    @Override
    public void close(Status status, Metadata trailers) {
        if (isClosed || isCancelled) {
            return;
        }
        if (encoder != null) {
            deferredOutput.add(() -> close(status, trailers));
            return;
        }
        isClosed = true;
        discardBody();
        runAfter(sendResult(status, trailers, exchange), () -> endCall(listener::onComplete));
    }

    ChannelFuture sendResult(Status status, Metadata trailers, HttpExchange target) {
        if (status.isOk()) {
            ByteBuf body = Objects.requireNonNullElse(response, Unpooled.EMPTY_BUFFER);
            response = null;
            return target.isStreaming() ? target.finishStream() : target.sendResponse(HttpResponseStatus.OK, body);
        }
        JsonResponses.Body error = JsonResponses.addCause(
                isStream() ? JsonResponses.formatStreamError(status) : JsonResponses.formatError(status), trailers);
        if (!target.isStreaming()) {
            return target.sendResponse(JsonResponses.toHttpStatus(status), error);
        }
        target.sendChunk(BodyEncoder.encodeBody(error, connection.channel.alloc()));
        return target.finishStream();
    }

    /** The connection has closed, or the deadline has passed. */
    void cancelCall() {
        if (!isEnded) {
            isCancelled = true;
            context.run(() -> endCall(listener::onCancel));
        }
    }

    private void endCall(Runnable lastCallback) {
        isEnded = true;
        discardBody();
        discardOutput();
        unsentText.close();
        if (response != null) {
            response.release();
            response = null;
        }
        context.cancel(null);
        lastCallback.run();
    }

    /** A write can complete at once, inside a method of the listener, so {@code callback} is a task of its own. */
    private void runAfter(ChannelFuture write, Runnable callback) {
        write.addListener(_ -> connection.channel.eventLoop().execute(() -> {
            if (!isEnded) {
                context.run(callback);
            }
        }));
    }

    @Override
    public boolean isReady() {
        return unsentChunkCount == 0 && encoder == null;
    }

    @Override
    public void setOnReadyThreshold(int byteCount) {}

    @Override
    public boolean isCancelled() {
        return isCancelled;
    }

    @Override
    public Attributes getAttributes() {
        return attributes;
    }

    @Override
    public @Nullable String getAuthority() {
        return authority;
    }

    @Override
    public MethodDescriptor<EncodedRequest, R> getMethodDescriptor() {
        return method.getMethodDescriptor();
    }
}
