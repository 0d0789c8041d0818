package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewstamp.storage.StoredGroup.Condition;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a record as a type and its fields. Arrays and lists have a length prefix, which is -1 for null. */
final class RecordCodec {
    private static final int APPEND = 1;
    private static final int REWRITE = 2;
    private static final int DELETION = 3;
    private static final int NODE_RECORD = 4;
    private static final int VERDICT = 5;
    private static final int NULL_LENGTH = -1;
    private static final int ESTIMATED_OVERHEAD_BYTES = 36;

    /** The index is the stored code. */
    private static final List<Condition> CONDITIONS =
            List.of(Condition.CURRENT, Condition.UNVERIFIED, Condition.STALE, Condition.CORRUPT);

    /** The bytes are intact by their checksum, but are not a record. */
    static final class MalformedRecordException extends IOException {
        MalformedRecordException(String message) {
            super(message);
        }
    }

    private RecordCodec() {}

    static long estimateSizeBytes(WalRecord record) {
        return ESTIMATED_OVERHEAD_BYTES
                + switch (record) {
                    case WalRecord.Append append -> getLength(append.metadata()) + sumLengths(append.entries());
                    case WalRecord.Rewrite rewrite -> rewrite.metadata().length + sumLengths(rewrite.entries());
                    case WalRecord.Deletion _, WalRecord.Verdict _ -> 0;
                    case WalRecord.NodeRecord node -> node.key().length() + node.value().length;
                };
    }

    private static int getLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    private static long sumLengths(List<byte[]> entries) {
        long sizeBytes = 0;
        for (byte[] entry : entries) {
            sizeBytes += Integer.BYTES + entry.length;
        }
        return sizeBytes;
    }

    static void encode(WalRecord record, FrameWriter output) throws IOException {
        switch (record) {
            case WalRecord.Append append -> {
                output.writeInt(APPEND);
                output.writeLong(append.groupId());
                writeArray(append.metadata(), output);
                output.writeLong(append.firstOpNumber());
                writeEntries(append.entries(), output);
                output.writeLong(append.commitNumber());
            }
            case WalRecord.Rewrite rewrite -> {
                output.writeInt(REWRITE);
                output.writeLong(rewrite.groupId());
                output.writeInt(CONDITIONS.indexOf(rewrite.condition()));
                writeArray(rewrite.metadata(), output);
                output.writeLong(rewrite.checkpointOpNumber());
                writeArray(rewrite.checkpointFileName().getBytes(UTF_8), output);
                writeEntries(rewrite.entries(), output);
                output.writeLong(rewrite.commitNumber());
            }
            case WalRecord.Deletion deletion -> {
                output.writeInt(DELETION);
                output.writeLong(deletion.groupId());
            }
            case WalRecord.Verdict verdict -> {
                output.writeInt(VERDICT);
                output.writeInt(CONDITIONS.indexOf(verdict.condition()));
            }
            case WalRecord.NodeRecord node -> {
                output.writeInt(NODE_RECORD);
                writeArray(node.key().getBytes(UTF_8), output);
                writeArray(node.value(), output);
            }
        }
    }

    private static void writeEntries(List<byte[]> entries, FrameWriter output) throws IOException {
        output.writeInt(entries.size());
        for (byte[] entry : entries) {
            writeArray(entry, output);
        }
    }

    private static void writeArray(byte @Nullable [] bytes, FrameWriter output) throws IOException {
        output.writeInt(bytes == null ? NULL_LENGTH : bytes.length);
        if (bytes != null) {
            output.writeBytes(bytes);
        }
    }

    /** Throws {@link EOFException} if the input ends before or inside the record. */
    static WalRecord decode(DataInputStream input) throws IOException {
        int type = input.readInt();
        return switch (type) {
            case APPEND ->
                new WalRecord.Append(
                        input.readLong(),
                        readOptionalArray(input),
                        input.readLong(),
                        readEntries(input),
                        input.readLong());
            case REWRITE ->
                new WalRecord.Rewrite(
                        input.readLong(),
                        readCondition(input),
                        readArray(input),
                        input.readLong(),
                        new String(readArray(input), UTF_8),
                        readEntries(input),
                        input.readLong());
            case DELETION -> new WalRecord.Deletion(input.readLong());
            case VERDICT -> new WalRecord.Verdict(readCondition(input));
            case NODE_RECORD -> new WalRecord.NodeRecord(new String(readArray(input), UTF_8), readArray(input));
            default -> throw new MalformedRecordException("unknown record type=" + type);
        };
    }

    private static Condition readCondition(DataInputStream input) throws IOException {
        int code = input.readInt();
        if (code < 0 || code >= CONDITIONS.size()) {
            throw new MalformedRecordException("unknown condition code=" + code);
        }
        return CONDITIONS.get(code);
    }

    private static List<byte[]> readEntries(DataInputStream input) throws IOException {
        List<byte[]> entries = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            entries.add(readArray(input));
        }
        return entries;
    }

    private static byte[] readArray(DataInputStream input) throws IOException {
        byte[] bytes = readOptionalArray(input);
        if (bytes == null) {
            throw new MalformedRecordException("a required array is null");
        }
        return bytes;
    }

    private static byte @Nullable [] readOptionalArray(DataInputStream input) throws IOException {
        int length = input.readInt();
        if (length == NULL_LENGTH) {
            return null;
        }
        if (length < 0) {
            throw new MalformedRecordException("negative array length=" + length);
        }
        if (length <= FrameHeader.MAX_FRAME_SIZE_BYTES) {
            byte[] bytes = new byte[length];
            input.readFully(bytes);
            return bytes;
        }
        // readNBytes allocates as bytes arrive, so a wrong length cannot exhaust memory.
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw new EOFException();
        }
        return bytes;
    }
}
