package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Session;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.statemachine.NamespaceOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Backups serve reads and streams, and forward writes and renewals. */
class AnyMemberTest extends ScriptedFailureTest {
    private final List<Long> eventRevisions = new ArrayList<>();

    /** Returns a client that reaches only the first backup. */
    private ScriptedClient connectToBackup() {
        ScriptedClient remote = new ScriptedClient(cluster, "remote");
        remote.disconnectFrom(List.of(primary, backups.getLast()), 600_000);
        remote.getValue("key");
        return remote;
    }

    private void startWatch(ScriptedClient watcher) {
        watcher.await(
                watcher.namespace.watchAsync(KeyRange.prefix("key"), 0, event -> eventRevisions.add(event.revision())));
    }

    @Test
    void clientThatReachesOnlyABackupLeadsWritesAndWatches() {
        startCluster();
        ScriptedClient remote = connectToBackup();
        Leadership leadership = remote.becomeLeader();
        startWatch(remote);

        List<Long> revisions = List.of(remote.put("key", "remote"), client.put("key", "local"));
        assertThat(remote.getValue("key")).isEqualTo("local");
        cluster.runForMillis(5 * ScriptedClient.TTL_MILLIS);

        assertThat(eventRevisions).isEqualTo(revisions);
        assertThat(leadership.isLeader()).isTrue();
        assertThat(client.findPrimary()).isEqualTo(primary);
    }

    @Test
    void forwardedWritesApplyOnceAndInOrderAcrossAViewChange() {
        startCluster();
        ScriptedClient remote = connectToBackup();
        startWatch(remote);

        List<CompletableFuture<Long>> writes = remote.startCalls(200, 1, index -> {
            if (index == 100) {
                cluster.getNode(primary).kill();
            }
            return remote.namespace.putAsync("key", "v" + index);
        });
        List<Long> revisions = writes.stream().map(remote::await).toList();

        assertThat(remote.getValue("key")).isEqualTo("v199");
        cluster.runForMillis(100);
        assertThat(eventRevisions).isEqualTo(revisions);
    }

    @Test
    void pipelineLeavesAPausedMemberWithoutWaitingForIt() {
        startCluster();
        startWatch(client);
        long startMillis = cluster.getNowMillis();

        List<CompletableFuture<Long>> writes = client.startCalls(200, 1, index -> {
            if (index == 100) {
                cluster.getNode(primary).pause(20_000);
            }
            return client.namespace.putAsync("key", "v" + index);
        });
        List<Long> revisions = writes.stream().map(client::await).toList();

        assertThat(cluster.getNowMillis() - startMillis).isLessThan(2_000);
        cluster.runForMillis(25_000);
        assertThat(eventRevisions).isEqualTo(revisions);
    }

    @Test
    void forwardedWriteThatCommitsUnseenIsNeverReportedAsNotApplied() {
        startCluster();
        ScriptedClient remote = connectToBackup();
        remote.put("key", "old");
        cluster.network.blockLink(primary, backups.getFirst(), 20 * Scheduler.SECOND);

        CompletableFuture<Long> write =
                remote.namespace.withTimeout(Duration.ofSeconds(10)).putAsync("key", "new");

        assertThatThrownBy(() -> remote.await(write)).cause().isInstanceOf(OutcomeUnknownException.class);
        assertThat(client.getValue("key")).isEqualTo("new");
    }

    @Test
    void watchLeavesABackupThatIsCutOffFromThePrimary() {
        startCluster();
        ScriptedClient watcher = new ScriptedClient(cluster, "watcher");
        watcher.disconnectFrom(List.of(primary, backups.getLast()), 10_000);
        startWatch(watcher);
        cluster.runForMillis(12_000);

        cluster.partition(backups.getFirst());
        long revision = client.put("key", "value");
        cluster.runForMillis(5_000);

        assertThat(eventRevisions).containsExactly(revision);
    }

    /** The reads of another namespace show each watcher that its connection works, so it sends no ping. */
    @Test
    void watchLeavesAStalledLoopWhileItsConnectionServesAnotherNamespace() {
        cluster = ScriptedCluster.startInitialized(5, seed);
        ScriptedNode stalled = cluster.getNode("n1");
        stalled.setReplicaLoopCount(2);
        stalled.reboot();
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        cluster.run("n1", Requests.create("watched", "n1", "n2", "n3"));
        cluster.run("n1", Requests.create("other", "n1", "n4", "n5"));
        cluster.run("n1", Requests.transferPrimary("watched", "n1"));
        int loopIndex = (int) (cluster.getStatus("n1", "watched").getGroupId() % 2);
        assertThat(cluster.getStatus("n1", "other").getGroupId() % 2).isNotEqualTo(loopIndex);
        List<ScriptedClient> watchers = IntStream.range(0, 6)
                .mapToObj(index -> new ScriptedClient(cluster, "watcher" + index))
                .toList();
        for (ScriptedClient watcher : watchers) {
            watcher.disconnectFrom(List.of("n4", "n5"), 600_000);
            watcher.await(watcher.client
                    .getNamespace("watched")
                    .watchAsync(KeyRange.prefix("key"), 0, event -> eventRevisions.add(event.revision())));
        }

        stalled.stallReplicaLoop(loopIndex, 120_000);
        CompletableFuture<Long> write = new ScriptedClient(cluster, "writer")
                .client
                .getNamespace("watched")
                .putAsync("key", "value");
        for (int round = 0; round < 80; round++) {
            for (ScriptedClient watcher : watchers) {
                var _ = watcher.client.getNamespace("other").getAsync("key");
            }
            cluster.runForMillis(100);
        }

        assertThat(eventRevisions).hasSameSizeAs(watchers).containsOnly(write.resultNow());
    }

    @Test
    void forwardedLifecycleCommandDoesNotCountAsANodes() {
        startCluster();
        ScriptedClient remote = connectToBackup();

        CompletableFuture<?> seal = remote.namespace
                .getRaw()
                .execute(
                        Command.newBuilder().setSeal(Empty.getDefaultInstance()).build());

        assertThatThrownBy(() -> remote.await(seal)).hasMessageContaining("accepted from nodes only");
        assertThat(client.put("key", "value")).isPositive();
    }

    @Test
    void pagedListOnABackupKeepsItsRevisionFromBeingCompacted() {
        startCluster(
                createOptions(new NamespaceOptions(16 << 20, 5_000, 100, 1 << 20, 50_000), 1 << 20, 1 << 30, 1000));
        ScriptedClient remote = connectToBackup();
        IntStream.range(0, 3).forEach(index -> client.put("key" + index, "old"));
        RangeRequest.Builder page = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("key"))
                .setRangeEnd(ByteString.copyFromUtf8("kez"))
                .setLimit(1);
        Supplier<RangeResponse> readPage = () -> remote.await(remote.namespace
                        .getRaw()
                        .call(Request.newBuilder().setRange(page).build()))
                .getRange();
        page.setRevision(readPage.get().getRevision());

        for (int pageCount = 0; pageCount < 100; pageCount++) {
            client.put("key0", "new");
            cluster.runForMillis(100);
            assertThat(readPage.get().getKeyValues(0).getValue().toStringUtf8()).isEqualTo("old");
        }
    }

    @Test
    void backlogOfABackupPostponesExpiryUntilItEnds() {
        startCluster();
        connectToBackup().openSession();
        ScriptedClient dead = new ScriptedClient(cluster, "dead");
        dead.becomeLeader();
        dead.process.terminate(false);
        CompletableFuture<Leadership> successor = client.openSession().campaignAsync(ScriptedClient.ELECTION, "");

        for (int pauseCount = 0; pauseCount < 40; pauseCount++) {
            cluster.getNode(backups.getFirst()).stallReplicaLoop(0, 150);
            cluster.runForMillis(200);
        }
        assertThat(successor).isNotDone();
        cluster.runForMillis(2_000);
        assertThat(successor).isCompleted();
    }

    @Test
    void renewalsOfANamespaceWithoutAMajorityPostponeNoExpiryInAnother() {
        cluster = ScriptedCluster.startInitialized(5, seed);
        cluster.run("n1", Requests.create("healthy", "n1", "n2", "n3"));
        cluster.run("n1", Requests.create("unavailable", "n1", "n4", "n5"));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, "healthy", "unavailable");
        cluster.run("n1", Requests.transferPrimary("healthy", "n1"));
        Duration ttl = Duration.ofSeconds(2);
        for (int index = 0; index < 8; index++) {
            client = new ScriptedClient(cluster, "worker" + index);
            client.await(client.client.getNamespace("unavailable").openSessionAsync(ttl));
        }
        cluster.getNode("n4").kill();
        cluster.getNode("n5").kill();
        ScriptedClient dead = new ScriptedClient(cluster, "dead");
        Session deadSession = dead.await(dead.client.getNamespace("healthy").openSessionAsync(ttl));
        dead.await(deadSession.campaignAsync(ScriptedClient.ELECTION, ""));
        CompletableFuture<Leadership> successor = client.await(
                        client.client.getNamespace("healthy").openSessionAsync(ttl))
                .campaignAsync(ScriptedClient.ELECTION, "");
        cluster.runForMillis(15_000);

        dead.process.terminate(false);
        cluster.runForMillis(3_000);

        assertThat(successor).isCompleted();
    }

    @Test
    void streamThatIsCancelledBeforeItsFirstResponseKeepsNoBuffer() {
        startCluster();
        cluster.getNode(primary).pause(1_000);
        client.await(client.namespace.watchAsync(KeyRange.prefix("k".repeat(3_000)), 0, _ -> {}));
        cluster.runForMillis(2_000);
        assertThat(cluster.getNode(primary).getBudget().getBuffers().getUsed()).isZero();
    }

    @Test
    void watchLeavesAFormerPrimaryWhileAMemberRunsThePreviousRelease() {
        cluster = ScriptedCluster.startWithMixedReleases(seed, "n1");
        client = new ScriptedClient(cluster, "worker");
        cluster.run("n2", Requests.create("mixed"));
        cluster.run("n2", Requests.transferPrimary("mixed", "n2"));
        Namespace mixed = client.client.getNamespace("mixed");
        client.await(mixed.watchAsync(KeyRange.prefix("key"), 0, event -> eventRevisions.add(event.revision())));

        cluster.run("n2", Requests.transferPrimary("mixed", "n1"));
        cluster.runForMillis(2_000);
        long revision = client.await(mixed.putAsync("key", "value"));

        cluster.runForMillis(100);
        assertThat(eventRevisions).containsExactly(revision);
        assertThat(client.await(mixed.getInfoAsync()).getFeatureLevel()).isEqualTo(FeatureLevel.MIN_SUPPORTED);
    }

    @Test
    void forwardedWriteIsRepeatedSoonAfterThePrimaryHasLostItsResponse() {
        startCluster(NodeOptions.DEFAULT.withMaxPeerQueueBytes(4096));
        ScriptedClient remote = connectToBackup();
        remote.put("key", "old");
        client.put("other", "");
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).stallDisk(400));
        CompletableFuture<Long> write = remote.namespace.putAsync("key", "new");
        cluster.runForMillis(40);
        // The write commits while these entries fill the primary's queue to the backup.
        cluster.getNode(primary)
                .getProcess()
                .stallConnections(List.of(backups.getFirst()), 100, 600 * Scheduler.MILLISECOND);
        client.startCalls(40, 1, _ -> client.namespace.putAsync("other", "x".repeat(50_000)));
        cluster.runForMillis(560);
        long startMillis = cluster.getNowMillis();

        remote.await(write);
        assertThat(cluster.getNowMillis() - startMillis).isLessThan(1_500);
        assertThat(client.await(client.namespace.getAsync("key")).orElseThrow().version())
                .isEqualTo(2);
    }

    @Test
    void clientsSpreadFromTheConfiguredConnectionCount() {
        startCluster(NodeOptions.DEFAULT.withSpreadConnectionCount(12));
        List<ScriptedClient> readers = new ArrayList<>();
        for (int readerCount : new int[] {6, 12}) {
            while (readers.size() < readerCount) {
                readers.add(new ScriptedClient(cluster, "reader" + readers.size()));
            }
            for (int second = 0; second < 20; second++) {
                readers.forEach(reader -> reader.getValue("key"));
                cluster.runForMillis(1_000);
            }

            assertThat(backups.stream()
                            .anyMatch(
                                    node -> cluster.getNode(node).countEvents(ProtocolEvent.BACKUP_STARTED_READS) > 0))
                    .isEqualTo(readerCount == 12);
        }
    }
}
