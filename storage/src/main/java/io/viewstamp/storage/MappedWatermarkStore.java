package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    private static final String WATERMARK_FILE_NAME = "watermark";
    private static final String PREPARED_FILE_NAME = "watermark.tmp";
    private static final String CLAIM_FILE_NAME = "watermark.claim";
    private static final String LOCATION_FILE_NAME = "watermark.disk";
    private static final String GROUPS_FILE_NAME = "watermark.groups";
    private static final String DEPOSIT_FILE_PREFIX = "watermark.deposit-";
    private static final String OWNER_FILE_PREFIX = "watermark.owner-";

    private final Path directory;
    private final UUID bootId;
    private Closeable directoryLock = () -> {};

    /** Null if the run has no watermark. */
    private @Nullable ByteBuffer mapping;

    MappedWatermarkStore(Path runtimeDirectory, UUID bootId) {
        this.directory = runtimeDirectory;
        this.bootId = bootId;
    }

    /**
     * Creates and locks {@code runtimeDirectory}. Returns {@link WatermarkStore#NONE} if it cannot be created or is not
     * on tmpfs, or if the system has no boot id.
     *
     * @throws StorageRefusedException if another node is using the directory
     */
    public static WatermarkStore open(Path runtimeDirectory, String nodeName) throws StorageRefusedException {
        String reason;
        try {
            Files.createDirectories(runtimeDirectory);
            String type = Files.getFileStore(runtimeDirectory).type();
            if (type.equals("tmpfs")) {
                var store = new MappedWatermarkStore(
                        runtimeDirectory,
                        UUID.fromString(Files.readString(BOOT_ID_FILE).strip()));
                store.acquireDirectory(nodeName);
                return store;
            }
            reason = "its file system is " + type + ", not tmpfs";
        } catch (StorageRefusedException e) {
            throw e;
        } catch (IOException | IllegalArgumentException e) {
            reason = e.toString();
        }
        logUnusableDirectory(runtimeDirectory, reason);
        return NONE;
    }

    private static void logUnusableDirectory(Path runtimeDirectory, String reason) {
        LOG.warn(
                "Runtime directory {} cannot hold the sync watermark ({}), so a restart after a crash needs recovery",
                runtimeDirectory,
                reason);
    }

    /** Discards the watermark of another node, which would prove this node's disk old. */
    void acquireDirectory(String nodeName) throws IOException {
        directoryLock = FileLocks.lockFile(directory, "watermark.lock", "runtime directory " + directory);
        // An empty file needs no space.
        Path ownerFile = directory.resolve(OWNER_FILE_PREFIX + UUID.nameUUIDFromBytes(nodeName.getBytes(UTF_8)));
        try (DirectoryStream<Path> ownerFiles = Files.newDirectoryStream(directory, OWNER_FILE_PREFIX + "*")) {
            for (Path file : ownerFiles) {
                if (!file.equals(ownerFile)) {
                    LOG.warn("Discarding the sync watermark of another node in runtime directory {}", directory);
                    delete();
                    takeDeposits();
                    Files.deleteIfExists(directory.resolve(LOCATION_FILE_NAME));
                    Files.delete(file);
                }
            }
            Files.write(ownerFile, new byte[0]);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public @Nullable Watermark read() throws IOException {
        return readFile(WATERMARK_FILE_NAME);
    }

    @Override
    public @Nullable Watermark readPrepared() throws IOException {
        return readFile(PREPARED_FILE_NAME);
    }

    private @Nullable Watermark readFile(String name) throws IOException {
        Path file = directory.resolve(name);
        if (Files.isDirectory(file)) {
            throw new StorageRefusedException(file + " is a directory, but must be a regular file; remove it");
        }
        ByteBuffer buffer;
        try {
            buffer = ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (NoSuchFileException e) {
            return null;
        }
        if (buffer.capacity() != SIZE_BYTES || buffer.getLong() != MAGIC_AND_VERSION) {
            LOG.warn("Ignoring {}: unknown format", file);
            return null;
        }
        return bootId.equals(new UUID(buffer.getLong(), buffer.getLong()))
                ? new Watermark(buffer.getLong(), buffer.getLong(), buffer.getLong())
                : null;
    }

    /** The file holds the id, and then the path in UTF-8. */
    @Override
    public @Nullable DiskLocation readDiskLocation() throws IOException {
        Path file = directory.resolve(LOCATION_FILE_NAME);
        ByteBuffer buffer = ByteBuffer.wrap(Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0]);
        return buffer.remaining() <= Long.BYTES
                ? null
                : new DiskLocation(buffer.getLong(), UTF_8.decode(buffer).toString());
    }

    @Override
    public void storeDiskLocation(DiskLocation location) throws IOException {
        // An interrupted write leaves an empty file, so an unchanged location is not written again.
        if (!location.equals(readDiskLocation())) {
            byte[] path = location.path().getBytes(UTF_8);
            writeOrDeleteFile(
                    LOCATION_FILE_NAME,
                    ByteBuffer.allocate(Long.BYTES + path.length)
                            .putLong(location.diskId())
                            .put(path)
                            .array());
        }
    }

    @Override
    public @Nullable Set<Long> readGroupIds() throws IOException {
        Path file = directory.resolve(GROUPS_FILE_NAME);
        if (!Files.isRegularFile(file)) {
            return null;
        }
        LongBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer();
        return IntStream.range(0, buffer.limit()).mapToObj(buffer::get).collect(Collectors.toSet());
    }

    @Override
    public void storeGroupIds(Set<Long> groupIds) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(groupIds.size() * Long.BYTES);
        groupIds.forEach(buffer::putLong);
        writeOrDeleteFile(GROUPS_FILE_NAME, buffer.array());
    }

    @Override
    public void addGroupId(long groupId) throws IOException {
        Path file = directory.resolve(GROUPS_FILE_NAME);
        try {
            Files.write(file, ByteBuffer.allocate(Long.BYTES).putLong(groupId).array(), APPEND);
        } catch (IOException e) {
            LOG.debug("Cannot append to {}, so the watermark applies to all groups", file, e);
            Files.deleteIfExists(file);
        }
    }

    private void writeOrDeleteFile(String name, Watermark watermark) throws IOException {
        writeOrDeleteFile(
                name,
                ByteBuffer.allocate(SIZE_BYTES)
                        .putLong(MAGIC_AND_VERSION)
                        .putLong(bootId.getMostSignificantBits())
                        .putLong(bootId.getLeastSignificantBits())
                        .putLong(watermark.runNumber())
                        .putLong(watermark.runId())
                        .putLong(watermark.frameSequence())
                        .array());
    }

    /** Leaves no file if the write fails, as on a full tmpfs. That costs at most a recovery. */
    private void writeOrDeleteFile(String name, byte[] content) throws IOException {
        Path file = directory.resolve(name);
        try {
            Files.createDirectories(directory);
            Files.write(file, content);
        } catch (IOException e) {
            logUnusableDirectory(directory, e.toString());
            Files.deleteIfExists(file);
        }
    }

    @Override
    public void prepare(Watermark watermark) throws IOException {
        writeOrDeleteFile(PREPARED_FILE_NAME, watermark);
    }

    @Override
    public void activatePrepared() throws IOException {
        Files.deleteIfExists(directory.resolve(CLAIM_FILE_NAME));
        mapping = null;
        Path preparedFile = directory.resolve(PREPARED_FILE_NAME);
        if (!Files.exists(preparedFile)) {
            // The previous run's watermark would prove a copy of that run current.
            delete();
            return;
        }
        try (FileChannel channel = FileChannel.open(preparedFile, READ, WRITE)) {
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
        }
        Files.move(preparedFile, directory.resolve(WATERMARK_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    /** The file has the format of a watermark, with the claim id as its frame sequence. */
    @Override
    public long reserveClaimId(long runId, long newClaimId) throws IOException {
        Watermark claim = readFile(CLAIM_FILE_NAME);
        if (claim != null && claim.runId() == runId) {
            return claim.frameSequence();
        }
        writeOrDeleteFile(CLAIM_FILE_NAME, new Watermark(0, runId, newClaimId));
        return newClaimId;
    }

    /** Each file is named after its node, and has the format of a watermark. */
    @Override
    public void storeDeposits(Map<String, Long> runIdsByNode) throws IOException {
        for (Map.Entry<String, Long> deposit : runIdsByNode.entrySet()) {
            writeOrDeleteFile(
                    DEPOSIT_FILE_PREFIX + URLEncoder.encode(deposit.getKey(), UTF_8),
                    new Watermark(0, deposit.getValue(), 0));
        }
    }

    @Override
    public Map<String, Long> takeDeposits() throws IOException {
        Map<String, Long> runIdsByNode = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, DEPOSIT_FILE_PREFIX + "*")) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                Watermark deposit = readFile(name);
                Files.delete(file);
                if (deposit != null) {
                    runIdsByNode.put(
                            URLDecoder.decode(name.substring(DEPOSIT_FILE_PREFIX.length()), UTF_8), deposit.runId());
                }
            }
        } catch (NoSuchFileException e) {
            LOG.debug("Runtime directory {} was deleted", directory, e);
        }
        return runIdsByNode;
    }

    /** One aligned store, which a killed process cannot leave half done. */
    @Override
    public void advance(long frameSequence) {
        if (mapping != null) {
            LONG_VIEW.setVolatile(mapping, SEQUENCE_OFFSET, frameSequence);
        }
    }

    @Override
    public void delete() throws IOException {
        Files.deleteIfExists(directory.resolve(WATERMARK_FILE_NAME));
    }

    @Override
    public void close() throws IOException {
        directoryLock.close();
    }
}
