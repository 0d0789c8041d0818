package io.viewstamp.cli.backup;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.internal.admin.BackupFile;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.KeyValue;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;

/** Applies the last change of each key to a full backup, whose keys are in order too. */
final class BackupMerger {
    private BackupMerger() {}

    /** Writes {@code outputFile}, and empties {@code changes}. {@code header} is that of the log with {@code point}. */
    static void mergeChanges(
            Path baseFile,
            long baseRevision,
            NavigableMap<ByteString, Event> changes,
            RestorePoint point,
            LogHeader header,
            Path outputFile)
            throws IOException {
        BackupFile.Summary base = BackupFile.readBlocks(baseFile, (_, _) -> {});
        if (base.total().revision() != baseRevision
                || !header.mayBelongTo(base.source().getGroupId())) {
            throw CommandException.ofUsage(
                    "backup file " + baseFile + " has revision " + base.total().revision() + " of group_id="
                            + Long.toUnsignedString(base.source().getGroupId())
                            + ", so it does not belong to the change logs beside it");
        }
        BackupSource source = base.source().toBuilder()
                .setLongestTtlMillis(Math.max(base.source().getLongestTtlMillis(), header.longestTtlMillis()))
                .build();
        try (OutputStream output = Files.newOutputStream(outputFile)) {
            BackupFile.Writer writer = new BackupFile.Writer(output, point.revision(), source, point.settings());
            BackupFile.readBlocks(baseFile, (block, _) -> {
                try {
                    for (KeyValue keyValue : block.getKeyValuesList()) {
                        boolean isChanged = changes.containsKey(keyValue.getKey());
                        writeChanges(changes.headMap(keyValue.getKey(), true), writer);
                        if (!isChanged) {
                            writer.writeKeyValue(keyValue);
                        }
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            writeChanges(changes, writer);
            writer.finish();
        } catch (UncheckedIOException e) {
            throw CommandException.ofFile("write", outputFile, Objects.requireNonNull(e.getCause()));
        }
    }

    private static void writeChanges(Map<ByteString, Event> changes, BackupFile.Writer writer) throws IOException {
        for (Event event : changes.values()) {
            if (!event.getDeleted()) {
                writer.writeKeyValue(event.getKeyValue());
            }
        }
        changes.clear();
    }
}
