package io.viewstamp.cli.shards;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JoinOptionsTest {
    @Test
    void timerOfTheClientNeverGivesUpAShardThatTheCommandHolds() {
        JoinOptions options = new JoinOptions();
        options.shardCount = 1;
        options.workerName = "worker";

        assertThat(options.toShardOptions().hasForcedRelease()).isFalse();
    }
}
