package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Write;
import org.junit.jupiter.api.Test;

class WriteGateTest {
    private final WriteGate gate = new WriteGate();

    private static Write createWrite(long clientId, long requestNumber, long lowestPendingNumber) {
        return Write.newBuilder()
                .setClientId(clientId)
                .setRequestNumber(requestNumber)
                .setLowestPendingNumber(lowestPendingNumber)
                .build();
    }

    @Test
    void blocksLaterWritesOfTheClientUntilItResends() {
        gate.recordDecision(createWrite(7, 5, 3), false);
        assertThat(gate.isBlocked(createWrite(7, 6, 3))).isTrue();
        assertThat(gate.isBlocked(createWrite(8, 6, 3))).isFalse();
        assertThat(gate.isBlocked(createWrite(7, 5, 5))).isFalse();
        gate.recordDecision(createWrite(7, 5, 5), true);
        assertThat(gate.isBlocked(createWrite(7, 6, 5))).isFalse();
    }

    @Test
    void opensWhenTheClientHasAbandonedTheRejectedWrite() {
        gate.recordDecision(createWrite(7, 5, 5), false);
        assertThat(gate.isBlocked(createWrite(7, 6, 6))).isFalse();
    }
}
