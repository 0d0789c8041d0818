package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ControlLimitsTest {
    @Test
    @ExpectedFailure("The records of deleted namespaces are never collected")
    void recordsOfDeletedNamespacesAreCollected() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long initialBytes = cluster.getStatus("n1").getCatalog().getStoredBytes();
        for (int index = 0; index < 20; index++) {
            cluster.run("n1", Requests.create("name" + index));
            cluster.run("n1", Requests.delete("name" + index));
        }

        cluster.runForMillis(600_000);

        assertThat(cluster.getStatus("n1").getCatalog().getStoredBytes()).isLessThan(2 * initialBytes);
    }

    @Test
    @ExpectedFailure("The records of removed nodes are never collected")
    void recordsOfRemovedNodesAreCollected() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(4, 1);
        cluster.getNode("n4").kill();
        cluster.run("n1", Requests.remove("n4", false));

        cluster.runForMillis(600_000);

        assertThat(cluster.getStatus("n1").getNodesList()).hasSize(3);
    }

    @Test
    void statusWaitsForASlowNode() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n4", "n5", "n6"));

        cluster.runForMillis(10_000);

        cluster.getNode("n4").stallConnections("n1", 1_100);

        assertThat(cluster.getStatus("n1", "default").getMembersList())
                .map(MemberStatus::getStatus)
                .doesNotContain("unreachable");
    }
}
