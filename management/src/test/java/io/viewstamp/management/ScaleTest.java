package io.viewstamp.management;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Compares 60 nodes with a larger cluster. {@code -Dviewstamp.test.nodeCount=600} needs a heap of about 8 GB. */
class ScaleTest {
    private static final int GROUPS_PER_NODE = 5;
    private static final int IDLE_SECONDS = 10;

    private record IdleCost(double messagesPerSecond, double bytesPerSecond, int maxConnectionCount) {}

    @Test
    void idleCostPerNodeIsBoundedAndChangesSpreadQuickly() {
        IdleCost small = measureIdleCost(60);
        IdleCost large = measureIdleCost(Integer.getInteger("viewstamp.test.nodeCount", 150));
        assertThat(large.messagesPerSecond()).isLessThan(1.5 * small.messagesPerSecond());
        assertThat(large.bytesPerSecond()).isLessThan(1.5 * small.bytesPerSecond());
        assertThat(large.maxConnectionCount()).isLessThanOrEqualTo(2 * small.maxConnectionCount());
    }

    private static IdleCost measureIdleCost(int nodeCount) {
        TestCluster cluster = TestCluster.create(1, nodeCount, GROUPS_PER_NODE * nodeCount);
        cluster.runFor(ofSeconds(4));
        for (TestNode node : cluster.getRunningNodes()) {
            node.sentMessageCount = 0;
            node.sentBytes = 0;
            node.contactedAddresses.clear();
        }
        cluster.runFor(ofSeconds(IDLE_SECONDS));
        double nodeSeconds = (double) nodeCount * IDLE_SECONDS;
        IdleCost cost = new IdleCost(
                cluster.getRunningNodes().stream()
                                .mapToDouble(node -> (double) node.sentMessageCount)
                                .sum()
                        / nodeSeconds,
                cluster.getRunningNodes().stream()
                                .mapToDouble(node -> (double) node.sentBytes)
                                .sum()
                        / nodeSeconds,
                cluster.getRunningNodes().stream()
                        .mapToInt(node -> node.contactedAddresses.size())
                        .max()
                        .orElseThrow());

        cluster.getNode(7).manager.setBalancerPaused(true);
        Duration spreadTime = cluster.runUntil(
                ofSeconds(1),
                () -> cluster.getRunningNodes().stream().allMatch(node -> node.manager.isBalancerPaused()));
        System.out.printf("%d nodes: %s; a change spread in %d ms%n", nodeCount, cost, spreadTime.toMillis());
        return cost;
    }
}
