package io.viewstamp.management;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints what each placement costs when one or two nodes fail. */
class ScatterComparisonTest {
    @ParameterizedTest
    @CsvSource({"1000, false", "8, false", "2, false", "8, true"})
    void repairsAfterAFailure(int preferredPeerCount, boolean cells) {
        System.setProperty("viewstamp.variant.cells", String.valueOf(cells));
        try {
            for (int seed = 1; seed <= 3; seed++) {
                TestCluster cluster = new TestCluster(seed);
                cluster.preferredPeerCount = preferredPeerCount;
                cluster.populate(60, 300);
                List<List<String>> groups = cluster.protocol.getDescriptors().stream()
                        .map(GroupDescriptor::members)
                        .toList();
                List<String> nodes = new ArrayList<>(cluster.nodes.keySet());
                double peerCount = nodes.stream()
                        .mapToLong(node -> groups.stream()
                                        .filter(group -> group.contains(node))
                                        .flatMap(List::stream)
                                        .distinct()
                                        .count()
                                - 1)
                        .average()
                        .orElseThrow();
                IntSummaryStatistics stopped = new IntSummaryStatistics();
                for (int first = 0; first < nodes.size(); first++) {
                    for (int second = 0; second < first; second++) {
                        List<String> pair = List.of(nodes.get(first), nodes.get(second));
                        int count = (int) groups.stream()
                                .filter(group -> group.size() == 3 && group.containsAll(pair))
                                .count();
                        if (count > 0) {
                            stopped.accept(count);
                        }
                    }
                }
                cluster.getNode(0).manager.setBalancerPaused(true);
                cluster.getNode(7).kill();
                cluster.runFor(TestNode.REPLACEMENT_TIMEOUT);
                Duration repairTime = cluster.runUntilStable(Duration.ofSeconds(60));
                assertThat(cluster.protocol.getDescriptors())
                        .noneMatch(group -> group.members().contains("n7"));
                System.out.printf(
                        "preferred=%d cells=%b peers=%.1f stoppingPairs=%d mean=%.1f max=%d repairMillis=%d maxReplicas=%d%n",
                        preferredPeerCount,
                        cells,
                        peerCount,
                        stopped.getCount(),
                        stopped.getAverage(),
                        stopped.getMax(),
                        repairTime.toMillis(),
                        cluster.summarizeMembers(Member::replicaCount).getMax());
            }
        } finally {
            System.clearProperty("viewstamp.variant.cells");
        }
    }
}
