package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryWindowTest {
    private final TestLoop loop = new TestLoop();
    private final DeliveryWindow window =
            new DeliveryWindow(loop.loop, List.of(loop.loop), new RequestScheduler(loop.loop));

    /** Returns a counter of the responses that the group has sent. */
    private int[] addGroup(int responseCount, int responseBytes) {
        int[] sentCount = {0};
        window.addSteps(() -> {
            window.chargeResponse(responseBytes, true);
            return ++sentCount[0] < responseCount;
        });
        return sentCount;
    }

    @Test
    void megabyteForThousandsOfWatchersLeavesInSlicesBetweenThoseOfOtherGroups() {
        int[] largeCount = addGroup(5000, 1_000_000);
        loop.startNextIteration();
        int[] smallCount = addGroup(10, 100);
        int largeCountAtCompletion = 0;
        while (largeCount[0] < 5000) {
            int previousCount = largeCount[0];
            loop.startNextIteration();
            assertThat(largeCount[0] - previousCount).isLessThanOrEqualTo(8);
            largeCountAtCompletion = smallCount[0] < 10 ? largeCount[0] : largeCountAtCompletion;
        }
        assertThat(smallCount[0]).isEqualTo(10);
        assertThat(largeCountAtCompletion).isLessThanOrEqualTo(8);
    }

    @Test
    void capacityReturnsOnlyAfterTheLoopsHaveFlushed() {
        window.chargeResponse(1_000_000, true);
        assertThat(window.hasCapacity()).isTrue();
        window.chargeResponse(4_000_000, true);
        assertThat(window.hasCapacity()).isFalse();
        while (!loop.isIdle()) {
            loop.startNextIteration();
        }
        assertThat(window.hasCapacity()).isTrue();
    }
}
