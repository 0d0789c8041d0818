package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Limits;
import org.junit.jupiter.api.Test;

class KeyRangeTest {
    @Test
    void prefixEndSkipsTrailingMaximumBytes() {
        assertThat(KeyRange.prefix(ByteString.fromHex("61ffff")).end()).isEqualTo(ByteString.fromHex("62"));
        assertThat(KeyRange.prefix(ByteString.fromHex("ff")).end()).isEqualTo(ByteString.fromHex("00"));
        assertThat(KeyRange.prefix("")).isEqualTo(KeyRange.all());
    }

    @Test
    void rangeAfterAKeyOfMaximumLengthStartsWithAValidKey() {
        String stem = "a".repeat(Limits.MAX_KEY_BYTES - 1);
        assertThat(KeyRange.all()
                        .startAfter(ByteString.copyFromUtf8(stem + "a"))
                        .start()
                        .toStringUtf8())
                .isEqualTo(stem + "b");
    }
}
