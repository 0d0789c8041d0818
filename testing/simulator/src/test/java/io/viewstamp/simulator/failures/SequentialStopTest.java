package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.disk.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** n1 and n2 cannot tell this from a copy of n2's disk having resumed through n3 and acknowledged writes. */
    @Test
    void majorityWithoutTheLastNodeWaitsForIt() {
        nodes.subList(0, 2).forEach(ScriptedNode::start);
        cluster.runForMillis(15_000);

        NamespaceStatus status = cluster.getStatus("n1", "default");
        assertThat(status.getServing()).isFalse();
        assertThat(status.getRemedy()).isEqualTo("viewstamp node remove n3 --lost");
        nodes.getLast().start();
        assertKeyIsServed();
    }

    @ParameterizedTest
    @CsvSource({"15000, false", "15000, true", "600000, false"})
    void majorityServesIfTheLastNodeStartsLate(long delayMillis, boolean isRebooted) {
        if (isRebooted) {
            nodes.get(1).disk.losePower();
        }
        nodes.get(1).start();
        cluster.runForMillis(delayMillis);
        nodes.getLast().start();

        assertKeyIsServed();
    }

    @Test
    void lateWitnessDoesNotConfirmAShutdownFromWhichAnotherProcessHasResumed() {
        ScriptedNode node = nodes.get(1);
        ScriptedNode witness = nodes.getLast();
        SimulatedDisk.Backup copy = node.disk.createBackup();
        witness.start();
        node.start();
        assertKeyIsServed();
        int expectedCount = node.countEvents(ProtocolEvent.RESUMED_FROM_DISK);

        cluster.partition("n2");
        node.restartFrom(copy);
        cluster.runForMillis(15_000);
        cluster.partition();
        cluster.runForMillis(15_000);

        assertThat(node.countEvents(ProtocolEvent.RESUMED_FROM_DISK)).isEqualTo(expectedCount);
    }

    @Test
    void lateWitnessDoesNotEndARecoveryThatBeganBeforeTheShutdown() {
        ScriptedNode node = nodes.get(1);
        ScriptedNode witness = nodes.getLast();
        witness.start();
        node.restartEmpty();
        cluster.runForMillis(5_000);
        for (ScriptedNode running : List.of(node, witness)) {
            running.requestStop();
            cluster.waitUntil("the node has stopped", () -> !running.isRunning());
        }
        int expectedCount = node.countEvents(ProtocolEvent.RESUMED_FROM_DISK);

        node.start();
        cluster.runForMillis(15_000);
        witness.start();
        cluster.runForMillis(15_000);

        assertThat(node.countEvents(ProtocolEvent.RESUMED_FROM_DISK)).isEqualTo(expectedCount);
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

    /** The confirmation rules out a forced recovery through the absent node. It makes no replica resume. */
    private void assertKeyIsServed() {
        cluster.runForMillis(15_000);
        if (!nodes.stream().allMatch(ScriptedNode::isRunning)) {
            cluster.run("n3", Requests.confirmRestart());
        }
        CompletableFuture<?> read = client.namespace.getAsync("key");
        cluster.runForMillis(5_000);
        assertThat(read).isCompleted();
        assertThat(client.getValue("key")).isEqualTo("value");
    }
}
