package io.viewstamp.simulator.disk;

import io.viewstamp.storage.WatermarkStore.DiskLocation;
import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The data directory and the watermark of one machine. A process reaches them through {@link #mount}. */
public final class SimulatedDisk {
    public static final int SECTOR_SIZE_BYTES = 64;

    private final RandomGenerator random;
    private final Map<String, Inode> files = new TreeMap<>();
    private final Map<String, Inode> durableFiles = new TreeMap<>();

    /** A power loss keeps any subset of these, each atomically. */
    private final List<Consumer<Map<String, Inode>>> unsyncedChanges = new ArrayList<>();

    private final Set<String> damagedFiles = new TreeSet<>();
    final Map<Long, Long> claimIdsByRunId = new TreeMap<>();

    Map<String, Long> deposits = Map.of();

    @Nullable
    Watermark preparedWatermark;

    @Nullable
    DiskLocation diskLocation;

    final Set<Long> groupIdsWithData = new TreeSet<>();

    private @Nullable Watermark watermark;
    private @Nullable Mount mount;
    private long capacityBytes = Long.MAX_VALUE;
    private long operationCount;
    private long crashOperation = -1;
    private long failingOperation = -1;
    private Runnable onCrash = () -> {};
    private BiConsumer<String, byte[]> checkpointListener = (_, _) -> {};
    private int replacementCount;

    /** A copy of the data directory. */
    public static final class Backup {
        private final Map<String, Inode> files = new TreeMap<>();

        private Backup() {}
    }

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the view of a new process, and ends the previous one. The page cache and the watermark survive. */
    public Mount mount() {
        unmount();
        mount = new Mount(this);
        return mount;
    }

    /** Ends the process's access, and cancels its scheduled faults. */
    public void unmount() {
        if (mount != null) {
            mount.invalidate();
            mount = null;
        }
        crashOperation = -1;
        failingOperation = -1;
    }

    /** After {@code skippedCount} modifying operations, the next runs {@code action} and ends the process instead. */
    public void scheduleCrash(long skippedCount, Runnable action) {
        crashOperation = operationCount + skippedCount;
        onCrash = action;
    }

    /** After {@code skippedCount} modifying operations, the next one that can fail throws an I/O error. */
    public void scheduleFailure(long skippedCount) {
        failingOperation = operationCount + skippedCount;
    }

    public void cancelScheduledFaults() {
        crashOperation = -1;
        failingOperation = -1;
    }

    /** Sets the listener that receives the name and content of each checkpoint file when it is synced. */
    public void setCheckpointListener(BiConsumer<String, byte[]> listener) {
        checkpointListener = listener;
    }

    /** While the disk is full, a write that extends a file fails. */
    public void setFull(boolean full) {
        setCapacityBytes(full ? 0 : Long.MAX_VALUE);
    }

    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(Inode::getSizeBytes).sum();
    }

    public void losePower() {
        unmount();
        watermark = null;
        preparedWatermark = null;
        diskLocation = null;
        groupIdsWithData.clear();
        claimIdsByRunId.clear();
        deposits = Map.of();
        unsyncedChanges.removeIf(_ -> random.nextBoolean());
        syncDirectory();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(inode -> inode.losePower(random));
    }

    public Backup createBackup() {
        Backup backup = new Backup();
        files.forEach((name, inode) -> backup.files.put(name, inode.copy()));
        return backup;
    }

    /** Replaces the data directory. The watermark is not part of it. */
    public void restoreBackup(Backup backup) {
        wipe();
        backup.files.forEach((name, inode) -> files.put(name, inode.copy()));
        durableFiles.putAll(files);
    }

    public void wipe() {
        replacementCount++;
        unmount();
        files.clear();
        durableFiles.clear();
        unsyncedChanges.clear();
    }

    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    public List<String> listDamagedFiles() {
        return List.copyOf(damagedFiles);
    }

    public int getSizeBytes(String name) {
        return Objects.requireNonNull(files.get(name), name).getSizeBytes();
    }

    /** Returns no bytes if the file is absent. */
    public byte[] readFile(String name) {
        Inode inode = files.get(name);
        return inode == null ? new byte[0] : readContent(inode);
    }

    public void flipBit(String name, int position) {
        Objects.requireNonNull(files.get(name), name).flipBit(position);
    }

    /** Reads of the sector at {@code position} fail, as after a checksum mismatch in the file system. */
    public void markUnreadable(String name, int position) {
        Objects.requireNonNull(files.get(name), name).markUnreadable(position);
    }

    public void editFile(String name, Consumer<byte[]> editor) {
        Inode inode = Objects.requireNonNull(files.get(name), name);
        byte[] content = readContent(inode);
        editor.accept(content);
        inode.write(0, content, 0, content.length);
        inode.sync();
    }

    private static byte[] readContent(Inode inode) {
        byte[] content = new byte[inode.getSizeBytes()];
        inode.read(0, content, 0, content.length);
        return content;
    }

    public void truncateFile(String name, int sizeBytes) {
        Objects.requireNonNull(files.get(name), name).truncate(sizeBytes);
    }

    public void removeFile(String name) {
        files.remove(name);
        durableFiles.remove(name);
    }

    /** Counts a modifying operation that cannot fail. */
    void checkCrash() {
        if (operationCount++ == crashOperation) {
            unmount();
            onCrash.run();
            throw new SimulatedCrash();
        }
    }

    /** Counts a modifying operation that can fail. */
    void checkFaults() throws IOException {
        checkCrash();
        if (failingOperation >= 0 && operationCount > failingOperation) {
            failingOperation = -1;
            throw new InjectedIoException("Input/output error");
        }
    }

    boolean canAllocate(long sizeBytes) {
        return sizeBytes <= 0 || capacityBytes == Long.MAX_VALUE || getUsedBytes() + sizeBytes <= capacityBytes;
    }

    @Nullable
    Inode findFile(String name) {
        return files.get(name);
    }

    Inode getFile(String name) throws IOException {
        Inode inode = files.get(name);
        if (inode == null) {
            throw new NoSuchFileException(name);
        }
        return inode;
    }

    Inode getOrCreateFile(String name) throws IOException {
        if (!files.containsKey(name)) {
            Inode inode = new Inode();
            changeDirectory(directory -> directory.put(name, inode));
        }
        return getFile(name);
    }

    void changeDirectory(Consumer<Map<String, Inode>> change) throws IOException {
        checkFaults();
        change.accept(files);
        unsyncedChanges.add(change);
    }

    void syncDirectory() {
        unsyncedChanges.forEach(change -> change.accept(durableFiles));
        unsyncedChanges.clear();
    }

    void syncFile(String name, Inode inode) {
        inode.sync();
        if (name.startsWith("checkpoint-")) {
            checkpointListener.accept(name, readContent(inode));
        }
    }

    void addDamagedFile(String name) {
        damagedFiles.add(name);
    }

    @Nullable
    Watermark getWatermark() {
        return watermark;
    }

    void setWatermark(@Nullable Watermark watermark) {
        checkCrash();
        this.watermark = watermark;
    }

    /** Counts wipes and restored backups. */
    public int getReplacementCount() {
        return replacementCount;
    }
}
