package io.viewstamp.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.simulator.disk.Mount;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.disk.StoredCheckpoints;
import io.viewstamp.simulator.fuzz.FuzzInput;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Builds a manifest, a WAL segment and a checkpoint with valid checksums around arbitrary fields. The directory must
 * open or be refused, op-numbers must be in range, and a restart must find the same logs.
 */
public final class DataDirectoryFuzzer implements StorageListener {
    private static final int BLOCK_SIZE_BYTES = 64;
    private static final int SEGMENT_SIZE_BYTES = 2_048;
    private static final long RUN_ID = 7;
    private static final String CHECKPOINT_NAME = CheckpointFile.NAME_PREFIX + "1";
    private static final StorageOptions OPTIONS =
            new StorageOptions("n1", false, BLOCK_SIZE_BYTES, SEGMENT_SIZE_BYTES, 2);

    private final FuzzInput input;
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    private DataDirectoryFuzzer(FuzzInput input) {
        this.input = input;
    }

    public static void fuzzerTestOneInput(byte[] data) throws IOException {
        checkDirectory(data, Manifest.INITIAL_VERSION);
        checkDirectory(data, Manifest.INHERITING_VERSION);
    }

    private static void checkDirectory(byte[] data, int formatVersion) throws IOException {
        DataDirectoryFuzzer fuzzer = new DataDirectoryFuzzer(new FuzzInput(data));
        fuzzer.writeDirectory(formatVersion);
        List<String> logs;
        try {
            logs = fuzzer.openAndDescribeLogs(1);
        } catch (StorageRefusedException rejection) {
            return;
        }
        assertThat(fuzzer.openAndDescribeLogs(2)).isEqualTo(logs);
    }

    private List<String> openAndDescribeLogs(long seed) throws IOException {
        Mount mount = disk.mount();
        Storage.Opened opened = Storage.open(
                OPTIONS,
                new StorageEnvironment(mount, mount, _ -> {}, _ -> {}, () -> 0, new SplittableRandom(seed)),
                this);
        List<String> logs = new ArrayList<>();
        try (Storage storage = opened.storage()) {
            for (StoredGroup group : opened.groups()) {
                long opNumber = Math.addExact(
                        group.checkpointOpNumber(), group.entries().size());
                assertThat(group.checkpointOpNumber()).isNotNegative();

                StoredCheckpoints.readContent(storage, group);
                logs.add(group.groupId() + " " + group.condition() + " " + opNumber + " " + group.commitNumber());
            }
        }
        return logs;
    }

    /** Returns {@code validValue} for most inputs. */
    private long readField(long validValue) {
        return input.readIndex(32) == 1 ? input.readNumber() : validValue;
    }

    private void writeDirectory(int formatVersion) throws IOException {
        Mount mount = disk.mount();
        long runNumber = readField(1);
        WalRun run = new WalRun(
                runNumber,
                RUN_ID,
                (int) readField(BLOCK_SIZE_BYTES),
                (int) readField(SEGMENT_SIZE_BYTES),
                readField(1),
                readField(1));
        new Manifest(formatVersion, OPTIONS.nodeName(), List.of(), run).writeTo(mount);
        if (input.readBoolean()) {
            mount.create(new WatermarkStore.Watermark(readField(1), readField(RUN_ID), input.readNumber()));
        }
        writeFile(mount, CHECKPOINT_NAME, createCheckpoint());
        writeFile(mount, SegmentPool.getFileName(runNumber, 0), createSegment());
    }

    private byte[] createCheckpoint() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        byte[] header = CheckpointFormat.createHeader(new CheckpointFile(CHECKPOINT_NAME, 1, readField(1)));
        bytes.write(header, 0, Math.clamp(readField(header.length), 0, header.length));
        if (input.readIndex(4) == 1) {
            bytes.write(input.readRawBytes());
        }
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.toByteArray());
        bytes.write(Checksums.createSeal(checksum));
        return bytes.toByteArray();
    }

    private byte[] createSegment() throws IOException {
        ByteBuffer segment = ByteBuffer.allocate(SEGMENT_SIZE_BYTES);
        for (long sequence = 1; input.hasRemaining(); sequence++) {
            byte[] payload = input.readIndex(8) == 1 ? input.readRawBytes() : createRecord();
            byte[] frame = new byte
                    [Math.ceilDiv(FrameHeader.SIZE_BYTES + payload.length, BLOCK_SIZE_BYTES) * BLOCK_SIZE_BYTES];
            if (frame.length > segment.remaining()) {
                break;
            }
            System.arraycopy(payload, 0, frame, FrameHeader.SIZE_BYTES, payload.length);
            new FrameHeader(
                            RUN_ID,
                            readField(sequence),
                            (int) readField(payload.length),
                            (int) readField(0),
                            (int) readField(FrameHeader.NONE),
                            (int) readField(Checksums.computeChecksum(payload, 0, payload.length)))
                    .encode(frame);
            segment.put(frame);
        }
        return segment.array();
    }

    /** Follows the layout of an append record (type 1) or a rewrite record (type 2). */
    private byte[] createRecord() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        boolean rewrite = input.readBoolean();
        output.writeInt((int) readField(rewrite ? 2 : 1));
        output.writeLong(readField(1));
        if (rewrite) {
            output.writeInt((int) readField(0));
        }
        writeArray("metadata", output);
        output.writeLong(input.readNumber());
        if (rewrite) {
            writeArray(input.readIndex(8) == 1 ? "../manifest" : CHECKPOINT_NAME, output);
        }
        int entryCount = input.readIndex(4);
        output.writeInt((int) readField(entryCount));
        for (int index = 0; index < entryCount; index++) {
            writeArray("entry", output);
        }
        output.writeLong(input.readNumber());
        return bytes.toByteArray();
    }

    private void writeArray(String content, DataOutputStream output) throws IOException {
        output.writeInt((int) readField(content.length()));
        output.write(content.getBytes(UTF_8));
    }

    private static void writeFile(Mount mount, String name, byte[] bytes) throws IOException {
        try (DataFile file = mount.openForWriting(name)) {
            file.write(0, bytes, 0, bytes.length);
        }
    }

    @Override
    public void onDurable(long writeSequence) {}

    @Override
    public void onRewriteRequested(long groupId) {}

    @Override
    public void onFailure(Exception cause) {
        throw new AssertionError(cause);
    }
}
