package io.viewstamp.collections;

import static io.viewstamp.collections.ChunkPool.CHUNK_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A deque of byte strings, stored contiguously in pooled chunks. Elements are copied in and out, so no caller holds a
 * reference into a chunk. An element keeps its index when earlier ones are removed.
 */
public final class PackedDeque {
    /** Stands for a chunk that only referenced elements cover. */
    private static final byte[] UNALLOCATED = {};

    /** Of the first chunk until it is full, because most deques of a node with many groups stay nearly empty. */
    private static final int SMALL_CHUNK_BYTES = 512;

    /** The start offset of each element, followed by the end offset of the last. Offsets count from the creation. */
    private final LongDeque offsets;

    /** From the chunk that contains the first offset on. */
    private final List<byte[]> chunks;

    /** Runs of elements that were not copied, by the index of the first. They take offsets, but no chunks. */
    private final NavigableMap<Long, List<byte[]>> referencedRuns = new TreeMap<>();

    // The first and the last of the offsets, so that an append reads no old page of them.
    private long firstOffset;
    private long endOffset;

    /** The chunk that contains {@link #endOffset}, if the last change has written to it. */
    private byte[] lastChunk = UNALLOCATED;

    private int openSnapshotCount;

    /** A snapshot may read the bytes below this offset, so they are neither overwritten nor returned to the pool. */
    private long sharedEndOffset;

    private long retainedBytes;

    public PackedDeque(long firstIndex) {
        offsets = new LongDeque(firstIndex);
        chunks = new ArrayList<>();
        offsets.addLast(0);
    }

    /** Shares the chunks of {@code original}. */
    private PackedDeque(PackedDeque original) {
        offsets = original.offsets.copy();
        chunks = new ArrayList<>(original.chunks);
        firstOffset = original.firstOffset;
        endOffset = original.endOffset;
        original.referencedRuns.forEach((firstIndex, run) -> referencedRuns.put(firstIndex, new ArrayList<>(run)));
    }

    public long getFirstIndex() {
        return offsets.getFirstIndex();
    }

    /** Returns the index of the next element to be added. */
    public long getEndIndex() {
        return offsets.getEndIndex() - 1;
    }

    /** Returns the total length of the elements at {@code index} and above. */
    public long getBytesFrom(long index) {
        return endOffset - (index == getFirstIndex() ? firstOffset : offsets.get(index));
    }

    public byte[] get(long index) {
        return getPrefix(index, Integer.MAX_VALUE);
    }

    /** As {@link #get}, but an element that was added by reference is not copied. */
    public byte[] getOriginal(long index) {
        Map.Entry<Long, List<byte[]>> run = findRun(index);
        return run == null ? get(index) : run.getValue().get((int) (index - run.getKey()));
    }

    /** Returns the length of the removed elements that open snapshots keep in memory. */
    public long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns at most the first {@code maxBytes} of an element. */
    public byte[] getPrefix(long index, int maxBytes) {
        Map.Entry<Long, List<byte[]>> run = findRun(index);
        if (run != null) {
            byte[] referenced = run.getValue().get((int) (index - run.getKey()));
            return Arrays.copyOf(referenced, Math.min(maxBytes, referenced.length));
        }
        long offset = offsets.get(index);
        byte[] element = new byte[(int) Math.min(maxBytes, offsets.get(index + 1) - offset)];
        copyBytes(offset, element, element.length);
        return element;
    }

    private void copyBytes(long offset, byte[] target, int byteCount) {
        int chunkIndex = getChunkIndex(offset);
        int position = (int) (offset % CHUNK_BYTES);
        for (int copiedBytes = 0; copiedBytes < byteCount; position = 0) {
            int length = Math.min(byteCount - copiedBytes, CHUNK_BYTES - position);
            System.arraycopy(chunks.get(chunkIndex++), position, target, copiedBytes, length);
            copiedBytes += length;
        }
    }

    public void addLast(byte[] element) {
        int position = (int) (endOffset % CHUNK_BYTES);
        if (element.length < lastChunk.length - position) {
            System.arraycopy(element, 0, lastChunk, position, element.length);
        } else {
            copyIntoChunks(element);
        }
        endOffset += element.length;
        offsets.addLast(endOffset);
    }

    private void copyIntoChunks(byte[] element) {
        int chunkIndex = getChunkIndex(endOffset);
        int position = (int) (endOffset % CHUNK_BYTES);
        for (int copiedBytes = 0; copiedBytes < element.length; position = 0) {
            if (chunkIndex == chunks.size()) {
                chunks.add(UNALLOCATED);
            }
            int length = Math.min(element.length - copiedBytes, CHUNK_BYTES - position);
            byte[] chunk = chunks.get(chunkIndex);
            if (chunk.length < position + length) {
                byte[] larger = endOffset + element.length <= SMALL_CHUNK_BYTES
                        ? new byte[SMALL_CHUNK_BYTES]
                        : ChunkPool.acquireChunk();
                System.arraycopy(chunk, 0, larger, 0, chunk.length);
                chunks.set(chunkIndex, larger);
            }
            System.arraycopy(element, copiedBytes, chunks.get(chunkIndex++), position, length);
            copiedBytes += length;
        }
        int lastIndex = getChunkIndex(endOffset + element.length);
        lastChunk = lastIndex < chunks.size() ? chunks.get(lastIndex) : UNALLOCATED;
    }

    /** Adds {@code element} without copying it. It must not change while it is in this deque. */
    public void addLastByReference(byte[] element) {
        long index = getEndIndex();
        Map.Entry<Long, List<byte[]>> run = findRun(index - 1);
        referencedRuns
                .computeIfAbsent(run == null ? index : run.getKey(), _ -> new ArrayList<>())
                .add(element);
        endOffset += element.length;
        lastChunk = UNALLOCATED;
        offsets.addLast(endOffset);
        while (chunks.size() < getChunkIndex(endOffset)) {
            chunks.add(UNALLOCATED);
        }
    }

    private Map.@Nullable Entry<Long, List<byte[]>> findRun(long index) {
        Map.Entry<Long, List<byte[]>> run = referencedRuns.isEmpty() ? null : referencedRuns.floorEntry(index);
        return run != null && index - run.getKey() < run.getValue().size() ? run : null;
    }

    /** Removes the last element, which must be newer than every open snapshot. */
    public void removeLast() {
        long index = getEndIndex() - 1;
        long offset = offsets.get(index);
        if (offset < sharedEndOffset) {
            throw new IllegalStateException("the element at index=" + index + " is part of an open snapshot");
        }
        Map.Entry<Long, List<byte[]>> run = findRun(index);
        if (run != null) {
            run.getValue().removeLast();
            referencedRuns.remove(index);
        }
        offsets.removeFrom(index + 1);
        endOffset = offset;
        lastChunk = UNALLOCATED;
        while (chunks.size() > getChunkIndex(offset) + 1) {
            ChunkPool.releaseChunk(chunks.removeLast());
        }
    }

    public void removeBefore(long index) {
        retainedBytes += Math.max(0, Math.min(sharedEndOffset, offsets.get(index)) - firstOffset);
        if (!referencedRuns.isEmpty()) {
            removeReferencesBefore(index);
        }
        List<byte[]> removedChunks = chunks.subList(0, getChunkIndex(offsets.get(index)));
        long chunkOffset = firstOffset / CHUNK_BYTES * CHUNK_BYTES;
        for (byte[] chunk : removedChunks) {
            if (chunkOffset >= sharedEndOffset) {
                ChunkPool.releaseChunk(chunk);
            }
            chunkOffset += CHUNK_BYTES;
        }
        removedChunks.clear();
        offsets.removeBefore(index);
        firstOffset = offsets.get(index);
    }

    private void removeReferencesBefore(long index) {
        Map.Entry<Long, List<byte[]>> run = findRun(index);
        referencedRuns.headMap(index).clear();
        if (run != null) {
            run.getValue().subList(0, (int) (index - run.getKey())).clear();
            referencedRuns.put(index, run.getValue());
        }
    }

    private int getChunkIndex(long offset) {
        return (int) (offset / CHUNK_BYTES - firstOffset / CHUNK_BYTES);
    }

    /** Captures the current elements without copying their bytes. */
    public Snapshot takeSnapshot() {
        openSnapshotCount++;
        sharedEndOffset = endOffset;
        return new Snapshot(new PackedDeque(this));
    }

    /** Elements that any thread may read while the deque changes. */
    public final class Snapshot {
        private final PackedDeque elements;
        private volatile boolean released;

        private Snapshot(PackedDeque elements) {
            this.elements = elements;
        }

        public byte[] get(long index) {
            requireOpen(index);
            return elements.get(index);
        }

        public int getLength(long index) {
            return (int) (elements.offsets.get(index + 1) - elements.offsets.get(index));
        }

        /** Returns an array that starts with the element: {@code buffer} where possible, and otherwise a new one. */
        public byte[] readElement(long index, byte[] buffer) {
            requireOpen(index);
            int length = getLength(index);
            if (length > buffer.length || elements.findRun(index) != null) {
                return elements.get(index);
            }
            elements.copyBytes(elements.offsets.get(index), buffer, length);
            return buffer;
        }

        private void requireOpen(long index) {
            if (released) {
                throw new IllegalStateException("index=" + index + " is read from a released snapshot");
            }
        }

        /** Permits the reuse of the chunks. Optional; called on the deque's thread, after the last read. */
        public void release() {
            if (!released) {
                released = true;
                if (--openSnapshotCount == 0) {
                    sharedEndOffset = 0;
                    retainedBytes = 0;
                }
            }
        }
    }
}
