package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.PeerHello;
import org.junit.jupiter.api.Test;

class WitnessTableTest {
    private final WitnessTable table = new WitnessTable();

    private static PeerHello.Builder createHello(String node, long runId) {
        return PeerHello.newBuilder().setNodeName(node).setRunId(runId);
    }

    private boolean depositRun(String node, long runId) {
        return table.handleRequest(createHello(node, runId).setDeposit(true).build());
    }

    private boolean claimRun(String node, long runId, long claimId) {
        return table.handleRequest(createHello(node, runId).setClaimId(claimId).build());
    }

    @Test
    void confirmsOnlyTheFirstClaimAndItsRetries() {
        assertThat(depositRun("a", 7)).isTrue();
        assertThat(claimRun("b", 7, 1)).isFalse();
        assertThat(claimRun("a", 5, 1)).isFalse();
        assertThat(claimRun("a", 7, 0)).isTrue();
        assertThat(claimRun("a", 7, 1)).isFalse();
        assertThat(claimRun("a", 7, 0)).isTrue();
    }

    @Test
    void keepsADepositAfterADelayedHandshakeOfTheSameRunOnly() {
        assertThat(depositRun("a", 7)).isTrue();
        table.onPeerConnected(createHello("a", 7).build());
        assertThat(claimRun("a", 7, 1)).isTrue();
        table.onPeerConnected(createHello("a", 0).build());
        assertThat(claimRun("a", 7, 1)).isFalse();
    }

    @Test
    void stoppingNodeRefusesDepositsButConfirmsEarlierOnes() {
        assertThat(depositRun("a", 7)).isTrue();
        table.refuseDeposits();
        assertThat(depositRun("b", 9)).isFalse();
        assertThat(claimRun("a", 7, 1)).isTrue();
    }

    @Test
    void refusesDepositsAtItsLimit() {
        for (int index = 0; index < WitnessTable.MAX_NODE_COUNT; index++) {
            assertThat(depositRun("n" + index, 7)).isTrue();
        }
        assertThat(depositRun("a", 7)).isFalse();
    }
}
