package io.viewstamp.server.control.status;

import static io.viewstamp.server.control.status.GroupSuspensions.computeRepeatDelayMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupSuspensionsTest {
    @Test
    void smallClusterRepeatsItsPollsAfterAQuarterOfASecond() {
        assertThat(computeRepeatDelayMillis(5, 300)).isEqualTo(250);
    }

    @Test
    void nodeOfALargeClusterDescribesAtMost6000GroupsPerSecond() {
        assertThat(30 * 1024 * 1000 / computeRepeatDelayMillis(30, 1024)).isBetween(5000L, 6000L);
    }

    @Test
    void delayIsAtMostTenSeconds() {
        assertThat(computeRepeatDelayMillis(1000, 1024)).isEqualTo(10_000);
    }
}
