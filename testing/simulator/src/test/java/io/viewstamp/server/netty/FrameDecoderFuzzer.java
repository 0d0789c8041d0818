package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.simulator.fuzz.FuzzInput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Compares the decoder, fed in reads of any size, with a parser that sees the whole stream. */
public final class FrameDecoderFuzzer implements ConnectionHandler {
    private static final int PREFIX_BYTES = 32;

    private final List<String> events = new ArrayList<>();

    private FrameDecoderFuzzer() {}

    public static void fuzzerTestOneInput(byte[] data) {
        FuzzInput input = new FuzzInput(data);
        int maxFrameBytes = input.readIndex(256);
        FuzzInput readSizes = new FuzzInput(input.readRawBytes());
        ByteBuffer stream = ByteBuffer.allocate(Integer.BYTES * data.length);
        while (input.hasRemaining()) {
            boolean hasValidHeader = input.readIndex(16) != 1;
            byte[] bytes = input.readRawBytes();
            (hasValidHeader ? stream.putInt(bytes.length) : stream).put(bytes);
        }
        byte[] bytes = new byte[stream.flip().remaining()];
        stream.get(bytes);

        FrameDecoderFuzzer handler = new FrameDecoderFuzzer();
        FrameDecoder decoder = new FrameDecoder(handler);
        decoder.setMaxFrameBytes(maxFrameBytes);
        int offset = 0;
        while (offset < bytes.length) {
            int end = Math.min(bytes.length, offset + 1 + readSizes.readIndex(256));
            while (offset < end) {
                offset = decoder.decodeNext(bytes, offset, end);
            }
        }
        assertThat(handler.events).isEqualTo(parseWholeStream(bytes, maxFrameBytes));
    }

    private static List<String> parseWholeStream(byte[] bytes, int maxFrameBytes) {
        List<String> expected = new ArrayList<>();
        long offset = Integer.BYTES;
        while (offset <= bytes.length) {
            long frameBytes = Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt((int) offset - Integer.BYTES));
            boolean oversized = frameBytes > maxFrameBytes;
            long end = offset + (oversized ? Math.min(frameBytes, PREFIX_BYTES) : frameBytes);
            if (end <= bytes.length) {
                expected.add(
                        (oversized ? frameBytes + ":" : "") + HexFormat.of().formatHex(bytes, (int) offset, (int) end));
            }
            offset += frameBytes + Integer.BYTES;
        }
        return expected;
    }

    @Override
    public void onOpen(Connection connection) {}

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
        events.add(HexFormat.of().formatHex(buffer, offset, offset + length));
    }

    @Override
    public void onOversizedFrame(byte[] prefix, long frameBytes) {
        events.add(frameBytes + ":" + HexFormat.of().formatHex(prefix));
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {}
}
