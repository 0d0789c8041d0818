package io.viewstamp.cli.backup;

import io.viewstamp.cli.backup.ChangeLog.RecordType;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.NamespaceSettings;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Appends to a {@link ChangeLog}. The file is open only during a write, so thousands of namespaces need few descriptors. */
final class ChangeLogWriter {
    private static final int MAX_BUFFERED_BYTES = 256 * 1024;

    private final Path file;
    private LogHeader header;
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    /** The offset after the last record, including the buffered ones. */
    private long endOffset;

    /** The header's last mark is not a record, because no change has followed it yet. */
    private boolean isLastMarkPending = true;

    /** Continues {@code log} after its committed records. */
    ChangeLogWriter(ChangeLog log) {
        this.file = log.file();
        this.header = log.header();
        this.endOffset = header.committedBytes();
    }

    /** Creates a log that has the changes after {@code first}. The file appears complete or not at all. */
    static ChangeLogWriter createLog(
            Path file, long groupId, Absence absence, Mark first, NamespaceSettings settings, long ttlMillis)
            throws IOException {
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        long fileBytes = ChangeLog.writeRecord(
                new DataOutputStream(records),
                first.revision(),
                LogHeader.BYTES,
                RecordType.SETTINGS,
                settings.toByteArray());
        fileBytes = ChangeLog.writeRecord(
                new DataOutputStream(records), first.revision(), fileBytes, RecordType.MARK, encodeMark(first));
        LogHeader header = new LogHeader(groupId, absence, first, first, fileBytes, ttlMillis, 0, false);
        return BackupFiles.replaceFile(file, output -> {
            output.write(header.encode().array());
            records.writeTo(output);
            output.flush();
            return new ChangeLogWriter(new ChangeLog(file, header));
        });
    }

    /** Returns a writer without the records that this one has not committed. */
    ChangeLogWriter rollBack() {
        return new ChangeLogWriter(new ChangeLog(file, header));
    }

    /** Renames the log, which must have no uncommitted record, and returns its next writer. */
    ChangeLogWriter moveTo(Path target) throws IOException {
        BackupFiles.moveDurably(file, target);
        return new ChangeLogWriter(new ChangeLog(target, header));
    }

    LogHeader getHeader() {
        return header;
    }

    void appendEvent(Event event) throws IOException {
        appendChange(RecordType.EVENT, event.toByteArray());
    }

    /**
     * Makes the appended events durable, which must be all those up to {@code mark}. If nothing has changed, only the header is
     * overwritten, without a sync.
     *
     * @param settings null if they are unchanged
     */
    void commit(Mark mark, @Nullable NamespaceSettings settings, long ttlMillis) throws IOException {
        if (settings != null) {
            appendChange(RecordType.SETTINGS, settings.toByteArray());
        }
        boolean hasChanged = endOffset > header.committedBytes()
                || mark.revision() != header.last().revision();
        if (hasChanged) {
            appendChange(RecordType.MARK, encodeMark(mark));
            writeBuffer(true);
        }
        isLastMarkPending = !hasChanged;
        writeHeader(header.withCommit(mark, endOffset, ttlMillis), hasChanged);
    }

    void recordDeletion(long timeMillis) throws IOException {
        if (header.deletedMillis() == 0) {
            writeHeader(header.withEnd(timeMillis, header.hasSuccessor()), true);
        }
    }

    void recordSuccessor() throws IOException {
        writeHeader(header.withEnd(header.deletedMillis(), true), true);
    }

    private void appendChange(RecordType type, byte[] body) throws IOException {
        if (isLastMarkPending) {
            isLastMarkPending = false;
            appendRecord(RecordType.MARK, encodeMark(header.last()));
        }
        appendRecord(type, body);
    }

    private void appendRecord(RecordType type, byte[] body) throws IOException {
        endOffset = ChangeLog.writeRecord(
                new DataOutputStream(buffer), header.first().revision(), endOffset, type, body);
        if (buffer.size() >= MAX_BUFFERED_BYTES) {
            writeBuffer(false);
        }
    }

    private void writeBuffer(boolean isSynced) throws IOException {
        writeBytes(endOffset - buffer.size(), buffer.toByteArray(), isSynced);
        buffer = new ByteArrayOutputStream();
    }

    private void writeHeader(LogHeader newHeader, boolean isSynced) throws IOException {
        writeBytes(0, newHeader.encode().array(), isSynced);
        header = newHeader;
    }

    /** Fails if the file was deleted, instead of creating one with a hole. */
    private void writeBytes(long offset, byte[] bytes, boolean isSynced) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Channels.newOutputStream(channel.position(offset)).write(bytes);
            if (isSynced) {
                channel.force(false);
            }
        }
    }

    private static byte[] encodeMark(Mark mark) {
        return mark.writeTo(ByteBuffer.allocate(Mark.BYTES)).array();
    }
}
