package io.viewstamp.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NodeStatus;
import org.junit.jupiter.api.Test;

class StatusFormatTest {
    @Test
    void upgradeNoticeNamesADeadNode() {
        assertThat(formatWithSecondNode("dead", 1)).contains("Below feature level 2", "nodes to upgrade: n2");
    }

    @Test
    void upgradeNoticeIgnoresARemovedNode() {
        assertThat(formatWithSecondNode("removed", 1)).doesNotContain("Below feature level");
        assertThat(formatWithSecondNode("removed", 3)).doesNotContain("Below feature level");
    }

    private static String formatWithSecondNode(String state, int featureLevel) {
        return StatusFormat.formatText(ClusterStatus.newBuilder()
                .setClusterId(1)
                .addNodes(
                        NodeStatus.newBuilder().setName("n1").setState("alive").setFeatureLevel(2))
                .addNodes(NodeStatus.newBuilder().setName("n2").setState(state).setFeatureLevel(featureLevel))
                .build());
    }
}
