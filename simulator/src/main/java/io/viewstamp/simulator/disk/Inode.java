package io.viewstamp.simulator.disk;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The content of one file in the page cache, and how the disk differs from it. */
final class Inode {
    private static final int SECTOR_SIZE_BYTES = SimulatedDisk.SECTOR_SIZE_BYTES;

    private byte[] content = new byte[0];
    private int sizeBytes;
    private int durableSizeBytes;

    /** By sector index, what the disk holds for sectors that the next sync writes. */
    private final Map<Integer, byte[]> dirtySectors = new TreeMap<>();

    /** The same for sectors whose sync failed. As in Linux, they stay readable, and no later sync writes them. */
    private final Map<Integer, byte[]> droppedSectors = new TreeMap<>();

    int getSizeBytes() {
        return sizeBytes;
    }

    void read(int position, byte[] target, int offset, int length) {
        System.arraycopy(content, position, target, offset, length);
    }

    void write(int position, byte[] source, int offset, int length) {
        int endPosition = position + length;
        if (endPosition > content.length) {
            int capacity = Math.ceilDiv(endPosition, SECTOR_SIZE_BYTES) * SECTOR_SIZE_BYTES;
            content = Arrays.copyOf(content, Math.max(capacity, 2 * content.length));
        }
        for (int index = position / SECTOR_SIZE_BYTES; index * SECTOR_SIZE_BYTES < endPosition; index++) {
            byte[] dropped = droppedSectors.remove(index);
            int start = index * SECTOR_SIZE_BYTES;
            dirtySectors.putIfAbsent(
                    index, dropped != null ? dropped : Arrays.copyOfRange(content, start, start + SECTOR_SIZE_BYTES));
        }
        System.arraycopy(source, offset, content, position, length);
        sizeBytes = Math.max(sizeBytes, endPosition);
    }

    void sync() {
        dirtySectors.clear();
        durableSizeBytes = sizeBytes;
    }

    void failSync() {
        droppedSectors.putAll(dirtySectors);
        dirtySectors.clear();
    }

    /** Keeps none, all or a random subset of the unsynced sectors. */
    void losePower(RandomGenerator random) {
        int lossPercent = 50 * random.nextInt(3);
        dirtySectors.values().removeIf(_ -> random.nextInt(100) >= lossPercent);
        failSync();
        droppedSectors.forEach(
                (index, sector) -> System.arraycopy(sector, 0, content, index * SECTOR_SIZE_BYTES, sector.length));
        droppedSectors.clear();
        truncate(random.nextBoolean() ? sizeBytes : random.nextInt(durableSizeBytes, sizeBytes + 1));
    }

    void truncate(int newSizeBytes) {
        Arrays.fill(content, newSizeBytes, content.length, (byte) 0);
        sizeBytes = newSizeBytes;
        durableSizeBytes = newSizeBytes;
    }

    void flipBit(int position) {
        content[position] ^= 0x10;
    }

    /** Returns a fully synced copy of the cached content. */
    Inode copy() {
        Inode copy = new Inode();
        copy.content = content.clone();
        copy.sizeBytes = sizeBytes;
        copy.durableSizeBytes = sizeBytes;
        return copy;
    }
}
