package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardIndexTest {
    @ParameterizedTest
    @CsvFileSource(files = "../protocol/shard-index-vectors.csv")
    void indexEqualsThePublishedVector(String hexKey, int shardCount, int expectedIndex) {
        assertThat(Shards.getShardIndex(HexFormat.of().parseHex(hexKey == null ? "" : hexKey), shardCount))
                .isEqualTo(expectedIndex);
    }

    @Test
    void stringIsHashedAsUtf8() {
        assertThat(Shards.getShardIndex("\u6771\u4eac", 65_535))
                .isEqualTo(Shards.getShardIndex(HexFormat.of().parseHex("e69db1e4baac"), 65_535));
        assertThatThrownBy(() -> Shards.getShardIndex("\ud800", 2)).isInstanceOf(InvalidArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 65_537})
    void countOutsideTheLimitsIsRefused(int shardCount) {
        assertThatThrownBy(() -> Shards.getShardIndex("key", shardCount))
                .isInstanceOf(InvalidArgumentException.class)
                .hasMessageContaining("shardCount=" + shardCount);
    }
}
