package io.viewstamp.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.admission.TestLoop;
import io.viewstamp.server.transport.TestChannels;
import org.junit.jupiter.api.Test;

class RequestBufferTest {
    /** A stopped loop discards frames until it has closed their connection. */
    @Test
    void framesThatAreNeverHandledAreReleased() {
        ResourceBudget budget = new ResourceBudget("buffer_bytes", "n1", 1 << 20);
        RequestBuffer buffer = new RequestBuffer(TestChannels.createChannel(new TestLoop().loop), budget);
        assertThat(buffer.tryReserveFrame(12_000)).isTrue();
        assertThat(buffer.tryReserveFrame(13_000)).isTrue();

        buffer.close();

        assertThat(budget.getUsed()).isZero();
    }
}
