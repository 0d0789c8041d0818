package io.viewstamp.etcd.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class Http2FrameScannerTest {
    private static final String PREFACE = ByteBufUtil.hexDump(Http2CodecUtil.connectionPrefaceBuf());
    private static final String OPEN_STREAM_1 = "000001010400000001" + "82";
    private static final String RESET_STREAM_1 = "000004030000000001" + "00000008";
    private static final String RESET_STREAM_3 = "000004030000000003" + "00000008";
    private static final String DATA_THAT_RESEMBLES_A_RESET = "00000d000000000001" + RESET_STREAM_3;

    @Test
    void reportsAHeaderBlockUntilItsLastByte() {
        AtomicLong headerBytes = new AtomicLong();
        EmbeddedChannel channel = new EmbeddedChannel(new Http2FrameScanner(sizeBytes -> {
            headerBytes.set(sizeBytes);
            return true;
        }));
        List<Long> reports = new ArrayList<>();

        for (String part :
                List.of(PREFACE, "000001010000000001" + "82", "000002090400000001" + "84", "86", RESET_STREAM_1)) {
            channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(part)));
            reports.add(headerBytes.get());
        }

        assertThat(reports).containsExactly(0L, 2L, 6L, 0L, 0L);
        channel.finishAndReleaseAll();
    }

    @Test
    void changesOnlyTheResetOfAnIdleStreamAtAnyReadSize() {
        String unchanged = PREFACE + OPEN_STREAM_1 + DATA_THAT_RESEMBLES_A_RESET + RESET_STREAM_1;
        byte[] input = HexFormat.of().parseHex(unchanged + RESET_STREAM_3 + RESET_STREAM_1);

        for (int readBytes = 1; readBytes <= input.length; readBytes++) {
            EmbeddedChannel channel = new EmbeddedChannel(new Http2FrameScanner(_ -> true));
            for (int offset = 0; offset < input.length; offset += readBytes) {
                channel.writeInbound(Unpooled.copiedBuffer(input, offset, Math.min(readBytes, input.length - offset)));
            }
            StringBuilder output = new StringBuilder();
            for (ByteBuf part = channel.readInbound(); part != null; part = channel.readInbound()) {
                output.append(ByteBufUtil.hexDump(part));
                part.release();
            }
            assertThat(output).hasToString(unchanged + "000004f00000000003" + "00000008" + RESET_STREAM_1);
            assertThat(channel.finish()).isFalse();
        }
    }
}
