package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.CpuCosts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Live workers with a TTL of 2 s, whose renewals wait for other work. See journal/decisions/cheap-loss.md. */
class LateRenewalTest extends ScriptedFailureTest implements ShardListener {
    private static final Duration TTL = Duration.ofSeconds(2);
    private static final String SHARD_SET = "routes";
    private static final int SHARD_COUNT = 6000;

    /** Lets a few workers saturate a node as thousands do a real one. */
    private static final long SLOWDOWN_FACTOR = 600;

    private static final int CLUSTER_COUNT = 10;

    private int lostGrantCount;

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard, LossReason reason) {
        lostGrantCount += reason == LossReason.DEADLINE_PASSED ? 1 : 0;
    }

    /** A cluster's latencies and buffer sizes decide whether it shows a bug. The first one that does ends the test. */
    private void runOnClusters(Runnable check) {
        for (int index = 0; index < CLUSTER_COUNT; index++) {
            lostGrantCount = 0;
            cluster = ScriptedCluster.startInitialized(3, CLUSTER_COUNT * seed + index);
            connectClient();
            check.run();
        }
    }

    private void startWorkers(String prefix, int workerCount, int shardCount) {
        IntStream.range(0, workerCount).forEach(index -> startWorker(prefix + index, shardCount));
    }

    private ScriptedClient startWorker(String host, int shardCount) {
        ScriptedClient worker = new ScriptedClient(cluster, host);
        Session session = worker.await(worker.namespace.openSessionAsync(TTL));
        worker.await(session.joinShardSetAsync(SHARD_SET, shardCount, host, ShardOptions.defaults(), this));
        return worker;
    }

    private void slowDownNodes() {
        cluster.getNodeNames()
                .forEach(node -> cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(SLOWDOWN_FACTOR)));
    }

    @Test
    void lossesEndSoonAfterAPauseOfAllNodes() {
        runOnClusters(this::checkPause);
    }

    private void checkPause() {
        startWorkers("worker", 30, SHARD_COUNT);
        cluster.runForMillis(5_000);
        slowDownNodes();
        cluster.runForMillis(2_000);

        cluster.getNodeNames().forEach(node -> cluster.getNode(node).pause(3_000));
        cluster.runForMillis(13_000);
        lostGrantCount = 0;
        cluster.runForMillis(10_000);

        assertThat(lostGrantCount)
                .as("grants lost later than 10 s after the pause")
                .isZero();
    }

    @Test
    void scaleOutCostsNoGrant() {
        runOnClusters(this::checkScaleOut);
    }

    private void checkScaleOut() {
        startWorkers("initial", 4, SHARD_COUNT);
        cluster.runForMillis(5_000);
        slowDownNodes();

        startWorkers("added", 26, SHARD_COUNT);
        cluster.runForMillis(15_000);

        assertThat(lostGrantCount).as("lost grants").isZero();
    }

    private void startSlowClients(int clientCount) {
        for (int index = 0; index < clientCount; index++) {
            ScriptedClient slowClient = new ScriptedClient(cluster, "slow" + index);
            slowClient.await(slowClient.namespace.openSessionAsync(TTL));
            cluster.getNodeNames()
                    .forEach(node -> cluster.network.delayLink(node, slowClient.host, SECOND * 4 / 5, 120 * SECOND));
        }
        cluster.runForMillis(10_000);
    }

    @Test
    void clientsOnSlowLinksDoNotPauseBalancing() {
        runOnClusters(this::checkBalancingWithSlowClients);
    }

    private void checkBalancingWithSlowClients() {
        startWorker("initial", 40);
        startSlowClients(6);

        startWorker("added", 40);
        cluster.runForMillis(5_000);

        assertThat(client.await(client.namespace.getShardSetAsync(SHARD_SET)).getMembersList())
                .map(ShardSetInfo.Member::getOwnedShardCount)
                .containsExactly(20, 20);
    }

    @Test
    void oneClientOnASlowLinkDoesNotPostponeExpiry() {
        runOnClusters(() -> checkExpiryWithSlowClients(1));
    }

    @Test
    void manyClientsOnSlowLinksDoNotPostponeExpiry() {
        runOnClusters(() -> checkExpiryWithSlowClients(20));
    }

    private void checkExpiryWithSlowClients(int slowClientCount) {
        ScriptedClient worker = startWorker("failing", 4);
        startWorker("remaining", 4);
        startSlowClients(slowClientCount);

        worker.disconnectFrom(cluster.getNodeNames(), 60_000);
        cluster.runForMillis(2 * TTL.toMillis());

        assertThat(client.await(client.namespace.getShardSetAsync(SHARD_SET)).getMembersList())
                .map(ShardSetInfo.Member::getOwnedShardCount)
                .containsExactly(4);
    }

    @Test
    void renewalsThatArriveInBurstsPostponeTheExpiryOfAnotherWorker() {
        runOnClusters(this::checkExpiryDuringCongestion);
    }

    private void checkExpiryDuringCongestion() {
        ScriptedClient worker = startWorker("unheard", 4);
        List<ScriptedClient> delayedClients = IntStream.range(0, 20)
                .mapToObj(index -> startWorker("delayed" + index, 4))
                .toList();
        cluster.runForMillis(5_000);

        worker.disconnectFrom(cluster.getNodeNames(), 60_000);
        for (int cycle = 0; cycle < 5; cycle++) {
            delayedClients.forEach(delayed -> delayed.disconnectFrom(cluster.getNodeNames(), 1_200));
            cluster.runForMillis(2_000);
        }

        assertThat(client.await(client.namespace.getShardSetAsync(SHARD_SET)).getMembersList())
                .hasSize(1 + delayedClients.size());
    }

    @Test
    void workerWhoseRenewalsAreLateDoesNotBackOff() {
        runOnClusters(this::checkLateAcknowledgements);
    }

    private void checkLateAcknowledgements() {
        ScriptedClient worker = startWorker("late", 4);
        cluster.runForMillis(5_000);

        cluster.getNodeNames().forEach(node -> cluster.network.delayLink(node, worker.host, 3 * SECOND, 60 * SECOND));

        for (int second = 0; second < 60; second++) {
            cluster.runForMillis(1_000);
            assertThat(client.await(client.namespace.getShardSetAsync(SHARD_SET))
                            .getMembersList())
                    .allSatisfy(member ->
                            assertThat(member.getFailureCount()).as("backoffs").isZero());
        }
    }

    /** Each connection has its own rate, so only the one with the large write stalls, as behind a path MTU black hole. */
    @Test
    void linksThatStallOnALargeWriteCostNoGrant() {
        startCluster();
        Leadership leadership = client.await(
                client.await(client.namespace.openSessionAsync(TTL)).campaignAsync(ScriptedClient.ELECTION, ""));
        ScriptedClient writer = new ScriptedClient(cluster, "writer");
        writer.put("key", "");
        backups.forEach(backup -> cluster.network.limitConnectionRate(primary, backup, 100_000));
        cluster.runForMillis(10_000);

        var _ = writer.namespace.putAsync("key", "v".repeat(1_000_000));
        cluster.runForMillis(2 * TTL.toMillis());

        assertThat(leadership.isLeader()).isTrue();
    }
}
