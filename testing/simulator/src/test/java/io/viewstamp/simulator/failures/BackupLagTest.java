package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions that compare a range, while the backups' loops have other work and execute them more slowly. */
class BackupLagTest extends ScriptedFailureTest {
    private static final int KEY_COUNT = 4_000;
    private static final int RECORDS_PER_STEP = 8;

    private boolean isLoadStopped;

    @BeforeEach
    void fillNamespace() {
        NamespaceOptions defaults = NamespaceOptions.DEFAULT;
        NamespaceOptions options = new NamespaceOptions(
                defaults.maxHistoryBytes(),
                defaults.maxHistoryAgeMillis(),
                defaults.maxClientCount(),
                defaults.maxCachedResultBytes(),
                defaults.maxResponseBytes(),
                RECORDS_PER_STEP);
        startCluster(createOptions(options, 1 << 20, 1 << 20, NodeOptions.DEFAULT.maxOpenRequests()));
        client.await(CompletableFuture.allOf(IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> client.namespace.putAsync("key/" + index, "value"))
                .toArray(CompletableFuture[]::new)));
        cluster.getNode(primary).setIterationMicros(200);
        backups.forEach(node -> cluster.getNode(node).setIterationMicros(600));
    }

    private ClosedLoop startComparisons() {
        ScriptedClient writer = new ScriptedClient(cluster, "writer");
        Command command = Command.newBuilder()
                .setTxn(TxnRequest.newBuilder()
                        .addCompares(Compare.newBuilder()
                                .setKey(ByteString.copyFromUtf8("key/"))
                                .setRangeEnd(ByteString.copyFromUtf8("key0"))
                                .setVersion(1)))
                .build();
        return new ClosedLoop(
                4,
                () -> isLoadStopped
                        ? new CompletableFuture<>()
                        : writer.namespace.getRaw().execute(command));
    }

    @Test
    void failoverDoesNotWaitForABacklogOfTheWholeLoad() {
        ClosedLoop comparisons = startComparisons();
        cluster.runForMillis(10_000);
        isLoadStopped = true;

        cluster.getNode(primary).kill();
        CompletableFuture<?> put = client.namespace.putAsync("probe", "value");
        cluster.runForMillis(2_000);

        assertThat(put).isCompleted();
        assertThat(comparisons.getSuccessCount()).isGreaterThan(100);
    }

    @Test
    void shortWritesDoNotWaitForLaggingBackups() {
        var _ = startComparisons();
        cluster.runForMillis(1_000);

        for (int index = 0; index < 20; index++) {
            CompletableFuture<?> put = client.namespace.putAsync("probe", "value");
            cluster.runForMillis(400);
            assertThat(put).isCompleted();
        }
    }

    /** Returns once {@code backup} has begun to execute the comparisons that it missed in a pause. */
    private void buildBacklog(String backup) {
        backups.forEach(node -> cluster.getNode(node).setIterationMicros(200));
        cluster.run(primary, Requests.setBalancer(true));
        var _ = startComparisons();
        cluster.getNode(backup).pause(20_000);
        cluster.runForMillis(22_000);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void nextPrimaryIsNoBackupWithALongBacklog(int backupIndex, boolean isStoppedGracefully) {
        buildBacklog(backups.get(backupIndex));
        cluster.runForMillis(6_000);
        isLoadStopped = true;

        if (isStoppedGracefully) {
            cluster.getNode(primary).requestStop();
            cluster.runForMillis(500);
        } else {
            cluster.getNode(primary).kill();
        }
        CompletableFuture<?> put = client.namespace.putAsync("probe", "value");
        cluster.runForMillis(2_000);

        assertThat(put).isCompleted();
    }

    @Test
    void requestedTransferWaitsForTheBacklogOfItsTarget() {
        buildBacklog(backups.getFirst());

        var _ = cluster.sendAdmin(primary, Requests.transferPrimary(ScriptedClient.NAMESPACE, backups.getFirst()));
        cluster.runForMillis(1_000);
        CompletableFuture<?> put = client.namespace.putAsync("probe", "value");
        cluster.runForMillis(2_000);

        assertThat(put).isCompleted();
    }

    @Test
    void deletionPassesWhileABackupExecutesALongBacklog() {
        buildBacklog(backups.getFirst());

        CompletableFuture<?> deletion =
                client.namespace.commitAsync(Transaction.of(Operation.delete(KeyRange.prefix("key/1"))));
        cluster.runForMillis(2_000);

        assertThat(deletion).isCompleted();
    }

    @Test
    void slowerBackupFinishesLoadingAfterARestart() {
        String backup = backups.getFirst();
        cluster.run(primary, Requests.setBalancer(true));
        cluster.getNode(backups.getLast()).setIterationMicros(200);
        var _ = startComparisons();
        cluster.runForMillis(1_000);

        cluster.getNode(backup).kill();
        cluster.getNode(backup).start();
        cluster.getNode(backup).setIterationMicros(600);
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList())
                .extracting(MemberStatus::getLoading)
                .containsOnly(false);
    }

    @Test
    void longWritesContinueAfterALaggingBackupHasFailed() {
        ClosedLoop comparisons = startComparisons();
        cluster.runForMillis(2_000);

        cluster.getNode(backups.getFirst()).kill();
        cluster.runForMillis(2_000);
        int successCount = comparisons.getSuccessCount();
        cluster.runForMillis(1_000);

        assertThat(comparisons.getSuccessCount()).isGreaterThan(successCount);
    }
}
