package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The start of a change log. It lies within one sector and is overwritten after each append, so a crash leaves the old or the new
 * one. Bytes beyond {@code committedBytes} are no part of the log, and a log with fewer is damaged.
 *
 * @param first the log has the changes after this mark's revision
 * @param last the log has all changes up to this mark's revision
 * @param deletedMillis when the namespace was first seen not to exist after {@code last}, or 0
 * @param longestTtlMillis the longest TTL of a session at {@code last}
 * @param hasSuccessor true once a later log exists, so that its loss is detected
 */
record LogHeader(
        long groupId,
        Absence absence,
        Mark first,
        Mark last,
        long committedBytes,
        long longestTtlMillis,
        long deletedMillis,
        boolean hasSuccessor) {
    static final int BYTES = 65 + 2 * Mark.BYTES;

    private static final long MAGIC =
            ByteBuffer.wrap("VSCHANGE".getBytes(StandardCharsets.US_ASCII)).getLong();
    private static final int VERSION = 1;

    /** A node of release 0.3.0 reports the group id 0. The watch of a replaced group fails, so such an id needs no comparison. */
    boolean mayBelongTo(long otherGroupId) {
        return groupId == otherGroupId || groupId == 0 || otherGroupId == 0;
    }

    LogHeader withCommit(Mark mark, long fileBytes, long ttlMillis) {
        return new LogHeader(groupId, absence, first, mark, fileBytes, ttlMillis, 0, false);
    }

    LogHeader withEnd(long newDeletedMillis, boolean newHasSuccessor) {
        return new LogHeader(
                groupId, absence, first, last, committedBytes, longestTtlMillis, newDeletedMillis, newHasSuccessor);
    }

    ByteBuffer encode() {
        ByteBuffer buffer = ByteBuffer.allocate(BYTES)
                .putLong(MAGIC)
                .putInt(VERSION)
                .putLong(groupId)
                .putLong(absence.firstSeenMillis())
                .putLong(absence.lastSeenMillis());
        first.writeTo(buffer);
        last.writeTo(buffer);
        buffer.putLong(committedBytes)
                .putLong(longestTtlMillis)
                .putLong(deletedMillis)
                .put((byte) (hasSuccessor ? 1 : 0));
        return buffer.putInt(computeChecksum(buffer.array())).flip();
    }

    static LogHeader readHeader(Path file) throws IOException {
        ByteBuffer buffer;
        try (InputStream input = Files.newInputStream(file)) {
            buffer = ByteBuffer.wrap(input.readNBytes(BYTES));
        }
        require(buffer.remaining() == BYTES, file, "is truncated");
        require(buffer.getLong() == MAGIC, file, "is not a Viewstamp change log");
        int version = buffer.getInt();
        require(version == VERSION, file, "has format version " + version + ", expected " + VERSION);
        require(
                buffer.getInt(BYTES - Integer.BYTES) == computeChecksum(buffer.array()),
                file,
                "has a checksum mismatch in its header");
        return new LogHeader(
                buffer.getLong(),
                new Absence(buffer.getLong(), buffer.getLong()),
                Mark.readFrom(buffer),
                Mark.readFrom(buffer),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.get() != 0);
    }

    static void require(boolean condition, Path file, String problem) {
        if (!condition) {
            throw CommandException.ofUsage("change log " + file + " " + problem);
        }
    }

    private static int computeChecksum(byte[] header) {
        CRC32C checksum = new CRC32C();
        checksum.update(header, 0, BYTES - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
