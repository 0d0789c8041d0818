package io.viewstamp.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/**
 * The frames of a run that have a valid header, in sequence order. Every block of every segment is
 * examined, so frames beyond a damaged one are found, which is what tells corruption from a torn tail.
 */
final class FrameIndex {
    private final List<Frame> frames = new ArrayList<>();
    private final Set<String> completeFiles = new TreeSet<>();
    private final WalRun run;

    record Frame(FrameHeader header, String fileName, long position) {}

    /** @param isComplete the file has its full size, and every block is readable */
    private record Segment(String fileName, List<Frame> frames, boolean isComplete) {}

    FrameIndex(DataDirectory directory, List<String> fileNames, WalRun run, Executor executor) throws IOException {
        this.run = run;
        List<String> segmentNames = fileNames.stream()
                .filter(name -> SegmentPool.isSegmentOfRun(name, run.number()))
                .toList();
        List<Segment> segments = ParallelReads.readAll(executor, segmentNames, name -> {
            try (DataFile file = directory.openForReading(name)) {
                return scanSegment(name, file);
            }
        });
        for (Segment segment : segments) {
            frames.addAll(segment.frames());
            if (segment.isComplete()) {
                completeFiles.add(segment.fileName());
            }
        }
        frames.sort(Comparator.comparingLong(frame -> frame.header.sequence()));
    }

    private Segment scanSegment(String name, DataFile file) throws IOException {
        long sizeBytes = file.getSizeBytes();
        boolean isComplete = sizeBytes == run.segmentSizeBytes();
        List<Frame> segmentFrames = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(sizeBytes, 256 << 10));
        for (long position = 0; position < sizeBytes; position += buffer.capacity()) {
            int length = (int) Math.min(buffer.capacity(), sizeBytes - position);
            boolean readable = file.tryRead(position, buffer.array(), 0, length);
            // An unreadable frame must not be mistaken for a torn tail.
            isComplete &= readable;
            for (int offset = 0; offset <= length - FrameHeader.SIZE_BYTES; offset += run.blockSizeBytes()) {
                if (!readable && !file.tryRead(position + offset, buffer.array(), offset, FrameHeader.SIZE_BYTES)) {
                    continue;
                }
                FrameHeader header = FrameHeader.decode(buffer, offset, run.id());
                if (header != null && header.sequence() >= run.firstFrameSequence()) {
                    segmentFrames.add(new Frame(header, name, position + offset));
                }
            }
        }
        return new Segment(name, segmentFrames, isComplete);
    }

    List<Frame> getFrames() {
        return frames;
    }

    List<Frame> getFramesThrough(long sequence) {
        return frames.stream()
                .filter(frame -> frame.header.sequence() <= sequence)
                .toList();
    }

    long getLastSequence() {
        return frames.isEmpty() ? 0 : frames.getLast().header.sequence();
    }

    /** Returns the segments that hold a frame, or that a frame names as its successor. The others are spare. */
    Set<String> getUsedFileNames() {
        Set<String> names = new TreeSet<>();
        for (Frame frame : frames) {
            names.add(frame.fileName);
            names.add(getSuccessorFileName(frame));
        }
        return names;
    }

    /** Returns true if the segment after the last frame is absent, truncated or unreadable, so frames may be lost. */
    boolean isTailSegmentMissing() {
        return frames.isEmpty() || !completeFiles.contains(getSuccessorFileName(frames.getLast()));
    }

    /** Returns true if a sequence occurs twice, as after a segment was copied over another. */
    boolean hasDuplicateFrames() {
        return frames.stream()
                        .mapToLong(frame -> frame.header.sequence())
                        .distinct()
                        .count()
                < frames.size();
    }

    /** Returns true if the block after the last frame holds a damaged header. Requires the tail segment. */
    boolean hasDamagedTailHeader(DataDirectory directory) throws IOException {
        Frame last = frames.getLast();
        int blockSizeBytes = run.blockSizeBytes();
        long blockCount = Math.ceilDiv(FrameHeader.SIZE_BYTES + last.header.payloadSizeBytes(), blockSizeBytes);
        long position =
                last.header.nextSegmentNumber() == FrameHeader.NONE ? last.position + blockCount * blockSizeBytes : 0;
        byte[] bytes = new byte[FrameHeader.SIZE_BYTES];
        try (DataFile file = directory.openForReading(getSuccessorFileName(last))) {
            return !file.tryRead(position, bytes, 0, bytes.length)
                    || FrameHeader.isDamagedHeader(bytes, run.id(), getLastSequence() + 1);
        }
    }

    private String getSuccessorFileName(Frame frame) {
        int nextNumber = frame.header.nextSegmentNumber();
        return nextNumber == FrameHeader.NONE ? frame.fileName : SegmentPool.getFileName(run.number(), nextNumber);
    }

    /** Returns the frames that hold a part of any record that ends after frame {@code sequence}. */
    List<Frame> getFramesOfRecordsAfter(long sequence) {
        int index = Math.max(0, frames.size() - 1);
        while (index > 0
                && (frames.get(index).header.sequence() > sequence
                        || frames.get(index).header.firstRecordOffset() == FrameHeader.NONE)) {
            index--;
        }
        return frames.subList(index, frames.size());
    }
}
