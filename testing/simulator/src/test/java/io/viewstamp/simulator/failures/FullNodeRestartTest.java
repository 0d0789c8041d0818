package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node loads again, with the same heap, whatever it has admitted, and never more than fits. */
class FullNodeRestartTest extends ScriptedMemoryTest {
    private static final String OTHER_NAMESPACE = "other";
    private static final long MAX_LOAD_BYTES = HEAP_BYTES * 96 / 100;

    /** The same part of the heap as the largest value has of 128 MiB. */
    private static final String LARGE_VALUE = "x".repeat(100_000);

    /** Repeats {@code write} until it is refused or times out. */
    private void writeUntilFailure(IntFunction<CompletableFuture<?>> write) {
        for (int index = 0; client.await(write.apply(index).handle((_, failure) -> failure == null)); ) {
            index++;
        }
    }

    private void fillReserve(Namespace namespace, String prefix) {
        long sessionId = client.await(namespace
                        .getRaw()
                        .execute(Command.newBuilder()
                                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(3_600_000))
                                .build()))
                .getSession()
                .getSessionId();
        writeUntilFailure(index -> namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(ByteString.copyFromUtf8(prefix + index))
                                .setValue(ByteString.copyFromUtf8(VALUE.substring(18_300)))
                                .setSessionId(sessionId))
                        .build()));
    }

    private void startFullCluster() {
        startCluster(LIMITS);
        writeUntilFailure(index -> client.namespace.putAsync("large" + index, LARGE_VALUE));
        fillReserve(client.namespace, "lock");
        assertThat(getUsedBytes(primary, "memory_bytes")).isGreaterThan(HEAP_BYTES * 79 / 100);
    }

    private void startWriters(int writerCount, Function<Namespace, CompletableFuture<?>> write) {
        for (int index = 0; index < writerCount; index++) {
            repeatWrite(new ScriptedClient(cluster, "writer" + index).namespace, write);
        }
    }

    private void repeatWrite(Namespace namespace, Function<Namespace, CompletableFuture<?>> write) {
        var _ = write.apply(namespace).whenComplete((_, _) -> repeatWrite(namespace, write));
    }

    private void restartAllNodes() {
        cluster.restartWithLimits(LIMITS, cluster.getNodeNames());
    }

    private void stallDecodingAfterStart(String name, long durationMillis) {
        ScriptedNode node = cluster.getNode(name);
        node.runAtNextEvent(ProtocolEvent.RESUMED_FROM_DISK, () -> node.stallBlockingThread(durationMillis));
    }

    private void assertMembersStayLoaded(long durationMillis) {
        for (long endMillis = cluster.getNowMillis() + durationMillis; cluster.getNowMillis() < endMillis; ) {
            for (String node : cluster.getNodeNames()) {
                assertThat(getMemberStatus(node)).isEqualTo("normal");
                assertThat(getUsedBytes(node, "heap_bytes")).isLessThan(HEAP_BYTES);
            }
            cluster.runForMillis(20);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overwritesOfAFullNodeUnloadNoMemberAndPreventNoRestart(boolean keepsValues) {
        startFullCluster();
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        for (int index = 0; index < 3; index++) {
            txn.addSuccessBuilder()
                    .getPutBuilder()
                    .setKey(ByteString.copyFromUtf8("large" + index))
                    .setKeepValue(true);
        }
        startWriters(
                12,
                namespace -> keepsValues
                        ? namespace
                                .getRaw()
                                .execute(Command.newBuilder().setTxn(txn).build())
                        : namespace.putAsync("large0", LARGE_VALUE));

        for (int round = 0; round < 3; round++) {
            long initialRevision = client.put("large3", LARGE_VALUE);
            assertMembersStayLoaded(500);
            assertThat(client.put("large3", LARGE_VALUE)).isGreaterThan(initialRevision + 5);
            restartAllNodes();
            cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        }
    }

    @Test
    void memberLoadsNoCheckpointThatDoesNotFitBesideItsLog() {
        startCluster();
        putValues("key", 300);
        String backup = backups.getFirst();
        do {
            client.await(client.namespace
                    .getRaw()
                    .execute(Command.newBuilder()
                            .setCompact(CompactRequest.newBuilder().setRevision(client.put("key0", VALUE)))
                            .build()));
        } while (getUsedBytes(backup, "log_bytes") > HEAP_BYTES / 20);
        cluster.getNode(backup).stallCheckpoints(60_000);
        putValues("key", 130);

        cluster.restartWithLimits(LIMITS, List.of(backup));
        stallDecodingAfterStart(backup, 2000);
        cluster.runForMillis(500);

        for (int step = 0; step < 500; step++) {
            cluster.runForMillis(10);
            assertThat(getUsedBytes(backup, "heap_bytes")).isLessThan(MAX_LOAD_BYTES);
        }
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
    }

    private Namespace createOtherNamespace() {
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, OTHER_NAMESPACE);
        return client.client.getNamespace(OTHER_NAMESPACE);
    }

    @Test
    void nodesRestartBetweenADeletionAndItsCheckpointAfterAnotherNamespaceHasTakenTheRoom() {
        startCluster(LIMITS);
        Namespace other = createOtherNamespace();
        Namespace filled = client.namespace.withTimeout(Duration.ofSeconds(2));
        putSmallKeys(other, 4500);
        writeUntilFailure(index -> filled.putAsync("key" + index, VALUE));
        fillReserve(filled, "first");
        cluster.runForMillis(10_000);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).stallCheckpoints(120_000));
        client.await(other.deleteAsync(KeyRange.prefix("k")));
        cluster.runForMillis(20_000);
        long initialBytes = getUsedBytes(primary, "memory_bytes");
        fillReserve(filled, "second");
        assertThat(getUsedBytes(primary, "memory_bytes") - initialBytes).isGreaterThan(HEAP_BYTES * 3 / 100);

        restartAllNodes();

        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, OTHER_NAMESPACE);
    }

    /** Small keys take three times their size in a checkpoint, and a namespace without one loads while that is being read. */
    @Test
    void namespaceThatHasLoadedDoesNotTakeTheRoomOfAnother() {
        startCluster(LIMITS);
        Namespace other = createOtherNamespace();
        putSmallKeys(40_000);
        putValues("large", 1);
        IntStream.range(0, 200).forEach(_ -> client.put("large0", VALUE));
        cluster.runForMillis(10_000);

        restartAllNodes();
        cluster.getNodeNames().forEach(node -> stallDecodingAfterStart(node, 20_000));
        Throwable failure = null;
        for (int index = 0; failure == null; index++) {
            failure = client.await(other.putAsync("key" + index, VALUE).handle((_, cause) -> cause));
        }

        assertThat(failure instanceof CompletionException ? failure.getCause() : failure)
                .isInstanceOf(QuotaExceededException.class);
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, OTHER_NAMESPACE);
        assertThat(getUsedBytes(primary, "memory_bytes")).isLessThan(HEAP_BYTES * 62 / 100);
    }

    /** The other members have large heaps, so only the restarted backup can refuse the growth of the other namespace. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupThatIsLoadingKeepsItsRoomFromPrimariesOnOtherNodes(boolean isOtherLoading) {
        startCluster();
        String backup = backups.getFirst();
        cluster.restartWithLimits(LIMITS, List.of(backup));
        Namespace other = createOtherNamespace();
        putSmallKeys(40_000);
        IntStream.range(0, 200).forEach(_ -> client.put("large", VALUE));
        if (isOtherLoading) {
            IntStream.range(0, 200).forEach(_ -> client.await(other.putAsync("large", VALUE)));
        }
        cluster.runForMillis(10_000);

        cluster.restartWithLimits(LIMITS, List.of(backup));
        stallDecodingAfterStart(backup, 20_000);
        cluster.runForMillis(2000);
        writeUntilFailure(index -> index < 250
                ? other.putAsync("key" + index, VALUE)
                : CompletableFuture.failedFuture(new IllegalStateException("250 puts have succeeded")));
        client.put("large", VALUE.substring(10_000));
        cluster.runForMillis(30_000);

        for (String namespace : List.of(ScriptedClient.NAMESPACE, OTHER_NAMESPACE)) {
            assertThat(cluster.getStatus(backup, namespace).getMembersList())
                    .allMatch(member -> member.getStatus().equals("normal"));
        }
        assertThat(getUsedBytes(backup, "memory_bytes")).isLessThan(HEAP_BYTES * 62 / 100);
    }

    /** The stall puts the only loaded member on probation, so that all three nodes count as impaired. */
    @Test
    void unloadedMembersTransferThePrimaryRoleToTheOneWithTheState() {
        startCluster();
        putValues("key", 450);
        for (String node : List.of("n1", "n2")) {
            cluster.restartWithLimits(LIMITS, List.of(node));
            cluster.runForMillis(1000);
            cluster.waitUntil(
                    "the member is unloaded", () -> getMemberStatus(node).equals("unloaded"));
            cluster.runForMillis(5300);
        }
        ScriptedNode loaded = cluster.getNode("n3");

        for (int round = 0; round < 6; round++) {
            client.put("probe", "");
            loaded.stallDisk(5000);
            var _ = client.namespace.putAsync("probe", "");
            cluster.runForMillis(5000);
            long startMillis = cluster.getNowMillis();
            client.put("probe", "");
            assertThat(cluster.getNowMillis() - startMillis).isLessThan(10_000);
            cluster.runForMillis(10_000 + 170 * round);
        }
        assertThat(loaded.countEvents(ProtocolEvent.VIEW_STARTED)).isGreaterThan(5);
    }
}
