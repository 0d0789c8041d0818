package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Session;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All members of a namespace restart after a power loss, and answer no client while their other replicas recover. */
class HandshakePauseTest extends ScriptedFailureTest {
    private static final List<String> MEMBERS = List.of("n1", "n2", "n3");
    private static final List<String> LATE_NODES = List.of("n4", "n5", "n6", "n7", "n8", "n9", "n10", "n11");

    private Session session;

    @BeforeEach
    void restartMembers() {
        cluster = ScriptedCluster.startInitialized(12, seed);
        cluster.run("n1", Requests.setBalancer(true));
        cluster.run("n1", Requests.move(ScriptedClient.NAMESPACE, "n1", "n2", "n3"));
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n12"));
        for (String node : LATE_NODES) {
            cluster.run("n1", Requests.create("a-" + node, "n1", "n2", node));
            cluster.run("n1", Requests.create("b-" + node, "n2", "n3", node));
        }
        cluster.runForMillis(10_000);
        client = new ScriptedClient(cluster, "worker");
        session = client.await(client.namespace.openSessionAsync(Duration.ofSeconds(1)));

        for (List<String> nodes : List.of(MEMBERS, LATE_NODES)) {
            for (String node : nodes) {
                cluster.getNode(node).kill();
                cluster.getNode(node).disk.losePower();
            }
        }
        for (String node : MEMBERS) {
            cluster.getNode(node).start();
            cluster.getNode(node).simulateManyTlsClients();
        }
    }

    @Test
    void replicasThatWaitForAbsentNodesDoNotProlongThePause() {
        CompletableFuture<?> put = client.namespace.putAsync("key", "value");

        cluster.runForMillis(10_000);

        assertThat(put).isCompleted();
    }

    @Test
    void sessionOutlastsAPauseThatSlowRecoveriesProlong() {
        CompletableFuture<?> put = client.namespace.putAsync("key", "value");
        for (String node : LATE_NODES.subList(0, 6)) {
            cluster.runForMillis(2_500);
            cluster.getNode(node).start();
        }
        assertThat(put).as("the pause has lasted").isNotDone();

        cluster.runForMillis(20_000);

        assertThat(put).isCompleted();
        assertThat(session.whenEnded()).isNotDone();
    }
}
