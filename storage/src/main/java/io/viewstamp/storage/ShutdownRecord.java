package io.viewstamp.storage;

import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that replaces the watermark at a clean shutdown. It proves nothing until its witnesses confirm it. See
 * journal/decisions/clean-shutdown.md.
 *
 * @param position the end of the WAL
 * @param addressesByWitness the nodes that hold the run id of {@code position} in memory
 */
public record ShutdownRecord(Watermark position, SortedMap<String, String> addressesByWitness) {
    public static final String FILE_NAME = "shutdown";
    static final String TEMPORARY_FILE_NAME = "shutdown.tmp";
    private static final Logger LOG = LoggerFactory.getLogger(ShutdownRecord.class);
    private static final long MAGIC_AND_VERSION = 0x56535344_00000001L;
    private static final int MAX_SIZE_BYTES = 1 << 20;

    /**
     * A record that nothing on this machine contradicts.
     *
     * @param confirmedLocally the runtime directory has outlasted that shutdown, and no run has begun with it since
     * @param claimId identifies the claim; a start that continues an interrupted one has the same id
     */
    public record Pending(ShutdownRecord record, boolean confirmedLocally, long claimId) {}

    /** Returns the record of the directory's last run, unless the watermark shows a later run. Blocks. */
    public static @Nullable Pending findPending(StorageEnvironment environment) throws IOException {
        DataDirectory directory = environment.directory();
        try (Closeable _ = directory.lock()) {
            if (!directory.listFiles().containsAll(List.of(FILE_NAME, Manifest.FILE_NAME))) {
                return null;
            }
            ShutdownRecord record = readFrom(directory);
            Manifest manifest = Manifest.readFrom(directory);
            if (record == null || manifest == null || manifest.run().id() != record.position.runId()) {
                return null;
            }
            Watermark watermark = environment.watermarkStore().read();
            boolean confirmedLocally = record.position.toRevoked().equals(watermark);
            if (!confirmedLocally && watermark != null && watermark.runNumber() >= record.position.runNumber()) {
                return null;
            }
            long newClaimId = environment.random().nextLong();
            long claimId = environment.watermarkStore().reserveClaimId(record.position.runId(), newClaimId);
            return new Pending(record, confirmedLocally, claimId);
        }
    }

    /** Returns null if the file is damaged or of another version, which costs only a recovery. */
    static @Nullable ShutdownRecord readFrom(DataDirectory directory) throws IOException {
        try (DataFile file = directory.openForReading(FILE_NAME)) {
            byte[] bytes = new byte[(int) Math.min(file.getSizeBytes(), MAX_SIZE_BYTES)];
            ShutdownRecord record = file.tryRead(0, bytes, 0, bytes.length) ? decode(bytes) : null;
            if (record == null) {
                LOG.warn("Ignoring the file {} in {}: it is damaged or has an unknown format", FILE_NAME, directory);
            }
            return record;
        }
    }

    private static @Nullable ShutdownRecord decode(byte[] bytes) {
        try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes))) {
            if (!Checksums.isSealed(bytes, 0, bytes.length) || input.readLong() != MAGIC_AND_VERSION) {
                return null;
            }
            Watermark position = new Watermark(input.readLong(), input.readLong(), input.readLong());
            SortedMap<String, String> addressesByWitness = new TreeMap<>();
            for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                addressesByWitness.put(input.readUTF(), input.readUTF());
            }
            return addressesByWitness.isEmpty() ? null : new ShutdownRecord(position, addressesByWitness);
        } catch (IOException e) {
            return null;
        }
    }

    void writeTemporaryFile(DataDirectory directory) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CRC32C checksum = new CRC32C();
        try (DataOutputStream output = new DataOutputStream(new CheckedOutputStream(bytes, checksum))) {
            output.writeLong(MAGIC_AND_VERSION);
            output.writeLong(position.runNumber());
            output.writeLong(position.runId());
            output.writeLong(position.frameSequence());
            output.writeInt(addressesByWitness.size());
            for (Map.Entry<String, String> witness : addressesByWitness.entrySet()) {
                output.writeUTF(witness.getKey());
                output.writeUTF(witness.getValue());
            }
            output.write(Checksums.createSeal(checksum));
        }
        try (DataFile file = directory.openForWriting(TEMPORARY_FILE_NAME)) {
            file.write(0, bytes.toByteArray(), 0, bytes.size());
            file.sync();
        }
    }

    static void publishTemporaryFile(DataDirectory directory) throws IOException {
        directory.rename(TEMPORARY_FILE_NAME, FILE_NAME);
        directory.sync();
    }
}
