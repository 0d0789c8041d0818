package io.viewstamp.client.internal.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.Entry;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceSettings;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * The backup format. Numbers are big-endian.
 *
 * <pre>
 * header   "VSBACKUP", version (4 bytes), revision (8), length (2), BackupSource, length (4), NamespaceSettings, checksum (4)
 * block    length (4), ImportRequest, checksum (4); repeated
 * trailer  length 0 (4), checksum (4)
 * </pre>
 *
 * Each checksum is the CRC-32C of all data before it except earlier checksums, so it also detects a missing, repeated
 * or reordered block. The header of version 1 ends after the revision, and that of version 2 after the BackupSource.
 */
public final class BackupFile {
    private static final long MAGIC =
            ByteBuffer.wrap("VSBACKUP".getBytes(StandardCharsets.US_ASCII)).getLong();
    private static final int VERSION = 3;

    /** A block ends with the entry that takes it to this size. */
    private static final int TARGET_BLOCK_BYTES = 256 * 1024;

    private static final int MAX_BLOCK_BYTES = TARGET_BLOCK_BYTES + Limits.MAX_REQUEST_BYTES;

    private static final int MAX_SETTINGS_BYTES = 64 << 20;

    /** Bounds the framing of an entry inside a block. */
    private static final int ENTRY_FRAMING_BYTES = 8;

    public record Summary(BackupSource source, NamespaceSettings settings, BackupProgress total) {}

    private BackupFile() {}

    /** Verifies {@code file} while it passes each block, and the progress including it, to {@code consumer}. */
    public static Summary readBlocks(Path file, BiConsumer<ImportRequest, BackupProgress> consumer) throws IOException {
        try (DataInputStream unchecked = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            CRC32C checksum = new CRC32C();
            DataInputStream input = new DataInputStream(new CheckedInputStream(unchecked, checksum));
            require(input.readLong() == MAGIC, file, "is not a Viewstamp backup");
            int version = input.readInt();
            require(
                    version >= 1 && version <= VERSION,
                    file,
                    "has format version " + version + ", expected 1 to " + VERSION);
            BackupProgress progress = new BackupProgress(input.readLong(), 0, 0);
            byte[] source = new byte[version == 1 ? 0 : input.readUnsignedShort()];
            input.readFully(source);
            int settingsBytes = version < 3 ? 0 : input.readInt();
            require(
                    settingsBytes >= 0 && settingsBytes <= MAX_SETTINGS_BYTES,
                    file,
                    "has the invalid settings length " + settingsBytes);
            byte[] settings = new byte[settingsBytes];
            input.readFully(settings);
            require(unchecked.readInt() == (int) checksum.getValue(), file, "has a checksum mismatch in its header");
            while (true) {
                int blockBytes = input.readInt();
                require(
                        blockBytes >= 0 && blockBytes <= MAX_BLOCK_BYTES,
                        file,
                        "has the invalid block length " + blockBytes);
                byte[] bytes = new byte[blockBytes];
                input.readFully(bytes);
                require(
                        unchecked.readInt() == (int) checksum.getValue(),
                        file,
                        "has a checksum mismatch after " + progress.keyCount() + " keys");
                if (blockBytes == 0) {
                    require(unchecked.read() < 0, file, "has data after its trailer");
                    return new Summary(BackupSource.parseFrom(source), NamespaceSettings.parseFrom(settings), progress);
                }
                for (ImportRequest part : splitBlock(ImportRequest.parseFrom(bytes))) {
                    for (KeyValue keyValue : part.getKeyValuesList()) {
                        progress = addEntry(progress, keyValue);
                    }
                    consumer.accept(part, progress);
                }
            }
        } catch (EOFException e) {
            throw createInvalidFileError(file, "is truncated");
        } catch (InvalidProtocolBufferException e) {
            throw createInvalidFileError(file, "has a malformed block: " + e.getMessage());
        }
    }

    /** Returns parts that each fit one request. Only the last entry of a block can be large. */
    private static List<ImportRequest> splitBlock(ImportRequest block) {
        int lastIndex = block.getKeyValuesCount() - 1;
        if (block.getSerializedSize() <= Limits.MAX_VALUE_BYTES || lastIndex <= 0) {
            return List.of(block);
        }
        return List.of(
                block.toBuilder().removeKeyValues(lastIndex).build(),
                ImportRequest.newBuilder()
                        .addKeyValues(block.getKeyValues(lastIndex))
                        .build());
    }

    private static BackupProgress addEntry(BackupProgress progress, KeyValue keyValue) {
        return new BackupProgress(
                progress.revision(),
                progress.keyCount() + 1,
                progress.byteCount()
                        + keyValue.getKey().size()
                        + keyValue.getValue().size());
    }

    private static void require(boolean condition, Path file, String problem) {
        if (!condition) {
            throw createInvalidFileError(file, problem);
        }
    }

    private static ViewstampException createInvalidFileError(Path file, String problem) {
        return ViewstampException.of(FailureCode.INVALID_ARGUMENT, "backup file " + file + " " + problem);
    }

    /** Writes one backup. Not thread-safe. */
    public static final class Writer {
        private final CRC32C checksum = new CRC32C();
        private final DataOutputStream unchecked;
        private final DataOutputStream output;
        private final ImportRequest.Builder block = ImportRequest.newBuilder();
        private int blockBytes;
        private BackupProgress progress;

        public Writer(OutputStream stream, long revision, BackupSource source, NamespaceSettings settings)
                throws IOException {
            unchecked = new DataOutputStream(new BufferedOutputStream(stream));
            output = new DataOutputStream(new CheckedOutputStream(unchecked, checksum));
            progress = new BackupProgress(revision, 0, 0);
            output.writeLong(MAGIC);
            output.writeInt(VERSION);
            output.writeLong(revision);
            output.writeShort(source.getSerializedSize());
            output.write(source.toByteArray());
            output.writeInt(settings.getSerializedSize());
            settings.writeTo(output);
            unchecked.writeInt((int) checksum.getValue());
        }

        BackupProgress getProgress() {
            return progress;
        }

        void writeEntry(Entry entry) throws IOException {
            writeKeyValue(KeyValue.newBuilder()
                    .setKey(entry.key())
                    .setValue(entry.value())
                    .setCreateRevision(entry.createRevision())
                    .setModRevision(entry.modRevision())
                    .setVersion(entry.version())
                    .build());
        }

        public void writeKeyValue(KeyValue keyValue) throws IOException {
            block.addKeyValues(keyValue);
            blockBytes += keyValue.getSerializedSize() + ENTRY_FRAMING_BYTES;
            progress = addEntry(progress, keyValue);
            if (blockBytes >= TARGET_BLOCK_BYTES) {
                writeBlock();
            }
        }

        public BackupProgress finish() throws IOException {
            if (blockBytes > 0) {
                writeBlock();
            }
            // An empty block is the trailer.
            writeBlock();
            output.flush();
            return progress;
        }

        private void writeBlock() throws IOException {
            byte[] bytes = block.build().toByteArray();
            output.writeInt(bytes.length);
            output.write(bytes);
            unchecked.writeInt((int) checksum.getValue());
            block.clear();
            blockBytes = 0;
        }
    }
}
