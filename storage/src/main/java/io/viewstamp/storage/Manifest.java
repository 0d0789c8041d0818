package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The file that names the current run of the WAL. Every format version starts with the magic number and the version
 * and is sealed, so that a later version is not mistaken for damage.
 *
 * @param firstFrameSequence replay starts at the first record that begins in or after this frame
 * @param durableFrameSequence frames up to this one were synced, so none of them can be a torn tail
 */
@SuppressWarnings("ByteBufferBackingArray")
record Manifest(
        String nodeName,
        long runNumber,
        long runId,
        int blockSizeBytes,
        int segmentSizeBytes,
        long firstFrameSequence,
        long durableFrameSequence) {

    static final String FILE_NAME = "manifest";

    private static final String TEMPORARY_FILE_NAME = "manifest.tmp";
    private static final int MAGIC = 0x56534D46;
    private static final int VERSION = 1;
    private static final int FIXED_SIZE_BYTES = 48 + Checksums.SEAL_SIZE_BYTES;
    private static final int MAX_SIZE_BYTES = 1 << 20;

    /** Returns null if the file is damaged. */
    static @Nullable Manifest readFrom(DataDirectory directory) throws IOException {
        byte[] bytes;
        try (DataFile file = directory.openForReading(FILE_NAME)) {
            bytes = new byte[(int) Math.min(file.getSizeBytes(), MAX_SIZE_BYTES)];
            if (!file.tryRead(0, bytes, 0, bytes.length)) {
                return null;
            }
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < 2 * Integer.BYTES
                || !Checksums.isSealed(bytes, 0, bytes.length)
                || buffer.getInt() != MAGIC) {
            return null;
        }
        int version = buffer.getInt();
        if (version != VERSION) {
            throw new StorageRefusedException(
                    directory + " has format version " + version + "; this release reads version " + VERSION);
        }
        if (bytes.length < FIXED_SIZE_BYTES) {
            return null;
        }
        Manifest manifest = new Manifest(
                new String(bytes, FIXED_SIZE_BYTES - Checksums.SEAL_SIZE_BYTES, bytes.length - FIXED_SIZE_BYTES, UTF_8),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong());
        return manifest.blockSizeBytes > FrameHeader.SIZE_BYTES ? manifest : null;
    }

    /** Replaces the file atomically and durably. */
    void writeTo(DataDirectory directory) throws IOException {
        byte[] name = nodeName.getBytes(UTF_8);
        ByteBuffer buffer = ByteBuffer.allocate(FIXED_SIZE_BYTES + name.length)
                .putInt(MAGIC)
                .putInt(VERSION)
                .putLong(runNumber)
                .putLong(runId)
                .putInt(blockSizeBytes)
                .putInt(segmentSizeBytes)
                .putLong(firstFrameSequence)
                .putLong(durableFrameSequence)
                .put(name);
        Checksums.appendSeal(buffer);
        directory.replaceFile(FILE_NAME, TEMPORARY_FILE_NAME, buffer.array());
    }
}
