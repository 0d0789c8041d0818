package io.viewstamp.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.storage.StoredGroup.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the files of an open storage, whose segment wal-1-0 is full and whose segment wal-1-1 is being written. */
class FileVerificationTest implements StorageListener {
    private static final int SEGMENT_SIZE_BYTES = 64 << 10;
    private static final String CHECKPOINT = "checkpoint-1-5-1.1";

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Exception> failures = new CopyOnWriteArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private Path dataPath;
    private Storage storage;
    private GroupStorage group;
    private long durableSequence;

    @TempDir
    Path rootPath;

    @Override
    public void onDurable(long writeSequence) {
        durableSequence = writeSequence;
    }

    @Override
    public void onRewriteRequested(long groupId) {}

    @Override
    public void onFailure(Exception cause) {
        failures.add(cause);
    }

    @BeforeEach
    void createGroup() throws IOException {
        dataPath = rootPath.resolve("data");
        openStorage();
        writeCheckpoint(5);
        assertThat(appendEntry(SEGMENT_SIZE_BYTES)).isTrue();
        verifyFiles();
        assertThat(failures).isEmpty();
    }

    @AfterEach
    void closeStorage() throws IOException {
        storage.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock", "manifest", "wal-1-0", "wal-1-1", CHECKPOINT})
    void detectsADeletedFile(String name) throws IOException {
        Files.delete(dataPath.resolve(name));
        assertStorageFails(name, "deleted or renamed");
    }

    @Test
    void detectsADeletedCheckpointOfAnEarlierRun() throws IOException {
        storage.close();
        openStorage();
        Files.delete(dataPath.resolve(CHECKPOINT));
        assertStorageFails(CHECKPOINT, "deleted or renamed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal-1-0", "wal-1-1"})
    void detectsAnOverwrittenSegmentOfAnInheritedRun(String name) throws IOException {
        storage.enableInheritance();
        assertThat(appendEntry(1)).isTrue();
        storage.close();
        openStorage();
        overwriteFile(name, new byte[SEGMENT_SIZE_BYTES]);
        assertStorageFails(name, "overwritten");
    }

    @Test
    void detectsARenamedDirectory() throws IOException {
        Files.move(dataPath, rootPath.resolve("renamed"));
        assertStorageFails(dataPath.toString(), "deleted or renamed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock", "wal-1-1"})
    void detectsACopyInPlaceOfAnOpenFile(String name) throws IOException {
        Path file = dataPath.resolve(name);
        Files.move(Files.copy(file, rootPath.resolve("copy")), file, REPLACE_EXISTING);
        assertStorageFails(name, "replaced");
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "wal-1-0", "wal-1-1", CHECKPOINT})
    void detectsATruncatedFile(String name) throws IOException {
        overwriteFile(name, new byte[1]);
        assertStorageFails(name, "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "wal-1-0", "wal-1-1", CHECKPOINT})
    void detectsOtherContentOfTheSameSize(String name) throws IOException {
        overwriteFile(name, new byte[(int) Files.size(dataPath.resolve(name))]);
        assertStorageFails(name, "overwritten");
    }

    @Test
    void detectsAnOldCopyOfTheOpenSegmentDespiteLaterWrites() throws IOException {
        restoreOldSegment();
        appendEntry(1);
        assertStorageFails("wal-1-1", "overwritten");
    }

    @Test
    void keepsTheWatermarkThatProvesATrustedDiskOld() throws IOException {
        restoreOldSegment();
        assertStorageFails("wal-1-1", "overwritten");
        storage.close();
        assertThat(openStorage().groups().getFirst().condition()).isEqualTo(Condition.STALE);
    }

    @Test
    void acceptsNewTimestampsLinksAndEqualCopiesOfClosedFiles() throws IOException {
        for (String name : new LocalDataDirectory(dataPath).listFiles()) {
            Files.setLastModifiedTime(dataPath.resolve(name), FileTime.fromMillis(0));
            Files.createLink(rootPath.resolve(name), dataPath.resolve(name));
        }
        Path checkpoint = dataPath.resolve(CHECKPOINT);
        Files.move(Files.copy(checkpoint, rootPath.resolve("copy")), checkpoint, REPLACE_EXISTING);
        verifyFiles();
        assertThat(failures).isEmpty();
        assertThat(appendEntry(1)).isTrue();
    }

    @Test
    void acceptsTheStoragesOwnConcurrentChanges() {
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int opNumber = 6; opNumber < 150; opNumber++) {
                writeCheckpoint(opNumber);
                group.append(null, opNumber + 1, List.of(new byte[SEGMENT_SIZE_BYTES]), opNumber);
            }
        });
        while (!writer.isDone()) {
            verifyFiles();
        }
        writer.join();
        assertThat(failures).isEmpty();
    }

    private void restoreOldSegment() throws IOException {
        byte[] oldContent = Files.readAllBytes(dataPath.resolve("wal-1-1"));
        appendEntry(1);
        Files.setLastModifiedTime(dataPath.resolve("wal-1-1"), FileTime.fromMillis(1_000));
        verifyFiles();
        overwriteFile("wal-1-1", oldContent);
    }

    /** Sets the modification time, whose resolution may be longer than the time since the last verification. */
    private void overwriteFile(String name, byte[] content) throws IOException {
        Files.setLastModifiedTime(Files.write(dataPath.resolve(name), content), FileTime.fromMillis(0));
    }

    private void assertStorageFails(String... expectedMessageParts) {
        verifyFiles();
        assertThat(failures).hasSize(1);
        assertThat(failures.getFirst())
                .isInstanceOf(FileChangedException.class)
                .hasMessageContainingAll(expectedMessageParts);
        assertThat(appendEntry(1)).isFalse();
    }

    private void verifyFiles() {
        storage.verifyFiles(Runnable::run, () -> {});
    }

    /** Returns true if the write is reported as durable. */
    private boolean appendEntry(int sizeBytes) {
        long sequence = group.append(null, 6, List.of(new byte[sizeBytes]), 5);
        runTasks();
        return durableSequence == sequence;
    }

    private void writeCheckpoint(long opNumber) {
        group.writeCheckpoint(
                opNumber,
                output -> output.write(new byte[10_000]),
                () -> group.rewrite(new byte[1], opNumber, List.of(), opNumber));
        runTasks();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private Storage.Opened openStorage() throws IOException {
        WatermarkStore watermarkStore = new MappedWatermarkStore(rootPath.resolve("runtime"), new UUID(0, 1));
        Storage.Opened opened = Storage.open(
                new StorageOptions("a", true, 4096, SEGMENT_SIZE_BYTES, 2),
                new StorageEnvironment(
                        new LocalDataDirectory(dataPath), watermarkStore, tasks::add, tasks::add, () -> 0, random),
                this);
        storage = opened.storage();
        group = storage.openGroup(1, tasks::add);
        durableSequence = 0;
        return opened;
    }
}
