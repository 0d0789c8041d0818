package io.viewstamp.storage;

import io.viewstamp.storage.FrameIndex.Frame;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads records from frames, holding one frame in memory. As a stream it ends at each missing or invalid frame;
 * {@link #readRecords} then resumes at the next record boundary.
 */
final class WalReader extends InputStream {
    private final DataDirectory directory;
    private final List<Frame> frames;
    private int nextFrameIndex;
    private long expectedSequence;
    private long intactSequence;
    private boolean malformed;
    private byte[] payload = new byte[0];
    private int position;
    private int limit;
    private @Nullable DataFile file;
    private String fileName = "";
    private String recordFileName = "";
    private long fileSizeBytes;

    WalReader(DataDirectory directory, List<Frame> frames, long firstSequence) {
        this.directory = directory;
        this.frames = frames;
        intactSequence = firstSequence - 1;
    }

    /** Passes on every complete record, also those beyond damage. */
    void readRecords(Consumer<WalRecord> consumer) throws IOException {
        DataInputStream input = new DataInputStream(this);
        while (nextFrameIndex < frames.size()) {
            Frame frame = frames.get(nextFrameIndex);
            if (!loadNextFrame() || frame.header().firstRecordOffset() == FrameHeader.NONE) {
                continue;
            }
            position = frame.header().firstRecordOffset();
            try {
                while (fillPayload()) {
                    recordFileName = fileName;
                    consumer.accept(RecordCodec.decode(input));
                }
            } catch (EOFException e) {
                // A partial record was never reported durable, or intactSequence shows the damage.
            } catch (RecordCodec.MalformedRecordException e) {
                malformed = true;
            }
        }
    }

    /** Returns the last sequence up to which all frames were valid. */
    long getIntactSequence() {
        return intactSequence;
    }

    /** Returns the segment in which the last record began. */
    String getRecordFileName() {
        return recordFileName;
    }

    boolean isMalformed() {
        return malformed;
    }

    private boolean loadNextFrame() throws IOException {
        Frame frame = frames.get(nextFrameIndex++);
        FrameHeader header = frame.header();
        position = 0;
        limit = 0;
        if (file == null || !fileName.equals(frame.fileName())) {
            close();
            fileName = frame.fileName();
            file = directory.openForReading(fileName);
            fileSizeBytes = file.getSizeBytes();
        }
        long payloadPosition = frame.position() + FrameHeader.SIZE_BYTES;
        int sizeBytes = header.payloadSizeBytes();
        if (payloadPosition + sizeBytes > fileSizeBytes) {
            return false;
        }
        if (payload.length < sizeBytes) {
            payload = new byte[sizeBytes];
        }
        if (!file.tryRead(payloadPosition, payload, 0, sizeBytes)
                || Checksums.computeChecksum(payload, 0, sizeBytes) != header.payloadChecksum()) {
            return false;
        }
        limit = sizeBytes;
        expectedSequence = header.sequence() + 1;
        if (header.sequence() == intactSequence + 1) {
            intactSequence++;
        }
        return true;
    }

    private boolean fillPayload() throws IOException {
        while (position == limit) {
            if (nextFrameIndex == frames.size()
                    || frames.get(nextFrameIndex).header().sequence() != expectedSequence
                    || !loadNextFrame()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int read() throws IOException {
        return fillPayload() ? Byte.toUnsignedInt(payload[position++]) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!fillPayload()) {
            return -1;
        }
        int count = Math.min(length, limit - position);
        System.arraycopy(payload, position, target, offset, count);
        position += count;
        return count;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
