package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.simulator.control.ScriptedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many streams of one set or key. */
class FanOutTest extends ScriptedFailureTest implements ShardListener {
    private static final int SHARD_COUNT = 4000;
    private static final int ROUTER_COUNT = 30;

    enum Fault {
        KILL,
        ORDERLY_STOP,
        PAUSE
    }

    private final Map<Integer, Long> tokensByShard = new HashMap<>();
    private final ShardOwners[] tables = new ShardOwners[ROUTER_COUNT];
    private final List<ScriptedClient> clients = new ArrayList<>();
    private int releaseCount;

    @Override
    public void onAcquired(int shard, long token) {
        tokensByShard.put(shard, token);
    }

    @Override
    public void onReleased(int shard) {
        releaseCount++;
    }

    private ScriptedClient addClient(String host) {
        clients.add(new ScriptedClient(cluster, host));
        return clients.getLast();
    }

    private long countReceivedBytes() {
        return clients.stream()
                .mapToLong(added -> added.runtime.getReceivedBytes())
                .sum();
    }

    private void startWorkersAndRouters() {
        startCluster();
        ScriptedClient worker = addClient("owner");
        for (String name : List.of("w0", "w1")) {
            Session session = worker.await(worker.namespace.openSessionAsync(Duration.ofSeconds(2)));
            worker.await(session.joinShardSetAsync("routes", SHARD_COUNT, name, this));
        }
        cluster.runForMillis(5000);
        IntStream.range(0, ROUTER_COUNT).forEach(index -> {
            ScriptedClient router = addClient("router" + index);
            router.await(router.namespace.observeShardSetAsync("routes", owners -> tables[index] = owners));
        });
        waitUntilRoutersAgree();
        releaseCount = 0;
    }

    private void waitUntilRoutersAgree() {
        cluster.runForMillis(4000);
        assertThat(tokensByShard).hasSize(SHARD_COUNT);
        for (ShardOwners table : tables) {
            tokensByShard.forEach((shard, token) ->
                    assertThat(table.getOwner(shard).map(ShardOwner::token)).contains(token));
        }
    }

    @ParameterizedTest
    @EnumSource
    void failoverOfEachNodeSendsNoTableAndCostsNoShard(Fault fault) {
        startWorkersAndRouters();
        for (int round = 0; round < 3; round++) {
            long initialBytes = countReceivedBytes();
            ScriptedNode node = cluster.getNode(client.findPrimary());
            switch (fault) {
                case KILL -> node.kill();
                case ORDERLY_STOP -> node.requestStop();
                case PAUSE -> node.pause(3000);
            }
            String target = tables[0].getOwner(round).orElseThrow().workerName().equals("w0") ? "w1" : "w0";
            client.await(client.namespace.getShardSetAdmin("routes").pinShardAsync(round, target));
            waitUntilRoutersAgree();

            assertThat(tables[0].getOwner(round).orElseThrow().workerName()).isEqualTo(target);
            // One table has 3 bytes per shard, and one list of grants 20.
            assertThat(countReceivedBytes() - initialBytes).isLessThan((long) ROUTER_COUNT * SHARD_COUNT / 2);
            if (!node.isRunning()) {
                node.start();
            }
            cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        }
        // Each pin moves one shard, and balancing may move another in exchange.
        assertThat(releaseCount).isBetween(3, 6);
    }

    @Test
    void largeEventReachesEveryWatcherOnce() {
        startCluster();
        int[] eventCounts = new int[ROUTER_COUNT];
        IntStream.range(0, ROUTER_COUNT).forEach(index -> {
            ScriptedClient watcher = addClient("watcher" + index);
            watcher.await(watcher.namespace.watchAsync(KeyRange.key("config"), 0, _ -> eventCounts[index]++));
        });

        client.put("config", "v".repeat(1_000_000));
        cluster.getNode(primary).kill();
        client.put("config", "small");
        cluster.runForMillis(10_000);

        assertThat(eventCounts).containsOnly(2);
    }
}
