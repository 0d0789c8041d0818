package io.viewstamp.etcd.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.viewstamp.etcd.call.ChunkMarshaller;
import io.viewstamp.etcd.proto.Etcd;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyEncoderTest {
    private static final int CHUNK_COUNT = 50;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachChunkIsOnePartOfTheSameText(boolean isStream) {
        Etcd.KeyValue keyValue =
                Etcd.KeyValue.newBuilder().setKey(ByteString.copyFromUtf8("a")).build();
        Etcd.RangeResponse firstPage = Etcd.RangeResponse.newBuilder()
                .setHeader(Etcd.ResponseHeader.newBuilder().setRevision(7))
                .addKvs(keyValue)
                .setCount(CHUNK_COUNT + 1)
                .build();
        List<ByteString> chunks = Collections.nCopies(
                CHUNK_COUNT,
                Etcd.RangeResponse.newBuilder().addKvs(keyValue).build().toByteString());

        Message chunked = firstPage.toBuilder()
                .setUnknownFields(ChunkMarshaller.wrapChunks(chunks))
                .build();
        Message whole = firstPage.toBuilder()
                .addAllKvs(Collections.nCopies(CHUNK_COUNT, keyValue))
                .build();

        assertThat(encodeInParts(chunked, isStream, CHUNK_COUNT + 2)).isEqualTo(encodeInParts(whole, isStream, 1));
    }

    private static String encodeInParts(Message response, boolean isStream, int expectedPartCount) {
        BodyEncoder encoder =
                new BodyEncoder(JsonResponses.formatResponse(response, isStream), ByteBufAllocator.DEFAULT, _ -> {});
        for (int index = 1; index < expectedPartCount; index++) {
            assertThat(encoder.encodeNextPart()).isNull();
        }
        ByteBuf body = encoder.encodeNextPart();
        String text = body.toString(UTF_8);
        body.release();
        return text;
    }
}
