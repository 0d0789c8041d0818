package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.storage.DiskId;
import io.viewstamp.storage.LocalDataDirectory;
import io.viewstamp.storage.MappedWatermarkStore;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageListener;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.StorageRefusedException;
import io.viewstamp.storage.StoredGroup;
import io.viewstamp.storage.StoredGroup.Condition;
import io.viewstamp.storage.WatermarkStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class WrongDataDirectoryTest implements StorageListener {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private WatermarkStore watermarkStore = WatermarkStore.NONE;

    @TempDir
    Path dataDirectory;

    @TempDir(factory = RefusedStartTest.SharedMemoryFactory.class)
    Path runtimeDirectory;

    @BeforeEach
    void createGroup() throws IOException {
        watermarkStore = MappedWatermarkStore.open(runtimeDirectory, "n1");
        storeGroup(dataDirectory);
    }

    private void storeGroup(Path directory) throws IOException {
        storeGroup(directory, 1, List.of(new byte[1]));
    }

    private void storeGroup(Path directory, long groupId, List<byte[]> entries) throws IOException {
        try (Storage storage = openStorage(directory).storage()) {
            storage.openGroup(groupId, tasks::add).rewrite(new byte[1], 0, entries, 0);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    @AfterEach
    void closeWatermarkStore() throws IOException {
        watermarkStore.close();
    }

    @Test
    void intactDiskIsCurrentAfterARestart() throws IOException {
        assertGroupIsCurrent();
    }

    @Test
    void intactDiskIsCurrentAfterAStartWithAnEmptyDirectory(@TempDir Path emptyDirectory) throws IOException {
        assertRefusal(emptyDirectory);
        assertGroupIsCurrent();
    }

    @Test
    void emptyDirectoryIsAcceptedOnceThePreviousOneIsRenamed(@TempDir Path emptyDirectory, @TempDir Path parent)
            throws IOException {
        long previousId = readDiskId(dataDirectory);
        Files.move(dataDirectory, parent.resolve("discarded"));

        assertThat(readDiskId(emptyDirectory)).isNotEqualTo(previousId);
    }

    @Test
    void earlierDirectoryIsRefusedWhileItsReplacementExists(@TempDir Path replacement, @TempDir Path parent)
            throws IOException {
        Path earlier = Files.move(dataDirectory, parent.resolve("earlier"));
        dataDirectory = replacement;
        storeGroup(replacement);

        assertRefusal(earlier);
    }

    @Test
    void copyAtAnotherPathKeepsTheIdAndIsCurrent(@TempDir Path copy) throws IOException {
        long expectedId = readDiskId(dataDirectory);
        copyFiles(copy);
        dataDirectory = copy;

        assertGroupIsCurrent();
        assertThat(readDiskId(copy)).isEqualTo(expectedId);
    }

    @Test
    void oldCopyIsRefusedWhileItsOriginalExists(@TempDir Path copy, @TempDir Path parent) throws IOException {
        copyFiles(copy);
        assertGroupIsCurrent();

        assertRefusal(copy);

        assertGroupIsCurrent();
        Files.move(dataDirectory, parent.resolve("discarded"));
        dataDirectory = copy;
        assertCondition(Condition.STALE);
    }

    @ParameterizedTest
    @CsvSource({"false, UNVERIFIED", "true, STALE"})
    void runWithoutTheVolumeMakesItOldOnlyIfItStoresAReplica(
            boolean storesReplica, Condition expectedCondition, @TempDir Path parent) throws IOException {
        Path volume = Files.move(dataDirectory, parent.resolve("volume"));
        readDiskId(dataDirectory);
        readDiskId(dataDirectory);
        if (storesReplica) {
            storeGroup(dataDirectory);
        }

        Files.move(dataDirectory, parent.resolve("mount-point"));
        Files.move(volume, dataDirectory);

        assertCondition(expectedCondition);
    }

    @Test
    void runWithoutTheVolumeMakesOnlyTheGroupsOldOfWhichItStoresData(@TempDir Path parent) throws IOException {
        storeGroup(dataDirectory, 2, List.of(new byte[1]));
        Path volume = Files.move(dataDirectory, parent.resolve("volume"));
        storeGroup(dataDirectory, 1, List.of());
        storeGroup(dataDirectory, 2, List.of(new byte[1]));

        Files.move(dataDirectory, parent.resolve("mount-point"));
        Files.move(volume, dataDirectory);

        assertCondition(Condition.UNVERIFIED, Condition.STALE);
        assertCondition(Condition.UNVERIFIED, Condition.STALE);
    }

    @Test
    void directoryWithoutDataDoesNotDisplaceTheCorrectOneAfterAReboot(@TempDir Path mistyped) throws IOException {
        Files.delete(runtimeDirectory.resolve("watermark"));
        Files.delete(runtimeDirectory.resolve("watermark.disk"));

        storeGroup(mistyped, 1, List.of());

        assertCondition(Condition.UNVERIFIED);
    }

    @Test
    void directoryWithoutAnIdGetsOneAndStaysCurrent() throws IOException {
        Files.delete(dataDirectory.resolve(DiskId.FILE_NAME));

        assertGroupIsCurrent();
        assertThat(readDiskId(dataDirectory)).isNotZero().isEqualTo(readDiskId(dataDirectory));
    }

    @Test
    void wipedDirectoryGetsANewId() throws IOException {
        long previousId = readDiskId(dataDirectory);
        for (String name : new LocalDataDirectory(dataDirectory).listFiles()) {
            Files.delete(dataDirectory.resolve(name));
        }

        assertThat(readDiskId(dataDirectory)).isNotEqualTo(previousId);
    }

    private void assertRefusal(Path directory) {
        assertThatThrownBy(() -> openStorage(directory))
                .isInstanceOf(StorageRefusedException.class)
                .hasMessageContaining(dataDirectory + " still holds disk_id=");
    }

    private long readDiskId(Path directory) throws IOException {
        try (Storage storage = openStorage(directory).storage()) {
            return storage.getDiskId();
        }
    }

    private void copyFiles(Path copy) throws IOException {
        for (String name : new LocalDataDirectory(dataDirectory).listFiles()) {
            Files.copy(dataDirectory.resolve(name), copy.resolve(name));
        }
    }

    private void assertGroupIsCurrent() throws IOException {
        assertCondition(Condition.CURRENT);
    }

    private void assertCondition(Condition... expectedConditions) throws IOException {
        Storage.Opened opened = openStorage(dataDirectory);
        opened.storage().close();
        assertThat(opened.groups()).extracting(StoredGroup::condition).containsExactly(expectedConditions);
    }

    private Storage.Opened openStorage(Path directory) throws IOException {
        return Storage.open(
                new StorageOptions("n1", false, 4096, 64 << 10, 4),
                new StorageEnvironment(
                        new LocalDataDirectory(directory), watermarkStore, tasks::add, tasks::add, () -> 0, random),
                this);
    }

    @Override
    public void onDurable(long writeSequence) {}

    @Override
    public void onRewriteRequested(long groupId) {}

    @Override
    public void onFailure(Exception cause) {
        throw new IllegalStateException(cause);
    }
}
