package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TakeoverAfterCatalogOutageTest extends ScriptedFailureTest implements ShardListener {
    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}

    @Test
    void successorReplacesAProcessThatStartedDuringTheOutage() {
        cluster = ScriptedCluster.startInitialized(6, seed);
        cluster.run("n4", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n4", Requests.create("routing", "n4", "n5", "n6"));
        cluster.run("n4", Requests.create("billing", "n4", "n5", "n6"));
        cluster.runForMillis(2000);
        List<String> stoppedNodes = List.of("n1", "n2");
        stoppedNodes.forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(2000);
        ScriptedClient predecessor = new ScriptedClient(cluster, "predecessor");
        ShardMembership membership = predecessor.await(startJoin(predecessor, "routing"));
        stoppedNodes.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);

        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        successor.await(startJoin(successor, "billing"));
        var _ = startJoin(successor, "routing");
        cluster.runForMillis(15_000);

        assertThat(membership.isReplaced()).isTrue();
    }

    private CompletableFuture<ShardMembership> startJoin(ScriptedClient process, String namespace) {
        Session session =
                process.await(process.client.getNamespace(namespace).openSessionAsync(Duration.ofSeconds(10)));
        return session.joinShardSetAsync(
                "routes", 4, process.host, ShardOptions.defaults().withInstanceId("pod"), this);
    }
}
