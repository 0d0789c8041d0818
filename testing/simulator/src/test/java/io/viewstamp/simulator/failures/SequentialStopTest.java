package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes get SIGTERM one after another, and keep their runtime directories. */
class SequentialStopTest extends ScriptedFailureTest {
    private List<ScriptedNode> nodes;

    @BeforeEach
    void stopNodesInTurn() {
        startCluster();
        client.put("key", "value");
        nodes = cluster.getNodeNames().stream().map(cluster::getNode).toList();
        for (ScriptedNode node : nodes) {
            node.requestStop();
            cluster.waitUntil("the node has stopped", () -> !node.isRunning());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void majorityWithTheLastNodeServes(int otherIndex) {
        nodes.get(otherIndex).start();
        cluster.runForMillis(1_000);
        nodes.getLast().start();
        assertKeyIsServed();
    }

    @Test
    @ExpectedFailure("after all nodes have stopped one after another, a majority without the last one may not serve")
    void majorityWithoutTheLastNodeServes() {
        nodes.subList(0, 2).forEach(ScriptedNode::start);
        assertKeyIsServed();
    }

    @Test
    @ExpectedFailure("a node that starts more than 3 s before its witnesses needs recovery")
    void majorityServesIfTheLastNodeStartsLate() {
        nodes.get(1).start();
        cluster.runForMillis(15_000);
        nodes.getLast().start();

        assertKeyIsServed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void depositsOutlastAFailedStartOfTheWitness(boolean isKilled) {
        ScriptedNode witness = nodes.getLast();
        witness.disk.setFull(true);
        witness.start();
        cluster.runForMillis(1_000);
        witness.disk.setFull(false);
        if (isKilled) {
            witness.kill();
            witness.start();
        }
        cluster.runForMillis(3_000);
        nodes.get(1).start();

        assertKeyIsServed();
    }

    @Test
    void onlyTheNextProcessOfAWitnessInheritsItsDeposits() {
        ScriptedNode node = nodes.get(1);
        ScriptedNode witness = nodes.getLast();
        SimulatedDisk.Backup copy = node.disk.createBackup();
        witness.start();
        node.start();
        assertKeyIsServed();
        int expectedCount = node.countEvents(ProtocolEvent.RESUMED_FROM_DISK);

        node.kill();
        witness.kill();
        witness.start();
        cluster.runForMillis(1_000);
        node.disk.losePower();
        node.disk.restoreBackup(copy);
        node.start();
        cluster.runForMillis(12_000);
        assertThat(node.countEvents(ProtocolEvent.RESUMED_FROM_DISK)).isEqualTo(expectedCount);
    }

    private void assertKeyIsServed() {
        cluster.runForMillis(15_000);
        CompletableFuture<?> read = client.namespace.getAsync("key");
        cluster.runForMillis(5_000);
        assertThat(read).isCompleted();
        assertThat(client.getValue("key")).isEqualTo("value");
    }
}
