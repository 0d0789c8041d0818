package io.viewstamp.simulator.disk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of one file in the page cache, and how the disk differs from it. */
final class Inode {
    private static final int SECTOR_SIZE_BYTES = SimulatedDisk.SECTOR_SIZE_BYTES;

    private byte[] content = new byte[0];
    private int sizeBytes;
    private int durableSizeBytes;
    private long modificationStamp;

    /** The indexes of the sectors that the next sync writes. */
    private final BitSet dirtySectors = new BitSet();

    /** The sectors whose sync failed. As in Linux, they stay readable, and no later sync writes them. */
    private final BitSet droppedSectors = new BitSet();

    /** The sectors whose reads fail. */
    private final BitSet unreadableSectors = new BitSet();
    /** What the disk holds; valid only for dirty and dropped sectors. */
    private byte[] durableContent = new byte[0];

    int getSizeBytes() {
        return sizeBytes;
    }

    long getModificationStamp() {
        return modificationStamp;
    }

    /** Called for a process's writes only. Injected changes happen below the file system. */
    void advanceModificationStamp() {
        modificationStamp++;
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
        if (durableContent.length < content.length) {
            durableContent = Arrays.copyOf(durableContent, content.length);
        }
        for (int index = position / SECTOR_SIZE_BYTES; index * SECTOR_SIZE_BYTES < endPosition; index++) {
            if (!dirtySectors.get(index) && !droppedSectors.get(index)) {
                copySector(index, content, durableContent);
            }
            dirtySectors.set(index);
            droppedSectors.clear(index);
        }
        System.arraycopy(source, offset, content, position, length);
        sizeBytes = Math.max(sizeBytes, endPosition);
    }

    void sync() {
        dirtySectors.clear();
        durableSizeBytes = sizeBytes;
    }

    void failSync() {
        droppedSectors.or(dirtySectors);
        dirtySectors.clear();
    }

    /** Keeps none, all or a random subset of the unsynced sectors. */
    void losePower(RandomGenerator random) {
        int lossPercent = 50 * random.nextInt(3);
        dirtySectors.stream().filter(_ -> random.nextInt(100) < lossPercent).forEach(droppedSectors::set);
        dirtySectors.clear();
        droppedSectors.stream().forEach(index -> copySector(index, durableContent, content));
        droppedSectors.clear();
        truncate(random.nextBoolean() ? sizeBytes : random.nextInt(durableSizeBytes, sizeBytes + 1));
    }

    private static void copySector(int index, byte[] source, byte[] target) {
        System.arraycopy(source, index * SECTOR_SIZE_BYTES, target, index * SECTOR_SIZE_BYTES, SECTOR_SIZE_BYTES);
    }

    void truncate(int newSizeBytes) {
        Arrays.fill(content, newSizeBytes, content.length, (byte) 0);
        sizeBytes = newSizeBytes;
        durableSizeBytes = newSizeBytes;
    }

    void markUnreadable(int position) {
        unreadableSectors.set(position / SECTOR_SIZE_BYTES);
    }

    boolean isReadable(int position, int length) {
        int index = unreadableSectors.nextSetBit(position / SECTOR_SIZE_BYTES);
        return length == 0 || index < 0 || index * SECTOR_SIZE_BYTES >= position + length;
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
