package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Limits;
import java.util.List;
import java.util.stream.Stream;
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

    @Test
    void rangeAfterAKeyIsThePartOfTheRangeAfterIt() {
        List<ByteString> keys = Stream.of("", "00", "0000", "01", "61", "6100", "6161", "61ff", "62", "ff", "ffff")
                .map(ByteString::fromHex)
                .toList();
        for (ByteString start : keys) {
            for (ByteString end : keys) {
                KeyRange range = new KeyRange(start, end);
                for (ByteString cursor : keys) {
                    assertThat(keys.stream().filter(key -> containsKey(range.startAfter(cursor), key)))
                            .as("%s after %s", range, cursor)
                            .isEqualTo(keys.stream()
                                    .filter(key -> containsKey(range, key) && compareKeys(key, cursor) > 0)
                                    .toList());
                }
            }
        }
    }

    private static boolean containsKey(KeyRange range, ByteString key) {
        return range.end().isEmpty()
                ? key.equals(range.start())
                : compareKeys(key, range.start()) >= 0
                        && (range.end().equals(ByteString.fromHex("00")) || compareKeys(key, range.end()) < 0);
    }

    private static int compareKeys(ByteString first, ByteString second) {
        return ByteString.unsignedLexicographicalComparator().compare(first, second);
    }
}
