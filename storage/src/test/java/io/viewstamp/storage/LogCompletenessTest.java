package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.storage.StoredGroup.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that lacks a durable record is never reported as current. */
class LogCompletenessTest implements StorageListener {
    private static final int BLOCK_SIZE_BYTES = 4096;
    private static final String ENTRY = "acknowledged";
    private static final String ENTRY_OF_FOUR_FRAMES = "x".repeat(200_000);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private int bootCount;

    @TempDir
    Path dataPath;

    @TempDir
    Path runtimePath;

    @Override
    public void onDurable(long writeSequence) {}

    @Override
    public void onRewriteRequested(long groupId) {}

    @Override
    public void onFailure(Exception cause) {
        throw new AssertionError(cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wal-1-1.bak", "wal-1-1~", "wal-1-1 (copy)", "wal-1-01", "checkpoint-1-1-1.1.bak"})
    void ignoresAndKeepsAFileWithAForeignName(String name) throws IOException {
        writeEntry(ENTRY_OF_FOUR_FRAMES, false);
        Files.copy(dataPath.resolve("wal-1-1"), dataPath.resolve(name));

        StoredGroup group = readGroup(false);
        assertThat(group.condition()).isEqualTo(Condition.CURRENT);
        assertThat(group.entries()).hasSize(1);
        assertThat(dataPath.resolve(name)).exists();
    }

    @Test
    void reportsDuplicateFramesAsDamage() throws IOException {
        writeEntry(ENTRY_OF_FOUR_FRAMES, false);
        Files.copy(dataPath.resolve("wal-1-1"), dataPath.resolve("wal-1-11"));
        assertThat(readGroup(false).condition()).isEqualTo(Condition.CORRUPT);
    }

    /** The offsets are in the run id, the sequence, the payload size, the header's seal and the payload. */
    @ParameterizedTest
    @ValueSource(ints = {0, 15, 19, 33, 50})
    void doesNotTrustADiskWithADamagedLastFrame(int offset) throws IOException {
        writeEntry(ENTRY, false);
        rebootAndEditFrame((bytes, position) -> bytes[position + offset] ^= 1);
        for (int startCount = 0; startCount < 3; startCount++) {
            assertThat(readGroup(true).condition()).isEqualTo(Condition.UNVERIFIED);
            bootCount += startCount;
        }
    }

    @Test
    void trustedDiskRevealsThatItsLastDurableFrameWasErased() throws IOException {
        writeEntry(ENTRY, true);
        rebootAndEditFrame((bytes, position) -> Arrays.fill(bytes, position, position + BLOCK_SIZE_BYTES, (byte) 0));
        assertThat(readGroup(true).condition()).isEqualTo(Condition.CORRUPT);
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 77})
    void trustedDiskRevealsThatTheEndOfItsLogWasOverwritten(byte value) throws IOException {
        writeEntry(ENTRY, true);
        rebootAndEditFrame((bytes, position) -> Arrays.fill(bytes, position, bytes.length, value));

        assertThat(readGroup(true).condition()).isEqualTo(Condition.CORRUPT);
    }

    @Test
    void doesNotTrustADiskWithADamagedSyncMarker() throws IOException {
        writeEntry(ENTRY, true);
        bootCount++;
        Path marker = dataPath.resolve("synced");
        Files.write(marker, new byte[(int) Files.size(marker)]);

        assertThat(readGroup(true).condition()).isEqualTo(Condition.UNVERIFIED);
    }

    @Test
    void trustsAnIntactDisk() throws IOException {
        writeEntry(ENTRY, true);
        bootCount++;
        StoredGroup group = readGroup(true);
        assertThat(group.condition()).isEqualTo(Condition.CURRENT);
        assertThat(group.entries()).hasSize(1);
    }

    /** Passes the first segment, and the position of the frame that holds {@link #ENTRY}, to {@code editor}. */
    private void rebootAndEditFrame(ObjIntConsumer<byte[]> editor) throws IOException {
        bootCount++;
        Path segment = dataPath.resolve("wal-1-0");
        byte[] bytes = Files.readAllBytes(segment);
        editor.accept(bytes, new String(bytes, ISO_8859_1).indexOf(ENTRY) / BLOCK_SIZE_BYTES * BLOCK_SIZE_BYTES);
        Files.write(segment, bytes);
    }

    private void writeEntry(String entry, boolean trustDisk) throws IOException {
        try (Storage storage = openStorage(trustDisk).storage()) {
            GroupStorage group = storage.openGroup(1, tasks::add);
            group.rewrite(new byte[1], 0, List.of(), 0);
            tasks.remove().run();
            group.append(null, 1, List.of(entry.getBytes(ISO_8859_1)), 0);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    private StoredGroup readGroup(boolean trustDisk) throws IOException {
        Storage.Opened opened = openStorage(trustDisk);
        opened.storage().close();
        return opened.groups().getFirst();
    }

    private Storage.Opened openStorage(boolean trustDisk) throws IOException {
        var environment = new StorageEnvironment(
                new LocalDataDirectory(dataPath),
                new MappedWatermarkStore(runtimePath, new UUID(0, bootCount)),
                tasks::add,
                tasks::add,
                () -> 0,
                random);
        return Storage.open(new StorageOptions("a", trustDisk, BLOCK_SIZE_BYTES, 64 << 10, 4), environment, this);
    }
}
