package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.simulator.control.ScriptedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Orderly stops of nodes that have clients. */
class RollingRestartTest extends ScriptedFailureTest {
    private static final int WORKER_COUNT = 24;

    /** A handshake and a renewal together then take longer than the part of a TTL of 2 s that remains after a renewal is due. */
    private static final long ROUND_TRIP_MILLIS = 550;

    private long stopAndMeasureMillis(ScriptedNode node) {
        long startMillis = cluster.getNowMillis();
        node.requestStop();
        cluster.waitUntil("the stop", () -> !node.isRunning());
        return cluster.getNowMillis() - startMillis;
    }

    @Test
    void workersWithSlowHandshakesAndNoStandbyConnectionKeepTheirGrants() {
        startCluster();
        List<Leadership> leaderships = new ArrayList<>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            ScriptedClient worker = new ScriptedClient(cluster, "worker" + index);
            Session session = worker.await(worker.namespace.openSessionAsync(Duration.ofSeconds(2)));
            leaderships.add(worker.await(session.campaignAsync("election" + index, "owner")));
            for (String node : cluster.getNodeNames()) {
                cluster.network.delayLink(
                        worker.host, node, TimeUnit.MILLISECONDS.toNanos(ROUND_TRIP_MILLIS), TimeUnit.HOURS.toNanos(1));
            }
            cluster.runForMillis(28);
        }
        // Closes the connections of the look-ups. Few workers have a standby connection yet.
        cluster.runForMillis(5500);

        for (int round = 0; round < 3; round++) {
            ScriptedNode node = cluster.getNode(client.findPrimary());
            stopAndMeasureMillis(node);
            node.start();
            cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
            cluster.runForMillis(2000);

            assertThat(leaderships).allMatch(Leadership::isLeader);
        }
    }

    @Test
    void stopEndsOnceItsClientsHaveMovedAndLosesNoEvent() {
        startCluster();
        List<String> keys = new ArrayList<>();
        client.await(client.namespace.watchAsync(KeyRange.all(), 0, event -> keys.add("event")));
        ScriptedClient writer = new ScriptedClient(cluster, "writer");
        var puts = writer.startCalls(200, 5, index -> writer.namespace.putAsync("key" + index, "value"));

        assertThat(stopAndMeasureMillis(cluster.getNode(primary))).isLessThan(800);

        cluster.runForMillis(1500);
        puts.forEach(writer::await);
        assertThat(keys).hasSize(200);
    }

    @Test
    void clientThatReachesNoOtherNodeDelaysTheStopOnlyBriefly() {
        startCluster();
        client.put("key", "value");
        // Closes the connections of the look-ups.
        cluster.runForMillis(6000);
        client.disconnectFrom(backups, 60_000);

        assertThat(stopAndMeasureMillis(cluster.getNode(primary))).isBetween(1000L, 2000L);
    }
}
