package io.viewstamp.statemachine.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.collections.ChunkPool;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.serving.NamespaceService;
import java.io.ByteArrayInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the heap after a full collection with what the replicas report, for each structure that clients can grow. */
class HeapAccountingTest {
    /** The memory plan's allowance for wrong estimates. */
    private static final double MAX_ERROR_FACTOR = 1.05;

    /** Nodes have compact object headers, and this JVM has not. Shards and elections then measure 0.86 to 0.88 times as much. */
    private static final double COMPACT_HEADER_FACTOR = 0.9;

    private static final long MIN_MEASURED_BYTES = 8L << 20;

    static Stream<Named<Consumer<TestGroup>>> listLoads() {
        return Stream.of(
                Named.of("small keys", group -> putKeys(group, 100_000, 1, 0)),
                Named.of("large keys", group -> putKeys(group, 200, 50_000, 0)),
                Named.of(
                        "ephemeral keys of one session", group -> putKeys(group, 40_000, 1, group.openSession(60_000))),
                Named.of(
                        "locks",
                        group -> repeatAction(15_000, index -> {
                            long sessionId = group.openSession(60_000);
                            group.execute(Requests.putEphemeral(
                                    "lock" + index + "/" + Long.toHexString(sessionId), "", sessionId));
                        })),
                Named.of("history", group -> repeatAction(100, _ -> putKeys(group, 1000, 1, 0))),
                Named.of("deleted keys", group -> {
                    putKeys(group, 60_000, 1, 0);
                    group.execute(Requests.delete("k", "l"));
                }),
                Named.of("sessions", group -> repeatAction(30_000, _ -> group.openSession(60_000))),
                Named.of("elections", group -> {
                    long sessionId = group.openSession(60_000);
                    repeatAction(15_000, index -> group.execute(Requests.campaign("e" + index, sessionId)));
                }),
                Named.of(
                        "candidates",
                        group -> repeatAction(200, _ -> {
                            long sessionId = group.openSession(60_000);
                            repeatAction(200, index -> group.execute(Requests.campaign("e" + index, sessionId)));
                        })),
                Named.of("small shard sets", group -> {
                    long sessionId = group.openSession(60_000);
                    repeatAction(3000, index -> group.execute(Requests.joinShardSet("s" + index, 1, sessionId)));
                }),
                Named.of(
                        "members of a shard set",
                        group -> repeatAction(
                                5000, _ -> group.execute(Requests.joinShardSet("s", 10, group.openSession(60_000))))),
                Named.of("releasing shards", group -> {
                    long sessionId = group.openSession(60_000);
                    group.execute(Requests.joinShardSet("s", 20_000, sessionId));
                    group.advanceTime(10_000);
                    group.execute(Command.newBuilder()
                            .setStartLeavingShardSet(
                                    Requests.leaveShardSet("s", sessionId).getLeaveShardSet()));
                    assertThat(group.primary.getInfo().getShardTotals().getReleasingShardCount())
                            .isEqualTo(20_000);
                }),
                Named.of("standbys", group -> {
                    group.execute(Command.newBuilder()
                            .setManageShardSet(ManageShardSetRequest.newBuilder()
                                    .setShardSet("s")
                                    .setConfigure(ShardSetSettings.newBuilder()
                                            .setStandbyCount(1)
                                            .setMaxMoves(20_000))));
                    repeatAction(200, index -> {
                        Command.Builder join = Requests.joinShardSet("s", 20_000, group.openSession(60_000));
                        join.getJoinShardSetBuilder().setInstanceId("w" + index).setPrepares(true);
                        group.execute(join);
                    });
                    group.advanceTime(10_000);
                    assertThat(group.primary.getInfo().getShardTotals().getPreparingShardCount())
                            .isEqualTo(20_000);
                }),
                Named.of(
                        "clients",
                        group -> repeatAction(30_000, _ -> executeAsNewClient(group, Requests.delete("absent", "")))),
                Named.of("cached ranges", group -> {
                    putKeys(group, 5000, 1, 0);
                    Command.Builder txn = Requests.executeAll(Requests.put("own", ""));
                    txn.getTxnBuilder().addSuccessBuilder().setRange(Requests.selectRange("k", "l"));
                    repeatAction(60, _ -> executeAsNewClient(group, txn));
                }));
    }

    @ParameterizedTest
    @MethodSource("listLoads")
    void estimateCoversTheStateAndItsRunningCheckpoint(Consumer<TestGroup> load) throws IOException {
        TestGroup group = TestGroup.createActive();
        long emptyBytes = measureHeapBytes();
        load.accept(group);

        long idleBytes = measureHeapBytes();
        long checkpointBytes = measureHeapBytesDuringCheckpoint(group.primary) - idleBytes;
        assertCovered(group, idleBytes - emptyBytes + 2 * checkpointBytes);
    }

    /** The kinds of state with which release 0.2.0 can reach its limit. */
    static Stream<Named<Consumer<TestGroup>>> listLoadsOfEarlierRelease() {
        return Stream.concat(
                listLoads()
                        .filter(load -> List.of("ephemeral keys of one session", "sessions", "elections", "candidates")
                                .contains(load.getName())),
                Stream.of(Named.of("shards", group -> {
                    long sessionId = group.openSession(60_000);
                    repeatAction(100, index -> group.execute(Requests.joinShardSet("s" + index, 300, sessionId)));
                    group.advanceTime(10_000);
                })));
    }

    private static TestGroup createGroupAtLevelTwo() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        group.execute(Requests.activate(1, 0, 0));
        return group;
    }

    private static void raiseFeatureLevel(TestGroup group) {
        group.supportedFeatureLevel = FeatureLevel.CURRENT;
        group.advanceTime(1000);
        assertThat(group.backup.getInfo().getFeatureLevel()).isEqualTo(FeatureLevel.CURRENT);
    }

    @ParameterizedTest
    @MethodSource("listLoadsOfEarlierRelease")
    void estimateOfEarlierReleaseCoversItsStateAfterTheUpgrade(Consumer<TestGroup> load) throws IOException {
        TestGroup group = createGroupAtLevelTwo();
        long emptyBytes = measureHeapBytes();
        load.accept(group);
        long stateBytes = group.primary.getStateBytes();
        assertSnapshotHasSameEstimate(group);
        raiseFeatureLevel(group);

        long idleBytes = measureHeapBytes();
        long checkpointBytes = measureHeapBytesDuringCheckpoint(group.primary) - idleBytes;
        assertCovered(group, (long) ((idleBytes - emptyBytes + 2 * checkpointBytes) * COMPACT_HEADER_FACTOR));
        assertThat(group.primary.getStateBytes()).isEqualTo(stateBytes);
        assertSnapshotHasSameEstimate(group);
    }

    @Test
    void stateFromAfterTheUpgradeCountsInFull() throws IOException {
        TestGroup group = createGroupAtLevelTwo();
        long emptyBytes = group.primary.getStateBytes();
        repeatAction(10_000, _ -> group.openSession(60_000));
        raiseFeatureLevel(group);
        repeatAction(10_000, _ -> group.openSession(60_000));
        assertThat(group.primary.getStateBytes() - emptyBytes).isEqualTo(10_000 * (320 + HeapSizes.SESSION_BYTES));
        assertSnapshotHasSameEstimate(group);

        group.advanceTime(120_000);
        assertThat(group.backup.getInfo().getSessionCount()).isZero();
        repeatAction(10_000, _ -> group.openSession(60_000));
        assertThat(group.backup.getStateBytes() - emptyBytes).isEqualTo(10_000 * HeapSizes.SESSION_BYTES);
    }

    private static void assertSnapshotHasSameEstimate(TestGroup group) throws IOException {
        group.restoreBackup();
        assertThat(group.backup.getStateBytes()).isEqualTo(group.primary.getStateBytes());
        Snapshot snapshot = group.primary.takeSnapshot();
        long meteredBytes = NamespaceService.measureSnapshot(
                        new ByteArrayInputStream(TestGroup.serializeSnapshot(snapshot)))
                .totalBytes();
        snapshot.release();
        long expectedBytes = group.primary.getStateBytes() + group.primary.getHistoryBytes();
        // The meter reports in steps of a 64th.
        assertThat(meteredBytes).isBetween(expectedBytes * 97 / 100, expectedBytes * 101 / 100);
    }

    @Test
    void estimateCoversWhatOnlyASnapshotRetains() {
        TestGroup group = TestGroup.createActive();
        long emptyBytes = measureHeapBytes();
        repeatAction(2, _ -> putKeys(group, 100, 50_000, 0));
        List<Snapshot> snapshots = List.of(group.primary.takeSnapshot(), group.backup.takeSnapshot());
        putKeys(group, 50, 50_000, 0);
        group.execute(Requests.delete("k", "l"));
        group.execute(Requests.compact(group.execute(Requests.put("other", "")).getRevision()));

        assertCovered(group, measureHeapBytes() - emptyBytes);
        snapshots.forEach(Snapshot::release);
        assertThat(group.primary.getTransientBytes()).isZero();
    }

    @Test
    void rollbackDuringACheckpointCopiesNoDeletedRecord() {
        TestGroup group = TestGroup.createActive();
        long emptyBytes = measureHeapBytes();
        putKeys(group, 200, 50_000, 0);
        List<Snapshot> snapshots = List.of(group.primary.takeSnapshot(), group.backup.takeSnapshot());
        assertThat(group.call(Requests.write(Requests.executeAll(
                                Requests.delete("k", "l"), Requests.putEphemeral("other", "", 12_345))))
                        .hasFailure())
                .isTrue();
        group.execute(Requests.put("other", ""));
        group.execute(Requests.compact(group.execute(Requests.put("other", "")).getRevision()));

        assertThat(group.primary.getTransientBytes()).isLessThan(50_000);
        assertCovered(group, measureHeapBytes() - emptyBytes);
        snapshots.forEach(Snapshot::release);
    }

    @Test
    void deletionFreesNoStateWhileItCanBeRolledBack() {
        KeyStore keys = new KeyStore();
        byte[] key = {1};
        keys.put(key, null, Requests.toBytes("x".repeat(1000)), 0);
        keys.commit(false);
        long heapBytes = keys.getHeapBytes();
        long historyBytes = keys.getHistoryHeapBytes();

        keys.delete(keys.tree.get(key));
        assertThat(keys.getHeapBytes()).isEqualTo(heapBytes);
        assertThat(keys.getHistoryHeapBytes()).isEqualTo(historyBytes);

        keys.commit(false);
        assertThat(keys.getHeapBytes()).isZero();
        assertThat(keys.getHistoryHeapBytes()).isGreaterThan(historyBytes + 1000);
    }

    @Test
    void shrinkingPutsDuringACheckpointCopyNoRecord() throws IOException {
        TestGroup group = TestGroup.createActive();
        long emptyBytes = measureHeapBytes();
        putKeys(group, 100, 100_000, 0);
        List<Snapshot> snapshots = List.of(group.primary.takeSnapshot(), group.backup.takeSnapshot());
        Command.Builder[] puts = IntStream.range(0, 100)
                .mapToObj(index -> Requests.put("k" + index, ""))
                .toArray(Command.Builder[]::new);
        assertThat(group.call(Requests.write(Requests.executeAll(puts[0], Requests.putEphemeral("other", "", 12_345))))
                        .hasFailure())
                .isTrue();
        group.execute(Requests.executeAll(puts));

        assertThat(group.primary.getTransientBytes()).isLessThan(100_000);
        assertCovered(group, measureHeapBytes() - emptyBytes);

        group.execute(Requests.compact(group.execute(Requests.put("other", "")).getRevision()));
        assertCovered(group, measureHeapBytes() - emptyBytes);
        snapshots.forEach(Snapshot::release);
        group.restoreBackup();
    }

    private static void assertCovered(TestGroup group, long measuredBytes) {
        long accountedBytes = Stream.of(group.primary, group.backup)
                .mapToLong(service -> service.getStateBytes() + service.getHistoryBytes() + service.getTransientBytes())
                .sum();

        assertThat(measuredBytes)
                .isBetween(MIN_MEASURED_BYTES, (long) Math.max(MIN_MEASURED_BYTES, accountedBytes * MAX_ERROR_FACTOR));
    }

    private static long measureHeapBytes() {
        ChunkPool.limitBytes(0);
        ChunkPool.limitBytes(Long.MAX_VALUE);
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    /** Measures at the first write, when the whole header is in memory. */
    private static long measureHeapBytesDuringCheckpoint(NamespaceService service) throws IOException {
        long[] heapBytes = {0};
        Snapshot snapshot = service.takeSnapshot();
        snapshot.writeTo(new FilterOutputStream(OutputStream.nullOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                heapBytes[0] = heapBytes[0] == 0 ? measureHeapBytes() : heapBytes[0];
            }
        });
        snapshot.release();
        return heapBytes[0];
    }

    private static void repeatAction(int count, IntConsumer action) {
        IntStream.range(0, count).forEach(action);
    }

    private static void putKeys(TestGroup group, int keyCount, int valueBytes, long sessionId) {
        String value = "x".repeat(valueBytes);
        repeatAction(keyCount, index -> group.execute(Requests.putEphemeral("k" + index, value, sessionId)));
    }

    private static void executeAsNewClient(TestGroup group, Command.Builder command) {
        long clientId = group.execute(Requests.registerClient()).getClientId();
        assertThat(group.call(Requests.writeNumbered(clientId, 1, 1, command)).hasWrite())
                .isTrue();
    }
}
