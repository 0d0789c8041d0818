package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ResourceBudget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    private static final int BUDGET_BYTES = 4 << 20;
    private static final byte[] FRAME = new byte[10_000];

    @Test
    void queuesOfSlowPeersShareOneBudgetAndLeaveRoomForAnother() {
        ResourceBudget budget = new ResourceBudget("peer_queue_bytes", "n1", BUDGET_BYTES);
        List<SendQueue> queues = Stream.generate(() -> new SendQueue(BUDGET_BYTES, budget, SendQueue.UNLIMITED_RATE, 0))
                .limit(4)
                .toList();

        for (SendQueue queue : queues) {
            while (queue.offer(FRAME, 0, FRAME.length)) {
                assertThat(budget.getUsed()).isLessThan(BUDGET_BYTES + (1 << 20));
            }
        }

        assertThat(queues).noneMatch(SendQueue::isEmpty);
        queues.getFirst().remove(0);
        queues.forEach(SendQueue::clear);
        assertThat(budget.getUsed()).isZero();
    }
}
