package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.SetBalancerRequest;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.Requests;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The placement of primaries while a node cannot free its log. */
class StalledCheckpointTest extends ScriptedFailureTest {
    private static final String VALUE = "x".repeat(20_000);
    private static final List<String> IDLE_NAMESPACES = List.of("a", "b", "c", "d", "e", "f", "g");

    private void overwriteFor(int durationSeconds) {
        var _ = client.startCalls(
                20 * durationSeconds, 50, index -> client.namespace.putAsync("key" + index % 100, VALUE));
    }

    private int countStartedViews() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_STARTED))
                .sum();
    }

    private List<String> listPrimaries() {
        return IDLE_NAMESPACES.stream()
                .map(namespace -> cluster.getStatus(primary, namespace).getPrimary())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void primariesReturnOnlyAfterTheCheckpointHasEnded(boolean isPrimary, boolean continuesWriting) {
        startCluster(new ResourceLimits(8 << 20, 1 << 24, 1 << 24, 1000));
        IDLE_NAMESPACES.forEach(namespace -> cluster.run(primary, Requests.create(namespace)));
        cluster.run(
                primary,
                AdminRequest.newBuilder()
                        .setSetBalancer(SetBalancerRequest.newBuilder().setPaused(false)));
        cluster.runForMillis(60_000);
        String busyPrimary = client.findPrimary();
        String node = cluster.getNodeNames().stream()
                .filter(name -> name.equals(busyPrimary) == isPrimary)
                .findFirst()
                .orElseThrow();
        assertThat(listPrimaries()).contains(node);
        cluster.getNode(node).stallCheckpoints(180_000);
        overwriteFor(60);
        int expectedCount = countStartedViews();

        if (continuesWriting) {
            overwriteFor(100);
        } else {
            cluster.runForMillis(100_000);
        }
        assertThat(countStartedViews()).isEqualTo(expectedCount);
        assertThat(listPrimaries()).doesNotContain(node);

        cluster.runForMillis(120_000);
        assertThat(listPrimaries()).contains(node);
    }
}
