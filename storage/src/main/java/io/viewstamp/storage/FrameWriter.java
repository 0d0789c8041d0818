package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts a stream of records into frames, and writes and syncs them to a sequence of segments. WAL executor only. */
@SuppressWarnings("ByteBufferBackingArray")
final class FrameWriter implements Closeable {
    static final long FIRST_FRAME_SEQUENCE = 1;

    /** Bounds the open files during the start of a run. */
    private static final int MAX_UNSYNCED_FILE_COUNT = 64;

    private final StorageOptions options;
    private final SegmentPool pool;
    private final long runId;
    private final SyncListener listener;
    private final ByteBuffer frame;
    private final ByteBuffer scratch = ByteBuffer.allocate(Long.BYTES);

    /** The segments that replay may need, oldest first; the last is being written. */
    private final Deque<Segment> segments = new ArrayDeque<>();

    private @Nullable DataFile file;

    /** No replay reads the first frames of a run before {@link #finishStart}, so they need no sync of their own. */
    private boolean isStarting = true;

    /** The segments that the start has filled. */
    private final Deque<DataFile> unsyncedFiles = new ArrayDeque<>();

    private int filePosition;
    private long frameSequence = FIRST_FRAME_SEQUENCE;
    private int firstRecordOffset = FrameHeader.NONE;
    private long segmentIndex = -1;

    interface SyncListener {
        void onFrameSynced(long frameSequence) throws IOException;
    }

    private record Segment(int number, long firstFrameSequence) {}

    FrameWriter(StorageOptions options, SegmentPool pool, long runId, SyncListener listener) {
        this.options = options;
        this.pool = pool;
        this.runId = runId;
        this.listener = listener;
        frame = ByteBuffer.allocate(Math.min(FrameHeader.MAX_FRAME_SIZE_BYTES, options.segmentSizeBytes()));
    }

    void openFirstSegment() throws IOException {
        openSegment(pool.acquireSegment());
        resetFrame();
    }

    /** Returns the number of segments that this run has filled. */
    long getSegmentIndex() {
        return segmentIndex;
    }

    long getOldestSegmentIndex() {
        return segmentIndex - segments.size() + 1;
    }

    long getOldestFrameSequence() {
        return segments.getFirst().firstFrameSequence();
    }

    long getSyncedFrameSequence() {
        return frameSequence - 1;
    }

    /** Forgets the segments before {@code index}, and returns their numbers. */
    List<Integer> removeSegmentsBefore(long index) {
        List<Integer> numbers = new ArrayList<>();
        while (getOldestSegmentIndex() < index) {
            numbers.add(segments.removeFirst().number());
        }
        return numbers;
    }

    void beginRecord() throws IOException {
        if (!frame.hasRemaining()) {
            syncFrame();
        }
        if (firstRecordOffset == FrameHeader.NONE) {
            firstRecordOffset = frame.position() - FrameHeader.SIZE_BYTES;
        }
    }

    void writeInt(int value) throws IOException {
        if (frame.remaining() >= Integer.BYTES) {
            frame.putInt(value);
        } else {
            writeBytes(scratch.putInt(0, value).array(), Integer.BYTES);
        }
    }

    void writeLong(long value) throws IOException {
        if (frame.remaining() >= Long.BYTES) {
            frame.putLong(value);
        } else {
            writeBytes(scratch.putLong(0, value).array(), Long.BYTES);
        }
    }

    void writeBytes(byte[] bytes) throws IOException {
        writeBytes(bytes, bytes.length);
    }

    private void writeBytes(byte[] bytes, int length) throws IOException {
        int offset = 0;
        while (offset < length) {
            if (!frame.hasRemaining()) {
                syncFrame();
            }
            int count = Math.min(length - offset, frame.remaining());
            frame.put(bytes, offset, count);
            offset += count;
        }
    }

    /** Writes the buffered bytes and, once the run has started, syncs them. */
    void syncFrame() throws IOException {
        int payloadSizeBytes = frame.position() - FrameHeader.SIZE_BYTES;
        int frameSizeBytes = Math.ceilDiv(frame.position(), options.blockSizeBytes()) * options.blockSizeBytes();
        boolean fillsSegment = filePosition + frameSizeBytes == options.segmentSizeBytes();
        int nextSegmentNumber = fillsSegment ? pool.acquireSegment() : FrameHeader.NONE;
        byte[] bytes = frame.array();
        Arrays.fill(bytes, frame.position(), frameSizeBytes, (byte) 0);
        int payloadChecksum = Checksums.computeChecksum(bytes, FrameHeader.SIZE_BYTES, payloadSizeBytes);
        new FrameHeader(runId, frameSequence, payloadSizeBytes, firstRecordOffset, nextSegmentNumber, payloadChecksum)
                .encode(bytes);
        DataFile output = Objects.requireNonNull(file);
        output.write(filePosition, bytes, 0, frameSizeBytes);
        if (!isStarting) {
            output.sync();
            listener.onFrameSynced(frameSequence);
        }
        frameSequence++;
        filePosition += frameSizeBytes;
        if (fillsSegment) {
            openSegment(nextSegmentNumber);
        }
        resetFrame();
    }

    /** Returns true once the next segment should be prepared. An idle node never gets there. */
    boolean isSpareNeeded() {
        return segmentIndex > 0 || filePosition >= options.segmentSizeBytes() / 2;
    }

    /** Writes the buffered bytes, and syncs every frame so far. From now on, each frame is synced and reported. */
    void finishStart() throws IOException {
        syncFrame();
        syncFilledSegments();
        Objects.requireNonNull(file).sync();
        isStarting = false;
    }

    private void syncFilledSegments() throws IOException {
        while (!unsyncedFiles.isEmpty()) {
            try (DataFile filled = unsyncedFiles.remove()) {
                filled.sync();
            }
        }
    }

    private void openSegment(int segmentNumber) throws IOException {
        if (isStarting && file != null) {
            unsyncedFiles.add(file);
            file = null;
            if (unsyncedFiles.size() == MAX_UNSYNCED_FILE_COUNT) {
                syncFilledSegments();
            }
        }
        closeFile();
        file = pool.openSegment(segmentNumber);
        filePosition = 0;
        segmentIndex++;
        segments.addLast(new Segment(segmentNumber, frameSequence));
    }

    private void resetFrame() {
        frame.clear()
                .limit(Math.min(frame.capacity(), options.segmentSizeBytes() - filePosition))
                .position(FrameHeader.SIZE_BYTES);
        firstRecordOffset = FrameHeader.NONE;
    }

    @Override
    public void close() throws IOException {
        try (Closeable _ = this::closeFile) {
            while (!unsyncedFiles.isEmpty()) {
                unsyncedFiles.remove().close();
            }
        }
    }

    private void closeFile() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
