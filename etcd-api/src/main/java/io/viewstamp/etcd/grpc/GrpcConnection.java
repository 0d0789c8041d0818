package io.viewstamp.etcd.grpc;

import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.ServerMethodDefinition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2PingFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the gRPC calls of one HTTP/2 connection, whose preface the caller has checked. A user event of type {@link
 * Http2PingFrame} sends a PING, and {@link Event#SHUTDOWN} closes the connection after its calls.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing and adding a listener have no result.
public final class GrpcConnection extends ByteToMessageDecoder {
    /** A user event of the channel's pipeline. */
    public enum Event {
        SHUTDOWN
    }

    /** Above the limit of a native request, so that a slightly oversized one gets etcd's error. */
    public static final int MAX_MESSAGE_BYTES = 2 * 1024 * 1024;

    /** A call with more fails. Its connection closes too if it has over a quarter more. */
    public static final int MAX_METADATA_BYTES = 64 * 1024;

    static final int MAX_CALL_COUNT = 16_384;

    /** The inbound flow-control window of the connection and of each stream. */
    static final int WINDOW_BYTES = 1024 * 1024;

    static final int WINDOW_UPDATE_BYTES = WINDOW_BYTES / 4;

    /** A client gets a PING after 20 to 30 s without input, and is disconnected 20 s later. */
    private static final long IDLE_CHECK_INTERVAL_SECONDS = 10;

    private static final int PING_IDLE_CHECK_COUNT = 3;
    private static final int MAX_IDLE_CHECK_COUNT = 5;

    private static final long IDLE_PING_PAYLOAD = 1;
    private static final long SHUTDOWN_PING_PAYLOAD = 2;

    private static final Logger LOG = LoggerFactory.getLogger(GrpcConnection.class);

    final Attributes attributes;

    private final Function<String, ServerMethodDefinition<EncodedRequest, ?>> methodsByName;
    private final ClientConnection client;
    private final @Nullable String connectionRefusal;
    private final Http2FrameReader reader;
    private final FrameListener frameListener = new FrameListener();
    private final Map<Integer, GrpcCall<?>> calls = new HashMap<>();

    private @Nullable OutputScheduler output;
    private @Nullable Future<?> idleCheck;
    private int idleCheckCount;
    private int remainingPrefaceBytes = Http2CodecUtil.connectionPrefaceBuf().readableBytes();
    private int lastStreamId;

    /** The input since the last WINDOW_UPDATE of the connection. */
    private int receivedBytes;

    /** True after a GOAWAY that has named the last stream. */
    private boolean ignoresNewStreams;

    private boolean isShuttingDown;
    private boolean isClosing;

    /** @param connectionRefusal the reason in an immediate GOAWAY, if the node has no capacity for the connection */
    public GrpcConnection(
            Function<String, ServerMethodDefinition<EncodedRequest, ?>> methodsByName,
            Attributes attributes,
            @Nullable String connectionRefusal) {
        this.methodsByName = methodsByName;
        this.attributes = attributes;
        this.connectionRefusal = connectionRefusal;
        client = requireNonNull(attributes.get(ClientConnection.ATTRIBUTE));
        DefaultHttp2HeadersDecoder headersDecoder = new DefaultHttp2HeadersDecoder(false);
        try {
            headersDecoder.maxHeaderListSize(MAX_METADATA_BYTES * 5L / 4, MAX_METADATA_BYTES * 5L / 4);
        } catch (Http2Exception e) {
            throw new IllegalStateException(e);
        }
        reader = new DefaultHttp2FrameReader(headersDecoder);
    }

    EventLoop getLoop() {
        return client.channel.eventLoop();
    }

    OutputScheduler getOutput() {
        return requireNonNull(output);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        output = new OutputScheduler(context, client);
        FrameWriter frames = output.prepareWrite();
        frames.writeSettings(new Http2Settings()
                .initialWindowSize(WINDOW_BYTES)
                .maxConcurrentStreams(MAX_CALL_COUNT)
                .maxHeaderListSize(MAX_METADATA_BYTES));
        frames.writeWindowUpdate(0, WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
        if (connectionRefusal != null) {
            // gRPC clients report this as RESOURCE_EXHAUSTED. The connection stays open, because a reset could overtake
            // it.
            ignoresNewStreams = true;
            frames.writeGoAway(0, Http2Error.ENHANCE_YOUR_CALM, connectionRefusal);
        }
        idleCheck = getLoop()
                .scheduleWithFixedDelay(
                        this::checkIdleTime,
                        IDLE_CHECK_INTERVAL_SECONDS,
                        IDLE_CHECK_INTERVAL_SECONDS,
                        TimeUnit.SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        requireNonNull(idleCheck).cancel(false);
        cancelCalls();
        reader.close();
        getOutput().discardFrames();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        cancelCalls();
        super.channelInactive(context);
    }

    private void cancelCalls() {
        isClosing = true;
        List.copyOf(calls.values()).forEach(GrpcCall::cancelCall);
    }

    private void checkIdleTime() {
        if (++idleCheckCount == PING_IDLE_CHECK_COUNT) {
            getOutput().prepareWrite().writePing(IDLE_PING_PAYLOAD, false);
        } else if (idleCheckCount >= MAX_IDLE_CHECK_COUNT) {
            client.closeChannel();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
        idleCheckCount = 0;
        int skippedBytes = isClosing ? input.readableBytes() : Math.min(remainingPrefaceBytes, input.readableBytes());
        input.skipBytes(skippedBytes);
        remainingPrefaceBytes = Math.max(0, remainingPrefaceBytes - skippedBytes);
        try {
            if (input.isReadable()) {
                reader.readFrame(context, input, frameListener);
            }
        } catch (Http2Exception e) {
            // RFC 9113, section 5.4.1, permits treating the error of a stream as one of the connection.
            getOutput().prepareWrite().writeGoAway(lastStreamId, e.error(), String.valueOf(e.getMessage()));
            cancelCalls();
            getOutput().flushFrames();
            client.closeChannel();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Any caller can cause a reset or a TLS error.
        if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            LOG.error("the gRPC connection from {} failed", context.channel().remoteAddress(), cause);
        }
        client.closeChannel();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        getOutput().resumeCalls();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof Http2PingFrame ping) {
            getOutput().prepareWrite().writePing(ping.content(), false);
        } else if (event == Event.SHUTDOWN) {
            startShutdown();
        } else {
            super.userEventTriggered(context, event);
        }
    }

    /** Calls that the client has started before it reads this GOAWAY are still served; see RFC 9113, section 6.8. */
    private void startShutdown() {
        if (!ignoresNewStreams) {
            isShuttingDown = true;
            FrameWriter frames = getOutput().prepareWrite();
            frames.writeGoAway(Integer.MAX_VALUE, Http2Error.NO_ERROR, "");
            frames.writePing(SHUTDOWN_PING_PAYLOAD, false);
        }
    }

    private void closeIfDrained() {
        if (isShuttingDown && ignoresNewStreams && calls.isEmpty() && !isClosing) {
            isClosing = true;
            // The task follows the scheduled flush.
            getLoop()
                    .execute(() -> client.channel
                            .writeAndFlush(Unpooled.EMPTY_BUFFER)
                            .addListener(ChannelFutureListener.CLOSE));
        }
    }

    void removeCall(GrpcCall<?> call) {
        calls.remove(call.streamId);
        closeIfDrained();
    }

    void addUnrequestedBytes(int byteCount) {
        client.addUnrequestedBytes(byteCount);
    }

    /**
     * Restores the connection's window as soon as input arrives, so that the backlog of one stream delays no keepalive. The
     * streams' windows and the buffer budget bound the input that no call has requested.
     */
    private void refillWindow(int byteCount) {
        receivedBytes += byteCount;
        if (receivedBytes >= WINDOW_UPDATE_BYTES && !isClosing) {
            getOutput().prepareWrite().writeWindowUpdate(0, receivedBytes);
            receivedBytes = 0;
        }
    }

    private <R> GrpcCall<R> startCall(
            int streamId, ServerMethodDefinition<EncodedRequest, R> method, RequestHeaders headers) {
        GrpcCall<R> call = new GrpcCall<>(this, streamId, method.getMethodDescriptor(), headers);
        calls.put(streamId, call);
        call.startCall(method, headers);
        return call;
    }

    /** Returns null if the stream has closed or was ignored. */
    private @Nullable GrpcCall<?> findCall(int streamId) throws Http2Exception {
        if (streamId > lastStreamId && !ignoresNewStreams) {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "stream %d has not been opened", streamId);
        }
        return calls.get(streamId);
    }

    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endsStream)
                throws Http2Exception {
            if (streamId % 2 == 0) {
                throw connectionError(Http2Error.PROTOCOL_ERROR, "a client cannot open stream %d", streamId);
            }
            GrpcCall<?> call = null;
            if (streamId <= lastStreamId || ignoresNewStreams) {
                call = calls.get(streamId);
            } else if (calls.size() >= MAX_CALL_COUNT) {
                lastStreamId = streamId;
                getOutput().prepareWrite().writeReset(streamId, Http2Error.REFUSED_STREAM);
            } else {
                lastStreamId = streamId;
                RequestHeaders request = new RequestHeaders(headers, MAX_METADATA_BYTES);
                call = startCall(streamId, methodsByName.apply(request.methodName), request);
            }
            if (call != null && endsStream) {
                call.receiveInput(Unpooled.EMPTY_BUFFER, 0, true);
            }
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean endsStream)
                throws Http2Exception {
            onHeadersRead(context, streamId, headers, padding, endsStream);
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
                throws Http2Exception {
            int frameBytes = data.readableBytes() + padding;
            refillWindow(frameBytes);
            GrpcCall<?> call = findCall(streamId);
            if (call != null) {
                if (call.getUnrequestedBytes() + frameBytes > WINDOW_BYTES) {
                    throw connectionError(
                            Http2Error.FLOW_CONTROL_ERROR, "stream %d exceeds window_bytes=%d", streamId, WINDOW_BYTES);
                }
                call.receiveInput(data, padding, endsStream);
            }
            return frameBytes;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) throws Http2Exception {
            GrpcCall<?> call = findCall(streamId);
            if (call != null) {
                call.cancelCall();
            }
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int byteCount)
                throws Http2Exception {
            GrpcCall<?> call = findCall(streamId);
            if (streamId == 0) {
                getOutput().increaseWindow(byteCount);
            } else if (call != null) {
                call.responses.increaseWindow(byteCount);
                call.resumeOutput();
            }
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            getOutput().prepareWrite().writeSettingsAck();
            Integer initialWindowBytes = settings.initialWindowSize();
            if (initialWindowBytes != null) {
                getOutput().setInitialStreamWindow(initialWindowBytes);
                calls.values().forEach(GrpcCall::resumeOutput);
            }
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long payload) {
            getOutput().acknowledgePing(payload);
        }

        @Override
        public void onPingAckRead(ChannelHandlerContext context, long payload) {
            if (payload == SHUTDOWN_PING_PAYLOAD && isShuttingDown && !ignoresNewStreams) {
                ignoresNewStreams = true;
                getOutput().prepareWrite().writeGoAway(lastStreamId, Http2Error.NO_ERROR, "");
                closeIfDrained();
            } else {
                client.onPingAcknowledged(payload);
            }
        }

        @Override
        public void onPushPromiseRead(
                ChannelHandlerContext context, int streamId, int promisedStreamId, Http2Headers headers, int padding)
                throws Http2Exception {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "a client cannot send PUSH_PROMISE");
        }
    }
}
