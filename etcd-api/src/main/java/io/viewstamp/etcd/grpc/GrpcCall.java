package io.viewstamp.etcd.grpc;

import com.google.protobuf.Message;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Error;
import io.viewstamp.etcd.call.ChunkMarshaller;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.call.RequestMeter;
import io.viewstamp.etcd.call.TimeoutHeader;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 stream as a gRPC call. The listener's methods never nest, and run in the call's {@link Context}. */
final class GrpcCall<R> extends ServerCall<EncodedRequest, R> {
    private static final Listener<EncodedRequest> NO_LISTENER = new Listener<>() {};

    final int streamId;
    final ResponseQueue responses;

    private final GrpcConnection connection;
    private final MethodDescriptor<EncodedRequest, R> method;
    private final @Nullable String authority;
    private final boolean isGrpcRequest;
    private final RequestAssembler assembler;
    private final Context.CancellableContext context;

    private Listener<EncodedRequest> listener = NO_LISTENER;

    /** Input beyond the requested messages. It stays subtracted from the stream's window. */
    private @Nullable ByteBuf unrequestedInput;

    private long requestedMessageCount;

    /** Input that has been consumed since the stream's last WINDOW_UPDATE. */
    private int consumedBytes;

    /** The writes that have drained {@link #responses}, and that the socket has not accepted yet. */
    private int pendingWriteCount;

    private boolean isInputEnded;
    private boolean isHalfCloseDelivered;
    private boolean isClosed;
    private boolean isCancelled;
    private boolean isEnded;

    GrpcCall(
            GrpcConnection connection,
            int streamId,
            MethodDescriptor<EncodedRequest, R> method,
            RequestHeaders headers) {
        this.connection = connection;
        this.streamId = streamId;
        this.method = method;
        authority = headers.authority;
        isGrpcRequest = headers.isGrpc();
        responses = new ResponseQueue(streamId);
        RequestMeter meter = new RequestMeter();
        assembler = new RequestAssembler(method, meter, headers.isGzipEncoded, GrpcConnection.MAX_MESSAGE_BYTES);
        context = TimeoutHeader.createContext(
                meter.filterContext(Context.ROOT), headers.timeoutNanos, connection.getLoop());
    }

    void startCall(ServerMethodDefinition<EncodedRequest, R> definition, RequestHeaders headers) {
        if (headers.error != null) {
            close(headers.error, new Metadata());
        } else {
            Metadata metadata = headers.metadata;
            runCallback(() -> listener = definition.getServerCallHandler().startCall(this, metadata));
        }
        if (context.getDeadline() != null) {
            context.addListener(_ -> onDeadlineExceeded(), Runnable::run);
        }
    }

    /** A client whose own timer is later would report a reset as CANCELLED. Trailers cannot follow a part of a message. */
    private void onDeadlineExceeded() {
        if (responses.hasPartialMessage()) {
            resetStream(Http2Error.CANCEL);
        } else if (!isEnded && (!isClosed || responses.hasOutput())) {
            responses.discardOutput();
            setTrailers(Status.DEADLINE_EXCEEDED.withDescription("context deadline exceeded"), new Metadata());
            FrameWriter frames = connection.getOutput().prepareWrite();
            responses.writeFrames(frames, 0);
            if (!isInputEnded) {
                frames.writeReset(streamId, Http2Error.NO_ERROR);
            }
        }
        cancelCall();
    }

    int getUnrequestedBytes() {
        return unrequestedInput == null ? 0 : unrequestedInput.readableBytes();
    }

    /** Handles a DATA frame. */
    void receiveInput(ByteBuf data, int paddingBytes, boolean endsStream) {
        if (isInputEnded) {
            resetStream(Http2Error.STREAM_CLOSED);
            return;
        }
        isInputEnded = endsStream;
        consumeInput(paddingBytes);
        if (unrequestedInput == null) {
            deliverMessages(data);
        }
        if (data.isReadable()) {
            connection.addUnrequestedBytes(data.readableBytes());
            unrequestedInput = unrequestedInput == null ? Unpooled.buffer(data.readableBytes()) : unrequestedInput;
            unrequestedInput.discardSomeReadBytes().writeBytes(data);
        }
        deliverHalfClose();
    }

    /** Reads the requested messages from {@code input}. A closed call skips all of it. */
    private void deliverMessages(ByteBuf input) {
        int initialBytes = input.readableBytes();
        while (!isClosed && requestedMessageCount > 0 && input.isReadable()) {
            EncodedRequest request = assembler.readMessage(input);
            if (request != null && !isClosed) {
                requestedMessageCount--;
                runCallback(() -> listener.onMessage(request));
            }
        }
        if (isClosed) {
            input.skipBytes(input.readableBytes());
        }
        consumeInput(initialBytes - input.readableBytes());
    }

    private void deliverUnrequestedInput() {
        ByteBuf input = unrequestedInput;
        if (input != null) {
            int initialBytes = input.readableBytes();
            deliverMessages(input);
            connection.addUnrequestedBytes(input.readableBytes() - initialBytes);
            // Only the readable bytes are reserved, so the capacity must shrink with them.
            boolean isSparse = input.readableBytes() < input.capacity() / 4;
            unrequestedInput = !input.isReadable() ? null : isSparse ? Unpooled.copiedBuffer(input) : input;
            deliverHalfClose();
        }
    }

    private void deliverHalfClose() {
        if (!isInputEnded || isHalfCloseDelivered || isClosed || unrequestedInput != null) {
            return;
        }
        isHalfCloseDelivered = true;
        if (assembler.hasPartialMessage()) {
            Status error = Status.INTERNAL.withDescription("the stream has ended within a message");
            runCallback(() -> listener.onMessage(EncodedRequest.createInvalid(error)));
        } else {
            runCallback(listener::onHalfClose);
        }
    }

    private void consumeInput(int byteCount) {
        consumedBytes += byteCount;
        if (consumedBytes >= GrpcConnection.WINDOW_UPDATE_BYTES && !isInputEnded && !isClosed) {
            connection.getOutput().prepareWrite().writeWindowUpdate(streamId, consumedBytes);
            consumedBytes = 0;
        }
    }

    @Override
    public void request(int messageCount) {
        requestedMessageCount += messageCount;
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        if (unrequestedInput != null) {
            connection.getLoop().execute(this::deliverUnrequestedInput);
        }
    }

    /** No call has response metadata, and {@link ResponseQueue} writes the constant headers with the first message. */
    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(R message) {
        if (!isClosed) {
            responses.addMessage(ChunkMarshaller.encodeResponse((Message) message));
            resumeOutput();
        }
    }

    @Override
    public void close(Status status, Metadata trailers) {
        if (!isClosed) {
            stopInput();
            setTrailers(status, trailers);
            resumeOutput();
        }
    }

    private void setTrailers(Status status, Metadata trailers) {
        responses.setTrailers(
                responses.hasMessages()
                        ? ResponseHeaders.encodeTrailers(status, trailers)
                        : ResponseHeaders.encodeTrailersOnly(isGrpcRequest, status, trailers));
    }

    private void stopInput() {
        isClosed = true;
        assembler.discardMessage();
        scheduleDelivery();
    }

    void resumeOutput() {
        if (responses.hasOutput()) {
            connection.getOutput().scheduleCall(this);
        }
    }

    /** All output is in {@code frames}. {@link #onResponsesWritten} follows, unless the connection closes. */
    void onResponsesDrained(FrameWriter frames) {
        pendingWriteCount++;
        if (isClosed && !isInputEnded) {
            // Tells the client that it need not finish its request; see RFC 9113, section 8.1.
            frames.writeReset(streamId, Http2Error.NO_ERROR);
        }
    }

    void onResponsesWritten() {
        if (--pendingWriteCount > 0 || responses.hasOutput() || isEnded) {
            return;
        }
        if (isClosed) {
            endCall(listener::onComplete);
        } else {
            runCallback(listener::onReady);
        }
    }

    void resetStream(Http2Error error) {
        if (!isEnded) {
            connection.getOutput().prepareWrite().writeReset(streamId, error);
            cancelCall();
        }
    }

    /** The stream has been reset, or the connection has closed. */
    void cancelCall() {
        if (!isEnded) {
            isCancelled = true;
            stopInput();
            responses.discardOutput();
            connection.getOutput().removeCall(this);
            endCall(listener::onCancel);
        }
    }

    private void endCall(Runnable lastCallback) {
        isEnded = true;
        context.cancel(null);
        runCallback(lastCallback);
        connection.removeCall(this);
    }

    private void runCallback(Runnable callback) {
        try {
            context.run(callback);
        } catch (RuntimeException e) {
            EtcdErrors.closeCall(this, e);
        }
    }

    /** Returns true if the socket has accepted every response. */
    @Override
    public boolean isReady() {
        return !isClosed && pendingWriteCount == 0 && !responses.hasOutput();
    }

    @Override
    public void setOnReadyThreshold(int byteCount) {}

    @Override
    public boolean isCancelled() {
        return isCancelled;
    }

    @Override
    public Attributes getAttributes() {
        return connection.attributes;
    }

    @Override
    public @Nullable String getAuthority() {
        return authority;
    }

    @Override
    public MethodDescriptor<EncodedRequest, R> getMethodDescriptor() {
        return method;
    }
}
