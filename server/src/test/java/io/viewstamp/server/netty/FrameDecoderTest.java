package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private static final int MAX_FRAME_BYTES = 100;

    @Test
    void framesDoNotDependOnReadBoundaries() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            ByteBuffer stream = ByteBuffer.allocate(16_384);
            List<String> expected = new ArrayList<>();
            for (int index = 0; index < 50; index++) {
                byte[] frame = new byte[random.nextInt(4) == 0 ? 0 : random.nextInt(3 * MAX_FRAME_BYTES)];
                random.nextBytes(frame);
                stream.putInt(frame.length).put(frame);
                expected.add(
                        frame.length <= MAX_FRAME_BYTES
                                ? HexFormat.of().formatHex(frame)
                                : frame.length + " bytes: " + HexFormat.of().formatHex(frame, 0, 32));
            }
            Recorder recorder = new Recorder();
            FrameDecoder decoder = new FrameDecoder(recorder);
            decoder.setMaxFrameBytes(MAX_FRAME_BYTES);
            int offset = 0;
            while (offset < stream.position()) {
                int end = Math.min(stream.position(), offset + 1 + random.nextInt(1 + 2 * seed));
                while (offset < end) {
                    offset = decoder.decodeNext(stream.array(), offset, end);
                }
            }
            assertThat(recorder.events).as("seed=%d", seed).isEqualTo(expected);
            assertThat(decoder.hasPartialFrame()).isFalse();
        }
    }

    private static final class Recorder implements ConnectionHandler {
        private final List<String> events = new ArrayList<>();

        @Override
        public void onOpen(Connection connection) {}

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            events.add(HexFormat.of().formatHex(buffer, offset, offset + length));
        }

        @Override
        public void onOversizedFrame(byte[] prefix, long frameBytes) {
            events.add(frameBytes + " bytes: " + HexFormat.of().formatHex(prefix));
        }

        @Override
        public void onClosed(CloseCause cause, String detail) {}
    }
}
