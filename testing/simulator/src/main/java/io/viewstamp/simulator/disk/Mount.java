package io.viewstamp.simulator.disk;

import io.viewstamp.storage.DataDirectory;
import io.viewstamp.storage.DataFile;
import io.viewstamp.storage.StorageRefusedException;
import io.viewstamp.storage.WatermarkStore;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link SimulatedDisk}. After the process has ended, every operation throws. */
public final class Mount implements DataDirectory, WatermarkStore {
    private final SimulatedDisk disk;
    private boolean valid = true;
    private boolean locked;

    Mount(SimulatedDisk disk) {
        this.disk = disk;
    }

    void invalidate() {
        valid = false;
    }

    private SimulatedDisk getDisk() {
        if (!valid) {
            throw new SimulatedCrash();
        }
        return disk;
    }

    @Override
    public Closeable lock() throws IOException {
        if (locked) {
            throw new StorageRefusedException(this + " is already open");
        }
        locked = true;
        return () -> locked = false;
    }

    @Override
    public String getPath() {
        return "/data";
    }

    /** A simulated machine has one data directory. */
    @Override
    public @Nullable DataDirectory findDirectory(String path) {
        return path.equals(getPath()) ? this : null;
    }

    @Override
    public List<String> listFiles() {
        return getDisk().listFiles();
    }

    @Override
    public @Nullable FileStatus findStatus(String name) {
        Inode inode = getDisk().findFile(name);
        return inode == null ? null : new FileStatus(inode, inode.getSizeBytes(), inode.getModificationStamp());
    }

    @Override
    public DataFile openForBlockReading(String name) throws IOException {
        return openForReading(name);
    }

    @Override
    public DataFile openForReading(String name) throws IOException {
        return new OpenFile(name, getDisk().getFile(name));
    }

    @Override
    public DataFile openForWriting(String name) throws IOException {
        return new OpenFile(name, getDisk().getOrCreateFile(name));
    }

    @Override
    public DataFile openForBlockWriting(String name) throws IOException {
        return openForWriting(name);
    }

    @Override
    public void rename(String source, String target) throws IOException {
        Inode inode = getDisk().getFile(source);
        disk.changeDirectory(directory -> {
            directory.remove(source);
            directory.put(target, inode);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        getDisk().changeDirectory(directory -> directory.remove(name));
    }

    @Override
    public void preserveDamaged(String name) throws IOException {
        getDisk().checkFaults();
        disk.addDamagedFile(name);
    }

    @Override
    public void sync() throws IOException {
        getDisk().checkFaults();
        disk.syncDirectory();
    }

    @Override
    public @Nullable Watermark read() {
        return getDisk().getWatermark();
    }

    @Override
    public @Nullable Watermark readPrepared() {
        return getDisk().preparedWatermark;
    }

    @Override
    public @Nullable DiskLocation readDiskLocation() {
        return getDisk().diskLocation;
    }

    @Override
    public void storeDiskLocation(DiskLocation location) {
        getDisk().diskLocation = location;
    }

    @Override
    public Set<Long> readGroupIds() {
        return Set.copyOf(getDisk().groupIdsWithData);
    }

    @Override
    public void storeGroupIds(Set<Long> groupIds) {
        getDisk().groupIdsWithData.clear();
        getDisk().groupIdsWithData.addAll(groupIds);
    }

    @Override
    public void addGroupId(long groupId) {
        getDisk().groupIdsWithData.add(groupId);
    }

    @Override
    public void prepare(Watermark watermark) {
        getDisk().preparedWatermark = watermark;
    }

    @Override
    public void activatePrepared() {
        getDisk().claimIdsByRunId.clear();
        create(Objects.requireNonNull(readPrepared()));
        disk.preparedWatermark = null;
    }

    @Override
    public long reserveClaimId(long runId, long newClaimId) {
        return getDisk().claimIdsByRunId.computeIfAbsent(runId, _ -> newClaimId);
    }

    @Override
    public void storeDeposits(Map<String, Long> runIdsByNode) {
        getDisk().deposits = runIdsByNode;
    }

    @Override
    public Map<String, Long> takeDeposits() {
        Map<String, Long> runIdsByNode = getDisk().deposits;
        disk.deposits = Map.of();
        return runIdsByNode;
    }

    public void create(Watermark watermark) {
        getDisk().setWatermark(watermark);
    }

    @Override
    public void advance(long frameSequence) {
        Watermark previous = Objects.requireNonNull(read());
        disk.setWatermark(new Watermark(previous.runNumber(), previous.runId(), frameSequence));
    }

    @Override
    public void delete() {
        getDisk().setWatermark(null);
    }

    @Override
    public String toString() {
        return "simulated data directory";
    }

    private final class OpenFile implements DataFile {
        private final String name;
        private final Inode inode;

        OpenFile(String name, Inode inode) {
            this.name = name;
            this.inode = inode;
        }

        @Override
        public long getSizeBytes() {
            return inode.getSizeBytes();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            if (position + length > inode.getSizeBytes()) {
                throw new EOFException("position=" + (position + length) + " exceeds size=" + inode.getSizeBytes());
            }
            if (!inode.isReadable((int) position, length)) {
                throw new InjectedIoException("Input/output error");
            }
            inode.read((int) position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            getDisk().checkFaults();
            if (!disk.canAllocate(position + length - inode.getSizeBytes())) {
                throw new InjectedIoException("No space left on device");
            }
            inode.write((int) position, source, offset, length);
            inode.advanceModificationStamp();
        }

        @Override
        public void sync() throws IOException {
            try {
                getDisk().checkFaults();
            } catch (IOException e) {
                inode.failSync();
                throw e;
            }
            disk.syncFile(name, inode);
        }

        @Override
        public void close() {}
    }
}
