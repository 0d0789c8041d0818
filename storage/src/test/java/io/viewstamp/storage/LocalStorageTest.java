package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.storage.StoredGroup.Condition;
import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests on real files. The crash tests need a simulated disk and are in the simulator module. */
class LocalStorageTest implements StorageListener {
    private static final SortedMap<String, String> WITNESSES = new TreeMap<>(Map.of("b", "b:7000", "c", "c:7000"));
    private static final byte[] METADATA = "metadata".getBytes(UTF_8);
    private static final int SEGMENT_SIZE_BYTES = 64 << 10;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Long> durableSequences = new ArrayList<>();
    private final List<Long> rewriteRequests = new ArrayList<>();
    private final List<Exception> failures = new ArrayList<>();
    private UUID bootId = new UUID(0, 1);
    private long nowNanos;

    @TempDir
    Path dataPath;

    @TempDir
    Path runtimePath;

    @Override
    public void onDurable(long writeSequence) {
        durableSequences.add(writeSequence);
    }

    @Override
    public void onRewriteRequested(long groupId) {
        rewriteRequests.add(groupId);
    }

    @Override
    public void onFailure(Exception cause) {
        failures.add(cause);
    }

    @Test
    void commitsQueuedWritesWithOneSyncAndReportsTheirAge() throws IOException {
        try (Storage storage = openStorage("a", false).storage()) {
            storage.openGroup(1, tasks::add).rewrite(METADATA, 0, List.of(), 0);
            long sequence = storage.putNodeRecord("key", new byte[1000]);
            nowNanos += 7;
            assertThat(storage.getSyncAgeNanos()).isEqualTo(7);
            assertThat(storage.getPendingBytes()).isGreaterThan(1000);
            runTasks();
            assertThat(durableSequences).containsExactly(sequence);
            assertThat(storage.getSyncAgeNanos()).isZero();
            assertThat(storage.getPendingBytes()).isZero();
        }
    }

    @Test
    void restoresARecordThatSpansManySegments() throws IOException {
        byte[] entry = createBytes(10 * SEGMENT_SIZE_BYTES);
        try (Storage storage = openStorage("a", false).storage()) {
            GroupStorage group = storage.openGroup(7, tasks::add);
            group.rewrite(METADATA, 0, List.of(new byte[0], new byte[1]), 0);
            group.append(null, 2, List.of(entry), 1);
            runTasks();
        }
        StoredGroup stored = readOnlyGroup(false);
        assertThat(stored.condition()).isEqualTo(Condition.CURRENT);
        assertThat(stored.entries()).containsExactly(new byte[0], entry);
        assertThat(stored.commitNumber()).isEqualTo(1);
    }

    @Test
    void staysUnverifiedAfterARebootUntilTheGroupWritesMetadata() throws IOException {
        createGroup();
        bootId = new UUID(0, 2);
        assertThat(readOnlyGroup(false).condition()).isEqualTo(Condition.UNVERIFIED);
        Storage.Opened opened = openStorage("a", false);
        try (Storage storage = opened.storage()) {
            assertThat(opened.groups().getFirst().condition()).isEqualTo(Condition.UNVERIFIED);
            storage.openGroup(1, tasks::add).append(METADATA, 1, List.of(), 0);
            runTasks();
        }
        assertThat(readOnlyGroup(false).condition()).isEqualTo(Condition.CURRENT);
        bootId = new UUID(0, 3);
        assertThat(readOnlyGroup(true).condition()).isEqualTo(Condition.CURRENT);
    }

    @Test
    void asksAnIdleGroupToRewriteAndThenBoundsTheSegments() throws IOException {
        try (Storage storage = openStorage("a", false).storage()) {
            storage.putNodeRecord("cluster", METADATA);
            GroupStorage idle = storage.openGroup(1, tasks::add);
            GroupStorage busy = storage.openGroup(2, tasks::add);
            idle.rewrite(METADATA, 0, List.of(), 0);
            for (int index = 0; index < 200; index++) {
                busy.rewrite(METADATA, 0, List.of(new byte[20_000]), 0);
                runTasks();
                if (rewriteRequests.remove(Long.valueOf(1))) {
                    idle.rewrite(METADATA, 0, List.of(), 0);
                }
            }
            assertThat(listFiles(dataPath, "wal-")).hasSizeLessThanOrEqualTo(9);
            busy.delete();
            runTasks();
        }
        Storage.Opened opened = openStorage("a", false);
        opened.storage().close();
        assertThat(opened.groups()).extracting(StoredGroup::groupId).containsExactly(1L);
        assertThat(opened.nodeRecords().get("cluster")).isEqualTo(METADATA);
    }

    @Test
    void deletesSpareSegmentsBeyondTheRetainedCountOnceTheLogShrinks() throws IOException {
        try (Storage storage = openStorage("a", false).storage()) {
            GroupStorage group = storage.openGroup(1, tasks::add);
            group.rewrite(METADATA, 0, List.of(new byte[40 * SEGMENT_SIZE_BYTES]), 0);
            runTasks();
            assertThat(listFiles(dataPath, "wal-")).hasSizeGreaterThan(40);

            group.rewrite(METADATA, 0, List.of(), 0);
            runTasks();

            assertThat(listFiles(dataPath, "wal-"))
                    .hasSizeLessThanOrEqualTo(1 + createOptions("a", false).retainedSegmentCount());
        }
    }

    @Test
    void transfersACheckpointThatBecomesObsoleteMeanwhile() throws IOException {
        byte[] content = createBytes(100_000);
        try (Storage storage = openStorage("a", false).storage()) {
            GroupStorage group = storage.openGroup(1, tasks::add);
            group.writeCheckpoint(5, output -> output.write(content), () -> group.rewrite(METADATA, 5, List.of(), 5));
            runTasks();
            CheckpointReader reader = group.openReader(5);
            group.rewrite(METADATA, 0, List.of(), 0);
            runTasks();

            List<byte[]> results = new ArrayList<>();
            CheckpointReceiver<byte[]> truncated = group.openReceiver(5, InputStream::readAllBytes);
            CheckpointReceiver<byte[]> complete = group.openReceiver(5, InputStream::readAllBytes);
            reader.read(0, 1000, chunk -> truncated.write(chunk, () -> truncated.finish(results::add)));
            reader.read(
                    0,
                    (int) reader.getSizeBytes(),
                    chunk -> complete.write(chunk, () -> complete.finish(results::add)));
            runTasks();
            assertThat(results).containsExactly(null, content);
            reader.close();
            truncated.close();
            complete.accept();
            group.rewrite(METADATA, 5, List.of(), 5);
            runTasks();
            assertThat(listFiles(dataPath, "checkpoint-")).hasSize(1);
        }
        try (Storage storage = openStorage("a", false).storage()) {
            List<byte[]> reopened = new ArrayList<>();
            storage.openGroup(1, Runnable::run)
                    .loadCheckpoint(5, Runnable::run, InputStream::readAllBytes, reopened::add);
            assertThat(reopened).containsExactly(content);
        }
    }

    @Test
    void detectsADamagedCheckpointWhileSendingAndPreservesIt() throws IOException {
        try (Storage storage = openStorage("a", false).storage()) {
            GroupStorage group = storage.openGroup(1, tasks::add);
            group.writeCheckpoint(5, output -> output.write(METADATA), () -> group.rewrite(METADATA, 5, List.of(), 5));
            runTasks();
            Path file = listFiles(dataPath, "checkpoint-").getFirst();
            byte[] bytes = Files.readAllBytes(file);
            bytes[26] ^= 1;
            Files.write(file, bytes);
            List<byte[]> chunks = new ArrayList<>();
            group.openReader(5).read(0, bytes.length, chunks::add);
            runTasks();
            assertThat(chunks).isEmpty();
            assertThat(failures).hasSize(1);
        }
        for (int restart = 0; restart < 2; restart++) {
            StoredGroup stored = readOnlyGroup(true);
            assertThat(stored.condition()).isEqualTo(Condition.CORRUPT);
            assertThat(stored.metadata()).isEqualTo(METADATA);
            assertThat(stored.checkpointOpNumber()).isZero();
        }
        assertThat(listFiles(dataPath.resolve("damaged"), "checkpoint-")).hasSize(1);
    }

    @Test
    void preservesTheSegmentsOfAMissingManifest() throws IOException {
        createGroup();
        bootId = new UUID(0, 2);
        Files.delete(dataPath.resolve(Manifest.FILE_NAME));
        Storage.Opened opened = openStorage("a", false);
        opened.storage().close();
        assertThat(opened.groups()).isEmpty();
        assertThat(listFiles(dataPath.resolve("damaged"), "wal-")).hasSize(1);
    }

    @Test
    void refusesToStartIfTheDamagedDirectoryIsAFile() throws IOException {
        createGroup();
        Files.delete(dataPath.resolve(Manifest.FILE_NAME));
        Path damagedPath = Files.createFile(dataPath.resolve("damaged"));
        assertThatThrownBy(() -> openStorage("a", false))
                .isInstanceOf(StorageRefusedException.class)
                .hasMessageContaining(damagedPath + " is not a directory");

        Files.delete(damagedPath);
        openStorage("a", false).storage().close();
        assertThat(listFiles(damagedPath, "wal-")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"watermark", "watermark.tmp"})
    void refusesToStartIfAWatermarkFileIsADirectory(String name) throws IOException {
        Path path = Files.createDirectory(runtimePath.resolve(name));
        assertThatThrownBy(() -> openStorage("a", false))
                .isInstanceOf(StorageRefusedException.class)
                .hasMessageContaining(path + " is a directory");
    }

    @Test
    void refusesASecondUserAnotherNodeAndAnUnknownVersion() throws IOException {
        try (Storage _ = openStorage("a", false).storage()) {
            assertThatThrownBy(() -> openStorage("a", false)).isInstanceOf(StorageRefusedException.class);
        }
        assertThatThrownBy(() -> openStorage("b", false)).hasMessageContaining("belongs to node a");
        Path manifest = dataPath.resolve(Manifest.FILE_NAME);
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).putInt(Integer.BYTES, 9);
        Checksums.appendSeal(bytes.position(bytes.capacity() - Checksums.SEAL_SIZE_BYTES));
        Files.write(manifest, bytes.array());
        assertThatThrownBy(() -> openStorage("a", false)).hasMessageContaining("format version 9");
    }

    @Test
    void shutdownRecordReplacesTheWatermark() throws IOException {
        ShutdownRecord.Pending shutdown = createGroupAndStopCleanly();
        assertThat(shutdown.confirmedLocally()).isTrue();
        assertThat(shutdown.record().addressesByWitness()).isEqualTo(WITNESSES);
        assertThat(readOnlyGroup(false).condition()).isEqualTo(Condition.UNVERIFIED);
        assertThat(dataPath.resolve(ShutdownRecord.FILE_NAME)).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"0, CURRENT", "1, STALE"})
    void comparesTheLogWithAConfirmedPosition(int missingFrameCount, Condition expected) throws IOException {
        Watermark end = createGroupAndStopCleanly().record().position();
        bootId = new UUID(0, 2);
        assertThat(ShutdownRecord.findPending(createEnvironment()).confirmedLocally())
                .isFalse();
        Watermark confirmed = new Watermark(end.runNumber(), end.runId(), end.frameSequence() + missingFrameCount);
        Storage.Opened opened = Storage.open(createOptions("a", false), createEnvironment(), this, confirmed);
        opened.storage().close();
        assertThat(opened.groups().getFirst().condition()).isEqualTo(expected);
    }

    @Test
    void revokedWatermarkStillProvesACopyOld(@TempDir Path copyPath) throws IOException {
        createGroup();
        try (Storage storage = openStorage("a", false).storage()) {
            for (Path file : listFiles(dataPath, "")) {
                Files.copy(file, copyPath.resolve(file.getFileName()));
            }
            storage.putNodeRecord("key", METADATA);
            runTasks();
            assertThat(storage.writeShutdownRecord(WITNESSES)).isTrue();
        }
        // An old copy is refused while its original exists.
        for (Path file : listFiles(dataPath, "")) {
            Files.delete(file);
        }
        dataPath = copyPath;
        assertThat(readOnlyGroup(false).condition()).isEqualTo(Condition.STALE);
    }

    @Test
    void failedStorageWritesNoShutdownRecord() throws IOException {
        try (Storage storage = openStorage("a", false).storage()) {
            Files.delete(dataPath.resolve(Manifest.FILE_NAME));
            storage.verifyFiles(Runnable::run, () -> {});
            assertThat(storage.writeShutdownRecord(WITNESSES)).isFalse();
        }
        assertThat(dataPath.resolve(ShutdownRecord.FILE_NAME)).doesNotExist();
    }

    @Test
    void ignoresATornDamagedOrLaterShutdownRecord() throws IOException {
        createGroupAndStopCleanly();
        Path file = dataPath.resolve(ShutdownRecord.FILE_NAME);
        byte[] intact = Files.readAllBytes(file);
        byte[] damaged = intact.clone();
        damaged[damaged.length - 6] ^= 1;
        ByteBuffer later = ByteBuffer.wrap(intact.clone()).putInt(Integer.BYTES, 2);
        Checksums.appendSeal(later.position(intact.length - Checksums.SEAL_SIZE_BYTES));
        for (byte[] content : List.of(new byte[0], Arrays.copyOf(intact, 40), damaged, later.array())) {
            Files.write(file, content);
            assertThat(ShutdownRecord.findPending(createEnvironment())).isNull();
        }
    }

    /** A node wrote the fixture, which must never be regenerated. */
    @Test
    void readsAShutdownRecordOfVersion1() throws IOException {
        ShutdownRecord record =
                ShutdownRecord.readFrom(new LocalDataDirectory(Path.of("src/test/resources/shutdown-v1")));
        assertThat(record.position()).isEqualTo(new Watermark(1, 7751497874651849383L, 22));
        assertThat(record.addressesByWitness()).isEqualTo(Map.of("n2", "127.0.0.1:24002", "n3", "127.0.0.1:24003"));
    }

    private ShutdownRecord.Pending createGroupAndStopCleanly() throws IOException {
        createGroup();
        try (Storage storage = openStorage("a", false).storage()) {
            assertThat(storage.writeShutdownRecord(WITNESSES)).isTrue();
        }
        return ShutdownRecord.findPending(createEnvironment());
    }

    private void createGroup() throws IOException {
        try (Storage storage = openStorage("a", false).storage()) {
            storage.openGroup(1, tasks::add).rewrite(METADATA, 0, List.of(), 0);
            runTasks();
        }
    }

    private StoredGroup readOnlyGroup(boolean trustDisk) throws IOException {
        Storage.Opened opened = openStorage("a", trustDisk);
        opened.storage().close();
        assertThat(opened.groups()).hasSize(1);
        return opened.groups().getFirst();
    }

    private Storage.Opened openStorage(String nodeName, boolean trustDisk) throws IOException {
        return Storage.open(createOptions(nodeName, trustDisk), createEnvironment(), this);
    }

    private static StorageOptions createOptions(String nodeName, boolean trustDisk) {
        return new StorageOptions(nodeName, trustDisk, 4096, SEGMENT_SIZE_BYTES, 4);
    }

    private StorageEnvironment createEnvironment() {
        return new StorageEnvironment(
                new LocalDataDirectory(dataPath),
                new MappedWatermarkStore(runtimePath, bootId),
                tasks::add,
                tasks::add,
                () -> nowNanos,
                random);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static List<Path> listFiles(Path directory, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
    }
}
