package io.viewstamp.management;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link OracleProtocol} fails a test that starts a replica on a node below the group's feature level. */
class FeatureLevelTest {
    private final TestCluster cluster = TestCluster.create(1, 6, 12);

    @Test
    void repairBalancingAndResizeSkipOutdatedNode() {
        TestNode outdatedNode = addOutdatedNode();
        assertThat(cluster.getNode(1)
                        .manager
                        .chooseResizedMembers(1, 5, TestNode.CURRENT_LEVEL, 0, PlacementConstraints.NONE))
                .hasSize(5)
                .doesNotContain(outdatedNode.name);

        cluster.getNode(3).kill();
        cluster.runFor(ofSeconds(60));
        assertThat(cluster.protocol.getDescriptors())
                .noneMatch(group -> group.members().contains("n3"));
        assertThat(outdatedNode.replicas).isEmpty();

        upgradeNode(outdatedNode);
        cluster.runUntil(ofSeconds(100), () -> !outdatedNode.replicas.isEmpty());
    }

    @Test
    void targetWithOutdatedNodeIsCancelled() {
        TestNode outdatedNode = addOutdatedNode();
        List<String> members = cluster.protocol.groups.get(1L).descriptor.members();
        outdatedNode.manager.setTargetMembers(1, List.of(members.get(0), members.get(1), outdatedNode.name));
        cluster.runFor(ofSeconds(5));
        assertThat(outdatedNode.manager.getTargetMembers(1)).isEmpty();
        assertThat(outdatedNode.replicas).isEmpty();
    }

    @Test
    void outdatedNodeLimitsClusterLevelUntilItsUpgrade() {
        assertClusterLevel(TestNode.CURRENT_LEVEL);
        TestNode outdatedNode = addOutdatedNode();
        assertClusterLevel(1);
        cluster.getNode(2).kill();
        cluster.getNode(2).start();
        assertClusterLevel(1);

        upgradeNode(outdatedNode);
        cluster.runFor(ofSeconds(5));
        assertClusterLevel(TestNode.CURRENT_LEVEL);
    }

    @Test
    void deadNodeLimitsClusterLevelUntilItsRemoval() {
        TestNode outdatedNode = addOutdatedNode();
        outdatedNode.kill();
        cluster.runFor(TestNode.REPLACEMENT_TIMEOUT.plusSeconds(15));
        assertClusterLevel(1);

        cluster.getNode(1).manager.setNodeIntent(outdatedNode.name, NodeIntent.REMOVED);
        cluster.runFor(ofSeconds(5));
        assertClusterLevel(TestNode.CURRENT_LEVEL);
    }

    @Test
    void restartedNodeRemembersADowngrade() {
        TestNode downgradedNode = cluster.getNode(5);
        downgradedNode.kill();
        downgradedNode.featureLevel = 1;
        downgradedNode.start();
        cluster.runFor(ofSeconds(2));

        cluster.getNode(2).kill();
        cluster.getNode(2).start();

        assertClusterLevel(1);
    }

    private TestNode addOutdatedNode() {
        TestNode node = new TestNode(cluster, cluster.nodes.size());
        node.featureLevel = 1;
        cluster.nodes.put(node.name, node);
        node.start();
        cluster.runFor(ofSeconds(5));
        return node;
    }

    private static void upgradeNode(TestNode node) {
        node.kill();
        node.featureLevel = TestNode.CURRENT_LEVEL;
        node.start();
    }

    private void assertClusterLevel(int expectedLevel) {
        assertThat(cluster.getRunningNodes())
                .extracting(node -> node.clusterFeatureLevel)
                .containsOnly(expectedLevel);
    }
}
