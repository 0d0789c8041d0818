package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.simulator.control.Requests;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Two processes with one instance id, which each join a shard set in two namespaces. */
class TakeoverAcrossNamespacesTest extends ScriptedFailureTest implements ShardListener {
    private static final String OTHER_NAMESPACE = "other";

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}

    @Test
    void oneProcessWinsInBothNamespaces() {
        startCluster();
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        ScriptedClient successor = new ScriptedClient(cluster, "successor");

        ShardMembership predecessorFirst = joinShardSet(client, ScriptedClient.NAMESPACE);
        joinShardSet(successor, OTHER_NAMESPACE);
        ShardMembership predecessorSecond = joinShardSet(client, OTHER_NAMESPACE);
        joinShardSet(successor, ScriptedClient.NAMESPACE);
        cluster.runForMillis(2000);

        assertThat(predecessorSecond.isReplaced()).isEqualTo(predecessorFirst.isReplaced());
    }

    private ShardMembership joinShardSet(ScriptedClient process, String namespace) {
        Session session =
                process.await(process.client.getNamespace(namespace).openSessionAsync(Duration.ofSeconds(10)));
        return process.await(session.joinShardSetAsync(
                "routes", 4, process.host, ShardOptions.defaults().withInstanceId("pod"), this));
    }
}
