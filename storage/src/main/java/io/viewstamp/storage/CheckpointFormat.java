package io.viewstamp.storage;

import io.viewstamp.storage.Storage.CheckpointLoader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a checkpoint file: magic number, version, group id, op-number, content and a seal over all of it. */
final class CheckpointFormat {
    static final int BUFFER_SIZE_BYTES = 32 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFormat.class);
    private static final int MAGIC = 0x56534350;
    private static final int VERSION = 1;
    private static final int HEADER_SIZE_BYTES = 24;

    private CheckpointFormat() {}

    static byte[] createHeader(CheckpointFile file) {
        return ByteBuffer.allocate(HEADER_SIZE_BYTES)
                .putInt(MAGIC)
                .putInt(VERSION)
                .putLong(file.getGroupId())
                .putLong(file.getOpNumber())
                .array();
    }

    /**
     * Returns true if the file is intact and is the checkpoint that {@code file} describes, and records its size.
     *
     * @throws StorageRefusedException if it is intact but has an unknown version
     */
    static boolean verifyFile(DataDirectory directory, CheckpointFile file) throws IOException {
        try (DataFile input = directory.openForReading(file.getName())) {
            long sizeBytes = input.getSizeBytes();
            if (sizeBytes < HEADER_SIZE_BYTES + Checksums.SEAL_SIZE_BYTES) {
                return false;
            }
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[(int) Math.min(sizeBytes, 256 << 10)];
            for (long position = 0; position < sizeBytes; position += buffer.length) {
                int length = (int) Math.min(buffer.length, sizeBytes - position);
                if (!input.tryRead(position, buffer, 0, length)) {
                    return false;
                }
                checksum.update(buffer, 0, length);
            }
            if (!Checksums.isSealed(checksum)) {
                return false;
            }
            byte[] header = new byte[HEADER_SIZE_BYTES];
            input.read(0, header, 0, header.length);
            int version = ByteBuffer.wrap(header).getInt(Integer.BYTES);
            if (version != VERSION) {
                throw new StorageRefusedException(
                        file + " has format version " + version + "; this release reads version " + VERSION);
            }
            file.setSizeBytes(sizeBytes);
            return Arrays.equals(header, createHeader(file));
        }
    }

    /** Passes the content of a verified file to {@code loader}. Returns null if that rejects it, and throws I/O errors. */
    static <T> @Nullable T loadContent(DataDirectory directory, CheckpointFile file, CheckpointLoader<T> loader)
            throws IOException {
        try (DataFile input = directory.openForReading(file.getName())) {
            long endPosition = file.getSizeBytes() - Checksums.SEAL_SIZE_BYTES;
            try {
                return loader.load(new BufferedInputStream(new ContentStream(input, endPosition), BUFFER_SIZE_BYTES));
            } catch (UncheckedIOException e) {
                throw e.getCause();
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot decode {}: {}", file, e.toString());
                return null;
            }
        }
    }

    private static final class ContentStream extends InputStream {
        private final DataFile input;
        private final long endPosition;
        private long position = HEADER_SIZE_BYTES;

        ContentStream(DataFile input, long endPosition) {
            this.input = input;
            this.endPosition = endPosition;
        }

        @Override
        public int read() throws IOException {
            byte[] single = new byte[1];
            return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (position == endPosition && length > 0) {
                return -1;
            }
            int count = (int) Math.min(length, endPosition - position);
            try {
                input.read(position, target, offset, count);
            } catch (IOException e) {
                // A decoder reports invalid content as IOException.
                throw new UncheckedIOException(e);
            }
            position += count;
            return count;
        }
    }
}
