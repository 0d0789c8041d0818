package io.viewstamp.etcd.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.ResourceBudget;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A client that writes raw frames. */
@SuppressWarnings("ByteBufferBackingArray") // Each payload wraps a whole array.
class GrpcConnectionTest {
    private static final long BANDWIDTH_PING_PAYLOAD = 0x02041010090E0707L;

    private record Frame(byte type, int flags, int streamId, ByteBuffer payload, Http2Headers headers) {}

    private final ResourceBudget budget = new ResourceBudget("buffer_bytes", "n1", 100_000_000);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
    private final List<ServerCall<EncodedRequest, Etcd.RangeResponse>> calls = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private Context lastContext;
    private int maxReadBytes = Integer.MAX_VALUE;

    @BeforeEach
    void openConnection() throws Http2Exception {
        channel.freezeTime();
        ClientConnection client = new ClientConnection(
                channel, new LoopConnections(channel.eventLoop(), null, new BufferBudget(budget), 1), null);
        var method = ServerMethodDefinition.create(
                EncodedRequest.deferParsing(EtcdMethods.RANGE, GrpcConnection.MAX_MESSAGE_BYTES),
                (call, _) -> startCall(call));
        Attributes attributes =
                Attributes.newBuilder().set(ClientConnection.ATTRIBUTE, client).build();
        channel.pipeline().addLast(client, new GrpcConnection(_ -> method, attributes, null));
        channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());
        sendFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
        readFrames();
    }

    @AfterEach
    void closeConnection() {
        channel.finishAndReleaseAll();
        assertThat(budget.getUsed()).isZero();
        assertThat(events).filteredOn(List.of("cancel", "complete")::contains).hasSameSizeAs(calls);
    }

    private ServerCall.Listener<EncodedRequest> startCall(ServerCall<EncodedRequest, Etcd.RangeResponse> call) {
        calls.add(call);
        lastContext = Context.current();
        call.request(1);
        return new ServerCall.Listener<>() {
            @Override
            public void onMessage(EncodedRequest request) {
                events.add("message");
            }

            @Override
            public void onHalfClose() {
                events.add("half-close");
            }

            @Override
            public void onCancel() {
                events.add("cancel");
            }

            @Override
            public void onComplete() {
                events.add("complete");
            }
        };
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void responsesArriveWholeAndWithinChangingWindows(int seed) throws Http2Exception {
        Random random = new Random(seed);
        maxReadBytes = 1 + random.nextInt(40);
        Map<Integer, byte[]> expectedData = new HashMap<>();
        Map<Integer, ByteArrayOutputStream> receivedData = new HashMap<>();
        Map<Integer, Integer> windows = new HashMap<>(Map.of(0, Http2CodecUtil.DEFAULT_WINDOW_SIZE));
        int initialWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
        for (int streamId = 1; streamId < 10; streamId += 2) {
            openStream(streamId, createHeaders());
            sendFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, addPrefix(new byte[0]));
            windows.put(streamId, initialWindow);
            receivedData.put(streamId, new ByteArrayOutputStream());
        }
        for (int index = 0; index < calls.size(); index++) {
            byte[] value = new byte[random.nextInt(200_000)];
            random.nextBytes(value);
            expectedData.put(2 * index + 1, addPrefix(answerCall(index, value).toByteArray()));
        }

        for (int step = 0; step < 10_000 && !expectedData.isEmpty(); step++) {
            for (Frame frame : readFrames()) {
                if (frame.type == Http2FrameTypes.DATA) {
                    receivedData.get(frame.streamId).writeBytes(frame.payload.array());
                    assertThat(frame.payload.limit()).isLessThanOrEqualTo(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
                    assertThat(windows.merge(0, -frame.payload.limit(), Integer::sum))
                            .isNotNegative();
                    assertThat(windows.merge(frame.streamId, -frame.payload.limit(), Integer::sum))
                            .isNotNegative();
                } else if (frame.headers != null && (frame.flags & Http2Flags.END_STREAM) != 0) {
                    assertThat(frame.headers.get("grpc-status")).hasToString("0");
                    assertThat(receivedData.get(frame.streamId).toByteArray())
                            .isEqualTo(expectedData.remove(frame.streamId));
                }
            }
            int byteCount = 1 + random.nextInt(50_000);
            if (random.nextInt(10) == 0) {
                int change = byteCount - initialWindow;
                initialWindow = byteCount;
                windows.replaceAll((streamId, window) -> streamId == 0 ? window : window + change);
                byte[] setting = ByteBuffer.allocate(6)
                        .putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                        .putInt(byteCount)
                        .array();
                sendFrame(Http2FrameTypes.SETTINGS, 0, 0, setting);
            } else {
                int streamId = random.nextBoolean() ? 0 : 2 * random.nextInt(calls.size()) + 1;
                windows.merge(streamId, byteCount, Integer::sum);
                sendFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, encodeInt(byteCount));
            }
        }
        assertThat(expectedData).isEmpty();
        assertThat(events).filteredOn("complete"::equals).hasSameSizeAs(calls);
    }

    @Test
    void unrequestedMessagesAreReservedAndKeepTheirStreamWindow() throws Http2Exception {
        int messageCount = 40;
        openStream(1, createHeaders());
        for (int index = 0; index < messageCount; index++) {
            sendFrame(Http2FrameTypes.DATA, 0, 1, addPrefix(new byte[10_000]));
        }
        assertThat(events).containsExactly("message");
        assertThat(budget.getUsed()).isGreaterThan((messageCount - 1) * 10_000L);
        assertThat(readWindowUpdateStreamIds()).containsExactly(0);

        calls.getFirst().request(messageCount - 3);
        assertThat(readWindowUpdateStreamIds()).containsExactly(1);
        sendFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, addPrefix(new byte[10_000]));
        assertThat(events).hasSize(messageCount - 2);
        assertThat(budget.getUsed()).isEqualTo(3 * 10_005);

        calls.getFirst().request(3);
        channel.runPendingTasks();
        assertThat(events).hasSize(messageCount + 2).endsWith("message", "half-close");
    }

    @Test
    void inputBeyondTheWindowClosesTheConnection() throws Http2Exception {
        openStream(1, createHeaders());
        for (int index = 0; index < 2 * GrpcConnection.WINDOW_BYTES / 10_000 && channel.isOpen(); index++) {
            sendFrame(Http2FrameTypes.DATA, 0, 1, addPrefix(new byte[10_000]));
        }

        assertThat(readFrames().getLast().payload.getInt(Integer.BYTES))
                .isEqualTo(Http2Error.FLOW_CONTROL_ERROR.code());
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void streamsWithFullWindowsLeaveTheConnectionWindowToOtherCalls() throws Http2Exception {
        int connectionWindowBytes = GrpcConnection.WINDOW_BYTES;
        for (int streamId = 1; streamId < 10; streamId += 2) {
            connectionWindowBytes -= fillStreamWindow(streamId);
            for (Frame frame : readFrames()) {
                assertThat(frame.streamId).isZero();
                connectionWindowBytes += frame.payload.getInt();
            }
            assertThat(connectionWindowBytes).isGreaterThan(GrpcConnection.WINDOW_BYTES / 2);
        }
        assertThat(events).containsOnly("message").hasSize(5);
    }

    @Test
    void unrequestedInputBeyondTheBudgetClosesTheConnection() throws Http2Exception {
        long sentBytes = 0;
        for (int streamId = 1; sentBytes < 2 * budget.getLimit() && channel.isOpen(); streamId += 2) {
            assertThat(budget.getUsed()).isLessThan(budget.getLimit());
            sentBytes += fillStreamWindow(streamId);
        }

        assertThat(sentBytes).isBetween(budget.getLimit() / 2, budget.getLimit());
    }

    @Test
    void resetCancelsTheCallAndDiscardsItsResponse() throws Http2Exception {
        openStream(1, createHeaders());
        answerCall(0, new byte[100_000]);
        readFrames();

        sendFrame(Http2FrameTypes.RST_STREAM, 0, 1, encodeInt((int) Http2Error.CANCEL.code()));
        sendFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, encodeInt(100_000));
        sendFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 1, encodeInt(100_000));

        assertThat(readFrames()).isEmpty();
        assertThat(calls.getFirst().isCancelled()).isTrue();
        assertThat(lastContext.isCancelled()).isTrue();
    }

    @Test
    void deadlineEndsTheCallWithItsStatus() throws Http2Exception {
        openStream(1, createHeaders().set("grpc-timeout", "1H"));
        assertThat(lastContext.getDeadline().timeRemaining(TimeUnit.MINUTES)).isBetween(55L, 60L);

        openStream(3, createHeaders().set("grpc-timeout", "0n"));

        List<Frame> frames = readFrames();
        assertThat(frames).map(Frame::type, Frame::streamId).hasToString("[(1, 3), (3, 3)]");
        assertThat(frames.getFirst().headers.get("grpc-status")).hasToString("4");
        assertThat(frames.getLast().payload.getInt()).isZero();
        assertThat(calls).map(ServerCall::isCancelled).containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource({
        "grpc-timeout, 5, 200, 13",
        "grpc-timeout, -5S, 200, 13",
        "grpc-timeout, 123456789S, 200, 13",
        "grpc-encoding, snappy, 200, 12",
        "content-type, application/json, 415, 13",
        ":method, GET, 415, 13"
    })
    void invalidHeaderFailsOnlyItsCall(String name, String value, String httpStatus, String grpcStatus)
            throws Http2Exception {
        openStream(1, createHeaders().set(name, value));

        Http2Headers response = readFrames().getFirst().headers;
        assertThat(response.status()).hasToString(httpStatus);
        assertThat(response.get("grpc-status")).hasToString(grpcStatus);
        assertThat(calls).isEmpty();
        assertThat(channel.isOpen()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"126, 126", "127, 127", "255, 255", "2999, 2999", "70000, 3000"})
    void descriptionIsSentUpToItsLimit(int length, int expectedLength) throws Http2Exception {
        openStream(1, createHeaders());
        calls.getFirst().close(Status.NOT_FOUND.withDescription("x".repeat(length)), new Metadata());

        assertThat(readFrames().getFirst().headers.get("grpc-message")).hasToString("x".repeat(expectedLength));
    }

    @Test
    void onlyABandwidthPingIsAcknowledgedWithTheNextResponse() throws Http2Exception {
        sendFrame(Http2FrameTypes.PING, 0, 0, encodeLong(7));
        assertThat(readFrames()).map(frame -> frame.payload.getLong()).containsExactly(7L);

        sendFrame(Http2FrameTypes.PING, 0, 0, encodeLong(BANDWIDTH_PING_PAYLOAD));
        openStream(1, createHeaders());
        assertThat(readFrames()).isEmpty();
        answerCall(0, new byte[0]);
        assertThat(readFrames().getLast().payload.getLong()).isEqualTo(BANDWIDTH_PING_PAYLOAD);
    }

    @Test
    void silentClientGetsAPingAndIsThenDisconnected() throws Http2Exception {
        advanceSeconds(30);
        assertThat(readFrames()).map(Frame::type).containsExactly(Http2FrameTypes.PING);
        advanceSeconds(19);
        assertThat(channel.isOpen()).isTrue();
        advanceSeconds(1);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void shutdownServesTheCallsThatPrecedeItsPing() throws Http2Exception {
        channel.pipeline().fireUserEventTriggered(GrpcConnection.Event.SHUTDOWN);
        Frame ping = readFrames().getLast();
        openStream(1, createHeaders());
        sendFrame(Http2FrameTypes.PING, Http2Flags.ACK, 0, ping.payload.array());
        openStream(3, createHeaders());
        sendFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 3, addPrefix(new byte[0]));

        Frame goAway = readFrames().getLast();
        assertThat(goAway.type).isEqualTo(Http2FrameTypes.GO_AWAY);
        assertThat(goAway.payload.getInt()).isEqualTo(1);
        assertThat(calls).hasSize(1);
        assertThat(channel.isOpen()).isTrue();

        answerCall(0, new byte[0]);
        assertThat(readFrames()).map(Frame::type).contains(Http2FrameTypes.DATA);
        assertThat(channel.isOpen()).isFalse();
    }

    /** Opens a stream and sends messages up to its window, of which the call requests only the first. Returns their size. */
    private int fillStreamWindow(int streamId) throws Http2Exception {
        openStream(streamId, createHeaders());
        byte[] message = addPrefix(new byte[8192 - RequestAssembler.PREFIX_BYTES]);
        for (int index = 0; index < GrpcConnection.WINDOW_BYTES / message.length && channel.isOpen(); index++) {
            sendFrame(Http2FrameTypes.DATA, 0, streamId, message);
        }
        return GrpcConnection.WINDOW_BYTES;
    }

    private List<Integer> readWindowUpdateStreamIds() throws Http2Exception {
        List<Frame> frames = readFrames();
        assertThat(frames).allMatch(frame -> frame.type == Http2FrameTypes.WINDOW_UPDATE);
        return frames.stream().map(Frame::streamId).toList();
    }

    private void advanceSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
    }

    private Etcd.RangeResponse answerCall(int index, byte[] value) {
        Etcd.RangeResponse.Builder response = Etcd.RangeResponse.newBuilder();
        response.addKvsBuilder().setValue(ByteString.copyFrom(value));
        calls.get(index).sendMessage(response.build());
        calls.get(index).close(Status.OK, new Metadata());
        return response.build();
    }

    private static Http2Headers createHeaders() {
        return new DefaultHttp2Headers().method("POST").path("/method").set("content-type", "application/grpc");
    }

    private void openStream(int streamId, Http2Headers headers) throws Http2Exception {
        ByteBuf block = Unpooled.buffer();
        try (DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder((_, _) -> true)) {
            encoder.encodeHeaders(streamId, headers, block);
        }
        sendFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, ByteBufUtil.getBytes(block));
    }

    private static byte[] addPrefix(byte[] message) {
        return ByteBuffer.allocate(5 + message.length)
                .put((byte) 0)
                .putInt(message.length)
                .put(message)
                .array();
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    private void sendFrame(byte type, int flags, int streamId, byte[] payload) {
        ByteBuf frame = Unpooled.buffer()
                .writeMedium(payload.length)
                .writeByte(type)
                .writeByte(flags)
                .writeInt(streamId)
                .writeBytes(payload);
        while (frame.isReadable()) {
            channel.writeInbound(frame.readBytes(Math.min(maxReadBytes, frame.readableBytes())));
        }
        frame.release();
    }

    private List<Frame> readFrames() throws Http2Exception {
        channel.runPendingTasks();
        List<Frame> frames = new ArrayList<>();
        for (ByteBuf output = channel.readOutbound(); output != null; output = channel.readOutbound()) {
            while (output.isReadable()) {
                byte[] payload = new byte[output.readUnsignedMedium()];
                byte type = output.readByte();
                int flags = output.readByte();
                int streamId = output.readInt();
                output.readBytes(payload);
                Http2Headers headers = type == Http2FrameTypes.HEADERS
                        ? decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(payload))
                        : null;
                frames.add(new Frame(type, flags, streamId, ByteBuffer.wrap(payload), headers));
            }
            output.release();
        }
        return frames;
    }
}
