package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group with one member gets no message from a peer, so nothing but its own requests and timers can advance it. */
class SingleMemberTest extends ScriptedFailureTest {
    private static final long MINUTE_MILLIS = 60_000;

    @BeforeEach
    void startSingleNode() {
        cluster = ScriptedCluster.startInitialized(1, seed);
        connectClient();
    }

    @Test
    void renewalsKeepAGrant() {
        Leadership leadership = client.becomeLeader();
        cluster.runForMillis(MINUTE_MILLIS);
        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void shardsOfASilentWorkerMove() {
        ScriptedClient silent = new ScriptedClient(cluster, "silent");
        ShardMembership first = joinShardSet(silent, "first");
        ShardMembership second = joinShardSet(client, "second");
        cluster.waitUntil(
                "an even balance",
                () -> first.getOwnedShards().size() == 4
                        && second.getOwnedShards().size() == 4);

        silent.disconnectFrom(List.of(primary), 2 * MINUTE_MILLIS);

        cluster.waitUntil(
                "the move of all shards", () -> second.getOwnedShards().size() == 8);
        assertThat(first.getOwnedShards()).isEmpty();
    }

    @Test
    void idleGroupKeepsItsKeysAcrossAKillAndAReboot() {
        for (Runnable fault : List.<Runnable>of(cluster.getNode(primary)::kill, cluster.getNode(primary)::reboot)) {
            String value = "at " + cluster.getNowMillis();
            client.put("key", value);
            cluster.runForMillis(MINUTE_MILLIS);
            fault.run();
            cluster.getNode(primary).start();
            assertThat(client.getValue("key")).isEqualTo(value);
        }
    }

    private static ShardMembership joinShardSet(ScriptedClient worker, String name) {
        return worker.await(worker.openSession().joinShardSetAsync("jobs", 8, name, new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {}

            @Override
            public void onReleased(int shard) {}
        }));
    }
}
