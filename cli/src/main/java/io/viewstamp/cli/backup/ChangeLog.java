package io.viewstamp.cli.backup;

import static io.viewstamp.cli.backup.LogHeader.require;

import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.NamespaceSettings;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A file with the changes of one group's keys in revision order. Numbers are big-endian.
 *
 * <pre>
 * header   {@link LogHeader}
 * record   length (4), type (1), body, checksum (4); repeated
 * </pre>
 *
 * A checksum is the CRC-32C of the log's first revision, the record's offset, its type and its body, so it also detects a record
 * that has moved. A mark follows all events up to its revision and precedes the others. Settings apply from the next mark on.
 */
record ChangeLog(Path file, LogHeader header) {
    private static final int FRAMING_BYTES = 9;

    /** The ordinal is stored. */
    enum RecordType {
        EVENT,
        MARK,
        SETTINGS
    }

    interface Visitor {
        default void visitEvent(Event event) {}

        default void visitMark(Mark mark, NamespaceSettings settings) {}
    }

    static ChangeLog readLog(Path file) throws IOException {
        return new ChangeLog(file, LogHeader.readHeader(file));
    }

    long getStartRevision() {
        return header.first().revision();
    }

    long getEndRevision() {
        return header.last().revision();
    }

    /** Verifies the log while it passes each record to {@code visitor}, and then the header's last mark. */
    void visitRecords(Visitor visitor) throws IOException {
        require(Files.size(file) >= header.committedBytes(), file, "is truncated");
        NamespaceSettings settings = NamespaceSettings.getDefaultInstance();
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            input.skipNBytes(LogHeader.BYTES);
            for (long offset = LogHeader.BYTES; offset < header.committedBytes(); ) {
                int bodyBytes = input.readInt();
                require(
                        bodyBytes >= 0 && bodyBytes <= header.committedBytes() - offset - FRAMING_BYTES,
                        file,
                        "has an invalid record length at offset " + offset);
                int type = input.readUnsignedByte();
                byte[] body = input.readNBytes(bodyBytes);
                require(
                        input.readInt() == computeChecksum(getStartRevision(), offset, type, body)
                                && type < RecordType.values().length,
                        file,
                        "has a checksum mismatch at offset " + offset);
                switch (RecordType.values()[type]) {
                    case EVENT -> visitor.visitEvent(Event.parseFrom(body));
                    case MARK -> visitor.visitMark(Mark.readFrom(ByteBuffer.wrap(body)), settings);
                    case SETTINGS -> settings = NamespaceSettings.parseFrom(body);
                }
                offset += FRAMING_BYTES + bodyBytes;
            }
        }
        visitor.visitMark(header.last(), settings);
    }

    /** Returns the offset of the next record. */
    @SuppressWarnings("EnumOrdinal")
    static long writeRecord(DataOutputStream output, long startRevision, long offset, RecordType type, byte[] body)
            throws IOException {
        output.writeInt(body.length);
        output.writeByte(type.ordinal());
        output.write(body);
        output.writeInt(computeChecksum(startRevision, offset, type.ordinal(), body));
        return offset + FRAMING_BYTES + body.length;
    }

    private static int computeChecksum(long startRevision, long offset, int type, byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(startRevision)
                .putLong(offset)
                .flip());
        checksum.update(type);
        checksum.update(body);
        return (int) checksum.getValue();
    }
}
