package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of six nodes, n1, n2 and n3 have all replicas. */
class DeadNodeRemovalTest {
    private static final long TIMEOUT_MILLIS = ScriptedCluster.REMOVAL_TIMEOUT.toMillis();
    private static final List<String> MEMBERS = List.of("n1", "n2", "n3");

    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);

    @BeforeEach
    void moveGroups() {
        List.of("_catalog", "default").forEach(name -> cluster.run("n1", Requests.move(name, "n1", "n2", "n3")));
        cluster.runForMillis(5_000);
    }

    @Test
    void groupsServeAfterARestartOnceHalfOfTheNodesHaveDiedOverTime() {
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(TIMEOUT_MILLIS - 60_000);
        assertThat(listStates()).endsWith("dead", "dead");
        cluster.runForMillis(120_000);
        assertThat(listStates()).endsWith("alive", "removed", "removed");

        cluster.getNode("n4").kill();
        cluster.runForMillis(TIMEOUT_MILLIS + 60_000);
        MEMBERS.forEach(node -> cluster.getNode(node).kill());
        MEMBERS.forEach(node -> cluster.getNode(node).start());

        cluster.waitUntilHealthy("default");
    }

    @Test
    void returningNodeResumesItsEarlierStateAndADeadMemberStays() {
        cluster.addNode("n7", List.of("n1"));
        cluster.run("n1", Requests.drain("n5"));
        List.of("n3", "n5", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(TIMEOUT_MILLIS + 60_000);
        assertThat(listStates()).containsExactly("alive", "alive", "dead", "alive", "removed", "removed", "alive");

        List.of("n5", "n6").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);

        assertThat(listStates()).endsWith("draining", "alive", "alive");
    }

    @Test
    void nothingIsRemovedWithoutAMajority() {
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).kill());

        cluster.runForMillis(TIMEOUT_MILLIS + 60_000);

        assertThat(listStates()).endsWith("dead", "dead", "dead");
    }

    @Test
    void nodeThatARebuiltCatalogAwaitsIsNotRemoved() {
        cluster.getNode("n6").kill();
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        cluster.run("n3", Requests.forceRecovery("_catalog"));

        cluster.runForMillis(TIMEOUT_MILLIS + 60_000);

        assertThat(listStates()).endsWith("dead");
    }

    private List<String> listStates() {
        return cluster.getStatus("n1").getNodesList().stream()
                .map(NodeStatus::getState)
                .toList();
    }
}
