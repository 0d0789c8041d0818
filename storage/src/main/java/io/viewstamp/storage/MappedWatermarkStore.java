package io.viewstamp.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A watermark in a memory-mapped file. The file must be on tmpfs: on a disk it could be restored from an old copy
 * together with the data directory. It holds a format tag, the boot id, the run and the position.
 */
public final class MappedWatermarkStore implements WatermarkStore {
    private static final Logger LOG = LoggerFactory.getLogger(MappedWatermarkStore.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long MAGIC_AND_VERSION = 0x5653574D_00000001L;
    private static final int SEQUENCE_OFFSET = 40;
    private static final int SIZE_BYTES = SEQUENCE_OFFSET + Long.BYTES;

    private final Path file;
    private final UUID bootId;
    private @Nullable ByteBuffer mapping;

    MappedWatermarkStore(Path runtimeDirectory, UUID bootId) {
        this.file = runtimeDirectory.resolve("watermark");
        this.bootId = bootId;
    }

    /**
     * Creates {@code runtimeDirectory}, which only this node may use. Returns {@link WatermarkStore#NONE} if it cannot
     * be created or is not on tmpfs, or if the system has no boot id.
     */
    public static WatermarkStore open(Path runtimeDirectory) {
        String reason;
        try {
            Files.createDirectories(runtimeDirectory);
            String type = Files.getFileStore(runtimeDirectory).type();
            if (type.equals("tmpfs")) {
                return new MappedWatermarkStore(
                        runtimeDirectory,
                        UUID.fromString(Files.readString(BOOT_ID_FILE).strip()));
            }
            reason = "its file system is " + type + ", not tmpfs";
        } catch (IOException | IllegalArgumentException e) {
            reason = e.toString();
        }
        LOG.warn(
                "Runtime directory {} cannot hold the sync watermark ({}), so a restart after a crash needs recovery",
                runtimeDirectory,
                reason);
        return NONE;
    }

    @Override
    public @Nullable Watermark read() throws IOException {
        ByteBuffer buffer;
        try {
            buffer = ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (NoSuchFileException e) {
            return null;
        }
        if (buffer.capacity() != SIZE_BYTES || buffer.getLong() != MAGIC_AND_VERSION) {
            LOG.warn("Ignoring the sync watermark {}: unknown format", file);
            return null;
        }
        return bootId.equals(new UUID(buffer.getLong(), buffer.getLong()))
                ? new Watermark(buffer.getLong(), buffer.getLong(), buffer.getLong())
                : null;
    }

    @Override
    public void create(Watermark watermark) throws IOException {
        Path temporaryFile = file.resolveSibling("watermark.tmp");
        Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Files.write(
                temporaryFile,
                ByteBuffer.allocate(SIZE_BYTES)
                        .putLong(MAGIC_AND_VERSION)
                        .putLong(bootId.getMostSignificantBits())
                        .putLong(bootId.getLeastSignificantBits())
                        .putLong(watermark.runNumber())
                        .putLong(watermark.runId())
                        .putLong(watermark.frameSequence())
                        .array());
        try (FileChannel channel = FileChannel.open(temporaryFile, READ, WRITE)) {
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** One aligned store, which a killed process cannot leave half done. */
    @Override
    public void advance(long frameSequence) {
        LONG_VIEW.setVolatile(Objects.requireNonNull(mapping), SEQUENCE_OFFSET, frameSequence);
    }

    @Override
    public void delete() throws IOException {
        Files.deleteIfExists(file);
    }
}
