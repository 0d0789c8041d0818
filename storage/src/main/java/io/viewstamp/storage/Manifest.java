package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that names the current run of the WAL. Every format version starts with the magic number and the version
 * and is sealed, so that a later version is not mistaken for damage.
 *
 * @param inheritedRuns the earlier runs that a replay reads first, oldest first; empty in {@link #INITIAL_VERSION}
 */
@SuppressWarnings("ByteBufferBackingArray")
record Manifest(int version, String nodeName, List<WalRun> inheritedRuns, WalRun run) {
    /** The only version that releases before 0.5.0 read. */
    static final int INITIAL_VERSION = 1;

    /** Adds inherited runs and {@link WalRecord.Verdict}. */
    static final int INHERITING_VERSION = 2;

    static final String FILE_NAME = "manifest";

    private static final String TEMPORARY_FILE_NAME = "manifest.tmp";
    private static final int MAGIC = 0x56534D46;
    private static final int RUN_SIZE_BYTES = 40;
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
        if (bytes.length < 2 * Integer.BYTES + Checksums.SEAL_SIZE_BYTES
                || !Checksums.isSealed(bytes, 0, bytes.length)
                || buffer.getInt() != MAGIC) {
            return null;
        }
        int version = buffer.getInt();
        if (version < INITIAL_VERSION || version > INHERITING_VERSION) {
            throw new StorageRefusedException(directory + " has format version " + version
                    + "; this release reads up to version " + INHERITING_VERSION);
        }
        try {
            return decodeFields(version, buffer.limit(bytes.length - Checksums.SEAL_SIZE_BYTES));
        } catch (BufferUnderflowException e) {
            return null;
        }
    }

    private static @Nullable Manifest decodeFields(int version, ByteBuffer buffer) {
        WalRun run = decodeRun(buffer);
        List<WalRun> inheritedRuns = new ArrayList<>();
        for (int remaining = version == INITIAL_VERSION ? 0 : buffer.getInt(); remaining > 0; remaining--) {
            inheritedRuns.add(decodeRun(buffer));
        }
        Manifest manifest = new Manifest(version, UTF_8.decode(buffer).toString(), inheritedRuns, run);
        return manifest.listRuns().stream().allMatch(listed -> listed.blockSizeBytes() > FrameHeader.SIZE_BYTES)
                ? manifest
                : null;
    }

    private static WalRun decodeRun(ByteBuffer buffer) {
        return new WalRun(
                buffer.getLong(),
                buffer.getLong(),
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong());
    }

    private static void encodeRun(WalRun run, ByteBuffer buffer) {
        buffer.putLong(run.number())
                .putLong(run.id())
                .putInt(run.blockSizeBytes())
                .putInt(run.segmentSizeBytes())
                .putLong(run.firstFrameSequence())
                .putLong(run.durableFrameSequence());
    }

    /** Returns the inherited runs and then the current one. */
    List<WalRun> listRuns() {
        List<WalRun> runs = new ArrayList<>(inheritedRuns);
        runs.add(run);
        return runs;
    }

    /** Replaces the file atomically and durably. */
    void writeTo(DataDirectory directory) throws IOException {
        byte[] name = nodeName.getBytes(UTF_8);
        ByteBuffer buffer = ByteBuffer.allocate(3 * Integer.BYTES
                        + listRuns().size() * RUN_SIZE_BYTES
                        + name.length
                        + Checksums.SEAL_SIZE_BYTES)
                .putInt(MAGIC)
                .putInt(version);
        encodeRun(run, buffer);
        if (version != INITIAL_VERSION) {
            buffer.putInt(inheritedRuns.size());
            inheritedRuns.forEach(inherited -> encodeRun(inherited, buffer));
        }
        int sizeBytes = buffer.put(name).position() + Checksums.SEAL_SIZE_BYTES;
        Checksums.appendSeal(buffer);
        directory.replaceFile(FILE_NAME, TEMPORARY_FILE_NAME, Arrays.copyOf(buffer.array(), sizeBytes));
    }
}
