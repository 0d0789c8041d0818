package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.Condition;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.Session;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Response;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.statemachine.NamespaceOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFailureTest extends ScriptedFailureTest {
    private NamespaceStatus getStatus(String node) {
        return cluster.getStatus(node, NAMESPACE);
    }

    private String getMemberStatus(String node) {
        return getStatus(node).getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .map(MemberStatus::getStatus)
                .findFirst()
                .orElseThrow();
    }

    /** If it is also partitioned, the old primary gets no message of the later view when it resumes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedPrimaryAnswersNoQueuedReadWithAStaleValue(boolean partitioned) {
        startCluster();
        client.put("key", "old");
        long groupId = getStatus(primary).getGroupId();

        cluster.getNode(primary).pause(5_000);
        if (partitioned) {
            cluster.partition(primary);
        }
        client.put("key", "new");
        List<CompletableFuture<Response>> reads = client.startCalls(
                20, 10, _ -> cluster.send(primary, Requests.get("key").setGroupId(groupId)));
        assertThat(reads).noneMatch(CompletableFuture::isDone);

        assertThat(reads.stream().map(cluster::await)).allMatch(Response::hasFailure);
        assertThat(client.getValue("key")).isEqualTo("new");
    }

    @Test
    void incrementsWithDroppedRepliesApplyOnceAndReturnTheirFirstResults() {
        startCluster();
        long firstRevision = client.put("counter", "0");
        ScriptedClient observer = new ScriptedClient(cluster, "observer");
        observer.getValue("counter");

        cluster.network.blockLink(primary, client.host, 60 * Scheduler.SECOND);
        backups.forEach(backup -> cluster.network.blockLink(backup, client.host, 2 * Scheduler.SECOND));
        // A second execution would find another value, and so report a false condition.
        List<CompletableFuture<TransactionResult>> increments = client.startCalls(
                20,
                0,
                index -> client.namespace.commitAsync(Transaction.when(Condition.valueEquals("counter", "" + index))
                        .then(Operation.put("counter", "" + (index + 1)))));
        cluster.waitUntil(
                "all increments have committed",
                () -> observer.getValue("counter").equals("20"));
        assertThat(increments).noneMatch(CompletableFuture::isDone);
        cluster.getNode(primary).kill();

        List<TransactionResult> results = increments.stream().map(client::await).toList();
        assertThat(results).allMatch(TransactionResult::succeeded);
        assertThat(results.stream().map(TransactionResult::revision))
                .isEqualTo(LongStream.rangeClosed(firstRevision + 1, firstRevision + 20)
                        .boxed()
                        .toList());
        assertThat(client.await(client.namespace.getAsync("counter"))
                        .orElseThrow()
                        .version())
                .isEqualTo(21);
    }

    /** During the transfer, the source's log grows by several times the size at which it takes a checkpoint. */
    @Test
    void recoveryOverAThrottledLinkNeedsOneCheckpointTransfer() {
        NamespaceOptions shortHistory = new NamespaceOptions(20_000, 300_000, 100, 1 << 20, 2 << 20);
        startCluster(createOptions(shortHistory, 100_000, 100_000, 1000));
        String value = "v".repeat(10_000);
        client.startCalls(300, 10, index -> client.namespace.putAsync("key" + index % 100, value))
                .forEach(client::await);
        ScriptedNode node = cluster.getNode(backups.getFirst());
        int earlierCount = node.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED);
        List<CompletableFuture<Long>> writes = new ArrayList<>();

        node.restartEmpty();
        cluster.runForMillis(500);
        cluster.waitUntil("the replica is normal", () -> {
            writes.addAll(client.startCalls(2, 0, _ -> client.namespace.putAsync("key0", "w".repeat(5_000))));
            return getMemberStatus(backups.getFirst()).equals("normal");
        });

        assertThat(writes).hasSizeGreaterThan(50).allMatch(write -> client.await(write) > 0);
        assertThat(node.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED)).isEqualTo(earlierCount + 1);
        cluster.getNode(backups.getLast()).kill();
        assertThat(client.getValue("key99")).isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDiskWaitsForTheOnlyOtherHolderOfAWrite(boolean keepsWatermark) {
        startCluster();
        ScriptedNode rolledBack = cluster.getNode(backups.getFirst());
        SimulatedDisk.Backup oldDisk = rolledBack.disk.createBackup();
        cluster.getNode(backups.getLast()).kill();
        client.put("key", "acknowledged");

        cluster.partition(primary);
        rolledBack.kill();
        if (!keepsWatermark) {
            rolledBack.disk.losePower();
        }
        rolledBack.disk.restoreBackup(oldDisk);
        rolledBack.start();
        cluster.getNode(backups.getLast()).start();
        cluster.runForMillis(10_000);
        Namespace namespace = client.namespace.withTimeout(Duration.ofSeconds(10));
        List<CompletableFuture<?>> calls = List.of(namespace.getAsync("key"), namespace.putAsync("other", "value"));
        cluster.runForMillis(11_000);

        assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(getMemberStatus(backups.getFirst())).isEqualTo("recovering");
        cluster.partition();
        assertThat(client.getValue("key")).isEqualTo("acknowledged");
    }

    /** The power fails just before a sync on each node in turn, so all three disks have unsynced sectors. */
    @Test
    void powerLossThatTearsEveryLogLosesNothing() {
        startCluster();
        for (int round = 0; round < 5; round++) {
            client.put("key", "round-" + round);
            cluster.runForMillis(1_000);
            List<String> crashedNodes = new ArrayList<>();
            for (String name : cluster.getNodeNames()) {
                ScriptedNode node = cluster.getNode(name);
                node.disk.scheduleCrash(1, () -> {
                    node.kill();
                    node.disk.losePower();
                    crashedNodes.add(name);
                });
            }
            CompletableFuture<Long> tornWrite = client.namespace.putAsync("torn", "v".repeat(5_000));
            cluster.waitUntil("all nodes have lost power", () -> crashedNodes.size() == 3);

            crashedNodes.forEach(name -> cluster.getNode(name).start());

            assertThat(client.getValue("key")).isEqualTo("round-" + round);
            assertThat(client.await(tornWrite)).isPositive();
            cluster.waitUntilHealthy(NAMESPACE);
        }
    }

    @Test
    void exceededQuotaBlocksOnlyGrowthOfItsOwnNamespace() {
        startCluster();
        AdminRequest.Builder creation = Requests.create("limited");
        creation.getCreateNamespaceBuilder().setQuotaBytes(10_000);
        cluster.run(primary, creation);
        Namespace limited = client.client.getNamespace("limited");
        String value = "v".repeat(9_900);
        client.await(limited.putAsync("first", value));

        assertThatThrownBy(() -> client.await(limited.putAsync("second", "v".repeat(100))))
                .hasCauseInstanceOf(QuotaExceededException.class);
        Session session = client.await(limited.openSessionAsync(Duration.ofMillis(ScriptedClient.TTL_MILLIS)));
        Leadership leadership = client.await(session.campaignAsync(ScriptedClient.ELECTION, "v".repeat(100)));
        cluster.runForMillis(3 * ScriptedClient.TTL_MILLIS);
        assertThat(leadership.isLeader()).isTrue();
        assertThat(client.put("other", value + value)).isPositive();

        client.await(limited.deleteAsync("first"));
        assertThat(client.await(limited.putAsync("second", value))).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutLinkBetweenThePrimaryAndOneBackupChangesNoViewAndDelaysNoWrite(boolean towardBackupFirst) {
        startCluster();
        long view = getStatus(primary).getView();
        List<String> ends =
                towardBackupFirst ? List.of(primary, backups.getFirst()) : List.of(backups.getFirst(), primary);

        for (List<String> link : List.of(ends, ends.reversed())) {
            cluster.network.blockLink(link.getFirst(), link.getLast(), 120 * Scheduler.SECOND);
            Namespace namespace = client.namespace.withTimeout(Duration.ofSeconds(1));
            client.startCalls(150, 200, _ -> namespace.putAsync("key", "value")).forEach(client::await);

            assertThat(getStatus(backups.getLast()).getMembersList()).allMatch(member -> member.getView() == view);
        }
    }
}
