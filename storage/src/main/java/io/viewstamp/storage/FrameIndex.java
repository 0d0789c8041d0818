package io.viewstamp.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The frames of the manifest's run that have a valid header, in sequence order. Every block of every segment is
 * examined, so frames beyond a damaged one are found, which is what tells corruption from a torn tail.
 */
final class FrameIndex {
    private final List<Frame> frames = new ArrayList<>();
    private final Set<String> completeFiles = new TreeSet<>();
    private final Manifest manifest;

    record Frame(FrameHeader header, String fileName, long position) {}

    FrameIndex(DataDirectory directory, List<String> fileNames, Manifest manifest) throws IOException {
        this.manifest = manifest;
        for (String name : fileNames) {
            if (name.startsWith(SegmentPool.getNamePrefix(manifest.runNumber()))) {
                try (DataFile file = directory.openForReading(name)) {
                    scanSegment(name, file);
                }
            }
        }
        frames.sort(Comparator.comparingLong(frame -> frame.header.sequence()));
    }

    private void scanSegment(String name, DataFile file) throws IOException {
        long sizeBytes = file.getSizeBytes();
        if (sizeBytes == manifest.segmentSizeBytes()) {
            completeFiles.add(name);
        }
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(sizeBytes, 256 << 10));
        for (long position = 0; position < sizeBytes; position += buffer.capacity()) {
            int length = (int) Math.min(buffer.capacity(), sizeBytes - position);
            file.read(position, buffer.array(), 0, length);
            for (int offset = 0; offset <= length - FrameHeader.SIZE_BYTES; offset += manifest.blockSizeBytes()) {
                FrameHeader header = FrameHeader.decode(buffer, offset, manifest.runId());
                if (header != null && header.sequence() >= manifest.firstFrameSequence()) {
                    frames.add(new Frame(header, name, position + offset));
                }
            }
        }
    }

    List<Frame> getFrames() {
        return frames;
    }

    long getLastSequence() {
        return frames.isEmpty() ? 0 : frames.getLast().header.sequence();
    }

    /** Returns true if the segment that follows the last frame is absent or truncated, so later frames may be lost. */
    boolean isTailSegmentMissing() {
        if (frames.isEmpty()) {
            return true;
        }
        Frame last = frames.getLast();
        int nextNumber = last.header.nextSegmentNumber();
        return !completeFiles.contains(
                nextNumber == FrameHeader.NONE
                        ? last.fileName
                        : SegmentPool.getFileName(manifest.runNumber(), nextNumber));
    }
}
