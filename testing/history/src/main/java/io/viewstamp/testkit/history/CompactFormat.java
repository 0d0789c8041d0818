package io.viewstamp.testkit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * The layout of a compact history file: a sequence of fixed-size chunks, each with the records of one namespace.
 *
 * <p>A chunk starts with the magic number, the version, its used byte count, its latest scheduled time and the
 * namespace's name. A record is one byte that is 1 unless the record was replaced, followed by an operation.
 */
final class CompactFormat {
    static final String FILE_SUFFIX = ".history";
    static final int MAGIC = 0x56534853;
    static final int VERSION = 1;
    static final int CHUNK_BYTES = 16 * 1024;
    static final int REGION_BYTES = 1024 * CHUNK_BYTES;

    static final int VERSION_OFFSET = 4;
    static final int USED_BYTES_OFFSET = 8;
    static final int NAME_LENGTH_OFFSET = 12;
    static final int LATEST_SCHEDULED_OFFSET = 16;
    static final int NAME_OFFSET = 24;

    private static final OperationKind[] KINDS = OperationKind.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private CompactFormat() {}

    @SuppressWarnings("EnumOrdinal") // The format is defined by the ordinals and has a version.
    static void encodeOperation(Operation operation, CodedOutputStream output) throws IOException {
        Call call = operation.call();
        output.writeUInt32NoTag(call.kind().ordinal());
        writeString(call.key(), output);
        writeString(call.value(), output);
        output.writeInt64NoTag(call.expectedRevision());
        writeString(call.election(), output);
        output.writeInt64NoTag(call.token());
        output.writeInt64NoTag(call.watchId());

        Result result = operation.result();
        String value = result.value();
        output.writeInt64NoTag(result.revision());
        output.writeBoolNoTag(result.changed());
        output.writeBoolNoTag(value != null);
        if (value != null) {
            writeString(value, output);
        }
        output.writeInt64NoTag(result.modRevision());
        output.writeInt64NoTag(result.token());
        writeString(result.error(), output);

        output.writeInt64NoTag(operation.scheduledNanos());
        output.writeSInt64NoTag(operation.invokeNanos() - operation.scheduledNanos());
        output.writeSInt64NoTag(operation.completeNanos() - operation.invokeNanos());
        writeString(operation.client(), output);
        output.writeInt64NoTag(operation.sequence());
        output.writeUInt32NoTag(operation.outcome().ordinal());
    }

    /** Protobuf would copy even an ASCII string into a new array first. */
    private static void writeString(String text, CodedOutputStream output) throws IOException {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= 0x80) {
                output.writeStringNoTag(text);
                return;
            }
        }
        output.writeUInt32NoTag(text.length());
        for (int index = 0; index < text.length(); index++) {
            output.write((byte) text.charAt(index));
        }
    }

    static Operation decodeOperation(String namespace, CodedInputStream input) throws IOException {
        Call call = new Call(
                readConstant(input, KINDS),
                input.readString(),
                input.readString(),
                input.readInt64(),
                input.readString(),
                input.readInt64(),
                input.readInt64());
        Result result = new Result(
                input.readInt64(),
                input.readBool(),
                input.readBool() ? input.readString() : null,
                input.readInt64(),
                input.readInt64(),
                input.readString());
        long scheduledNanos = input.readInt64();
        long invokeNanos = scheduledNanos + input.readSInt64();
        long completeNanos = invokeNanos + input.readSInt64();
        return new Operation(
                input.readString(),
                namespace,
                input.readInt64(),
                call,
                scheduledNanos,
                invokeNanos,
                completeNanos,
                readConstant(input, OUTCOMES),
                result);
    }

    private static <T> T readConstant(CodedInputStream input, T[] constants) throws IOException {
        int ordinal = input.readUInt32();
        if (ordinal < 0 || ordinal >= constants.length) {
            throw new HistoryFormatException("ordinal=" + ordinal + " is outside 0.." + (constants.length - 1));
        }
        return constants[ordinal];
    }
}
