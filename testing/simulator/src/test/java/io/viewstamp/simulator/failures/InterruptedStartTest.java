package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.ScriptedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptedStartTest extends ScriptedFailureTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterACrashAtEachStepOfAStart(boolean stopsCleanly) {
        startCluster();
        ScriptedNode node = cluster.getNode(primary);
        cluster.getNode(backups.getLast()).kill();
        int expectedRecoveryCount = node.countEvents(ProtocolEvent.RECOVERY_STARTED);
        for (int stepCount = 0; stepCount < 25; stepCount++) {
            if (stopsCleanly) {
                node.requestStop();
                cluster.waitUntil("the node has stopped", () -> !node.isRunning());
            } else {
                node.kill();
            }
            node.start();
            node.disk.scheduleCrash(stepCount, node::kill);
            cluster.runForMillis(1_000);
            node.disk.cancelScheduledFaults();
            if (!node.isRunning()) {
                node.start();
                cluster.runForMillis(1_000);
            }
            assertThat(node.countEvents(ProtocolEvent.RECOVERY_STARTED))
                    .as("recoveries after a crash at step " + stepCount)
                    .isEqualTo(expectedRecoveryCount);
            client.put("key", "step-" + stepCount);
        }
    }
}
