package io.viewstamp.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeerLevelsTest {
    private static final List<String> MEMBERS = List.of("current");

    private final Map<String, Integer> levelsByNode =
            new HashMap<>(Map.of("initial", FeatureLevel.INITIAL, "current", FeatureLevel.CURRENT));
    private final PeerLevels levels = new PeerLevels(node -> levelsByNode.getOrDefault(node, FeatureLevel.UNKNOWN));

    private void runTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            assertThat(levels.admitMessage("current", FeatureLevel.INITIAL)).isTrue();
            levels.tick();
        }
    }

    @Test
    void supportedLevelIsThatOfTheLowestMemberEvenIfItIsSilent() {
        assertThat(levels.getSupportedLevel(List.of("current", "unknown"))).isEqualTo(FeatureLevel.UNKNOWN);
        assertThat(levels.getSupportedLevel(List.of("current", "initial"))).isEqualTo(FeatureLevel.INITIAL);
        levelsByNode.put("initial", FeatureLevel.CURRENT);
        assertThat(levels.getSupportedLevel(List.of("current", "initial"))).isEqualTo(FeatureLevel.CURRENT);
    }

    @Test
    void learnerLimitsTheLevelUntilLongAfterItsLastMessage() {
        for (int messageCount = 0; messageCount < 2; messageCount++) {
            assertThat(levels.admitMessage("initial", FeatureLevel.INITIAL)).isTrue();
            runTicks(249);
            assertThat(levels.getSupportedLevel(MEMBERS)).isEqualTo(FeatureLevel.INITIAL);
        }
        runTicks(1);
        assertThat(levels.getSupportedLevel(MEMBERS)).isEqualTo(FeatureLevel.CURRENT);
    }

    @Test
    void nodeBelowTheLevelOfTheGroupIsIgnored() {
        assertThat(levels.admitMessage("initial", FeatureLevel.CURRENT)).isFalse();
        assertThat(levels.getSupportedLevel(MEMBERS)).isEqualTo(FeatureLevel.CURRENT);
    }
}
