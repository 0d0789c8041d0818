package io.viewstamp.statemachine.codec;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.format.LogEntry;

/** The encoding of a log entry: a version byte and a {@link LogEntry}. */
public final class LogEntries {
    static final byte FORMAT_VERSION = 1;

    private LogEntries() {}

    public static byte[] encode(LogEntry entry) {
        byte[] command = new byte[1 + entry.getSerializedSize()];
        command[0] = FORMAT_VERSION;
        FieldWriter.writeFields(command, 1, entry);
        return command;
    }

    /** Returns the entry that has no field but the encoded {@link Write} at {@code offset}. */
    static byte[] wrapWrite(byte[] buffer, int offset, int length) {
        byte[] command = new byte[1 + FieldWriter.computeDelimitedSize(LogEntry.WRITE_FIELD_NUMBER, length)];
        command[0] = FORMAT_VERSION;
        FieldWriter.writeBytes(command, 1, LogEntry.WRITE_FIELD_NUMBER, buffer, offset, length);
        return command;
    }

    public static LogEntry decode(byte[] command) {
        if (command[0] != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "version=" + command[0] + " of a log entry is unknown; this build reads version " + FORMAT_VERSION);
        }
        try {
            return LogEntry.parser().parseFrom(command, 1, command.length - 1);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("a log entry of " + command.length + " bytes is malformed", exception);
        }
    }
}
