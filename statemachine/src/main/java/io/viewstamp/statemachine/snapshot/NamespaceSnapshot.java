package io.viewstamp.statemachine.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.viewstamp.collections.LongDeque;
import io.viewstamp.collections.PackedDeque;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.keys.History;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.KeyTree;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.HeapDiscount;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot format: a magic number and a version, which is the feature level;
 * a {@link SnapshotHeader}; the revision and the compaction
 * revision; the current records in key order; and the history, newest first. A change stores only the state that it
 * replaced, because its result is the current record or what the key's next change replaced.
 */
public final class NamespaceSnapshot implements Snapshot {
    private static final int MAGIC = 0x534e5356;

    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int RECORD_BUFFER_BYTES = 8 * 1024;

    private final int featureLevel;
    private final boolean includesHistory;
    private final KeyStore keys;
    private final SnapshotHeader header;
    private final Consumer<SnapshotHeader.Builder> headerEncoder;
    private final long revision;
    private final long compactRevision;
    private final KeyTree tree;
    private final History.Capture history;

    public NamespaceSnapshot(NamespaceState state) {
        this(state, true);
    }

    /** Without {@code includesHistory}, the restored state is compacted at its revision. */
    public NamespaceSnapshot(NamespaceState state, boolean includesHistory) {
        this.includesHistory = includesHistory;
        SnapshotHeader.Builder builder = SnapshotHeader.newBuilder()
                .setLifecycle(state.lifecycle)
                .setSettings(state.settings)
                .setQuotaBytes(state.quotaBytes)
                .setHeapDiscountBytes(state.heapDiscount.captureState());
        state.settingsVersion.captureState(builder);
        state.sequencedImport.captureState(builder);
        headerEncoder = state.sessions
                .captureState()
                .andThen(state.acquisitions.captureState())
                .andThen(state.keys.deletions.captureState())
                .andThen(state.elections.captureState())
                .andThen(state.shardSets.captureState());
        state.clients.captureState(builder);
        LockWaitInfo lockWait = state.lockWait.captureState();
        if (lockWait != null) {
            builder.setLockWait(lockWait);
        }
        if (state.allocationLimit.isLimited()) {
            builder.setAllocation(state.allocationLimit.getAllocation());
        }
        if (!Configurations.isEmpty(state.configuration)) {
            builder.setConfiguration(state.configuration);
        }
        header = builder.build();
        featureLevel = state.featureLevel;
        keys = state.keys;
        revision = keys.getRevision();
        compactRevision = includesHistory ? keys.getCompactRevision() : revision;
        tree = keys.takeSnapshot();
        history = keys.history.takeSnapshot();
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        CodedOutputStream encoder = CodedOutputStream.newInstance(output, BUFFER_BYTES);
        encoder.writeFixed32NoTag(MAGIC);
        encoder.writeFixed32NoTag(featureLevel);
        SnapshotHeader.Builder completeHeader = header.toBuilder();
        headerEncoder.accept(completeHeader);
        encoder.writeMessageNoTag(completeHeader.build());
        encoder.writeInt64NoTag(revision);
        encoder.writeInt64NoTag(compactRevision);
        encoder.writeInt32NoTag(tree.getRecordCount());
        KeyTree.Cursor records = tree.openCursor(KeyRange.ALL, false);
        for (byte[] record = records.pollRecord(); record != null; record = records.pollRecord()) {
            encoder.writeByteArrayNoTag(record);
        }
        LongDeque revisions = includesHistory ? history.revisions() : new LongDeque(0);
        encoder.writeInt32NoTag(revisions.getSize());
        byte[] recordBuffer = new byte[RECORD_BUFFER_BYTES];
        for (long sequence = revisions.getEndIndex() - 1; sequence >= revisions.getFirstIndex(); sequence--) {
            encoder.writeInt64NoTag(revisions.get(sequence));
            int length = history.replacedRecords().getLength(sequence);
            encoder.writeUInt32NoTag(length);
            encoder.writeRawBytes(history.replacedRecords().readElement(sequence, recordBuffer), 0, length);
        }
        encoder.flush();
    }

    @Override
    public void release() {
        history.replacedRecords().release();
        keys.releaseSnapshot(tree);
    }

    public static NamespaceState readState(InputStream input) throws IOException {
        return readState(input, new SnapshotMeter(_ -> true));
    }

    /** Reads a snapshot; buffering may consume bytes of {@code input} beyond its end. */
    public static NamespaceState readState(InputStream input, SnapshotMeter meter) throws IOException {
        CodedInputStream decoder = CodedInputStream.newInstance(input, BUFFER_BYTES);
        int version = readVersion(decoder);
        NamespaceState state = restoreHeader(readHeader(decoder, meter, version), version);
        long revision = decoder.readInt64();
        state.keys.setRevisions(revision, decoder.readInt64());
        state.keys.loadSorted(readCurrentRecords(decoder, meter));
        readHistory(decoder, state.keys, meter);
        return state;
    }

    /** Passes the same sizes to {@code meter} as {@link #readState}, and keeps nothing. It does not validate the snapshot. */
    public static void measureState(InputStream input, SnapshotMeter meter) throws IOException {
        CodedInputStream decoder = CodedInputStream.newInstance(input, BUFFER_BYTES);
        decoder.skipRawBytes(Integer.BYTES); // The magic number.
        readHeaderFields(decoder, meter, decoder.readFixed32(), null);
        decoder.readInt64();
        decoder.readInt64();
        for (int remaining = decoder.readInt32(); remaining > 0; remaining--) {
            readCurrentRecord(decoder, meter);
        }
        for (int remaining = decoder.readInt32(); remaining > 0; remaining--) {
            decoder.readInt64();
            readReplacedRecord(decoder, meter);
        }
    }

    private static int readVersion(CodedInputStream decoder) throws IOException {
        int magic = decoder.readFixed32();
        if (magic != MAGIC) {
            throw new IOException("magic=0x" + Integer.toHexString(magic) + " is not that of a namespace snapshot");
        }
        int version = decoder.readFixed32();
        if (version < FeatureLevel.INITIAL || version > FeatureLevel.CURRENT) {
            throw new IOException("snapshot version=" + version + " is unknown; this build reads up to version "
                    + FeatureLevel.CURRENT);
        }
        return version;
    }

    private static SnapshotHeader readHeader(CodedInputStream decoder, SnapshotMeter meter, int version)
            throws IOException {
        SnapshotHeader.Builder header = SnapshotHeader.newBuilder();
        readHeaderFields(decoder, meter, version, header);
        return header.build();
    }

    /** Measures each element of the header before it is added to {@code header}. */
    private static void readHeaderFields(
            CodedInputStream decoder, SnapshotMeter meter, int version, SnapshotHeader.@Nullable Builder header)
            throws IOException {
        long discountBytes = 0;
        int outerLimit = decoder.pushLimit(decoder.readRawVarint32());
        for (int tag = decoder.readTag(); tag != 0; tag = decoder.readTag()) {
            UnknownFieldSet.Builder builder = UnknownFieldSet.newBuilder();
            if (!builder.mergeFieldFrom(tag, decoder)) {
                throw new IOException("tag=" + tag + " ends no group of the snapshot's header");
            }
            UnknownFieldSet field = builder.build();
            int fieldNumber = WireFormat.getTagFieldNumber(tag);
            for (ByteString element : field.getField(fieldNumber).getLengthDelimitedList()) {
                meter.addHeaderElement(fieldNumber, element);
            }
            for (long value : field.getField(SnapshotHeader.HEAP_DISCOUNT_BYTES_FIELD_NUMBER)
                    .getVarintList()) {
                discountBytes = value;
            }
            if (header != null) {
                header.mergeFrom(field.toByteString());
            }
        }
        decoder.popLimit(outerLimit);
        meter.limitDiscount(HeapDiscount.getRestoredLimitBytes(version, discountBytes));
    }

    private static NamespaceState restoreHeader(SnapshotHeader header, int featureLevel) throws IOException {
        if (header.getLifecycle() == NamespaceInfo.Lifecycle.UNRECOGNIZED) {
            throw new IOException("the snapshot's lifecycle=" + header.getLifecycleValue() + " is unknown");
        }
        NamespaceState state = new NamespaceState();
        state.raiseFeatureLevel(featureLevel);
        state.lifecycle = header.getLifecycle();
        state.settings = header.getSettings();
        state.quotaBytes = header.getQuotaBytes();
        state.configuration = header.getConfiguration();
        state.settingsVersion.restoreState(header);
        state.sequencedImport.restoreState(header);
        if (header.hasAllocation()) {
            state.allocationLimit.setAllocation(header.getAllocation());
        }
        state.heapDiscount.restoreState(featureLevel, header.getHeapDiscountBytes());
        try {
            state.keys.deletions.restoreState(header);
            state.sessions.restoreState(header);
            state.acquisitions.restoreState(header);
            state.elections.restoreState(header, state.sessions);
            state.shardSets.restoreState(header, state.sessions);
            state.clients.restoreState(header);
            state.lockWait.restoreState(header.getLockWait());
        } catch (RuntimeException e) {
            // An unchecked exception would fail the storage of the whole node that receives this snapshot.
            throw new IOException("the snapshot's sessions, elections and holds contradict each other: " + e, e);
        }
        state.effects.clear();
        return state;
    }

    private static List<byte[]> readCurrentRecords(CodedInputStream decoder, SnapshotMeter meter) throws IOException {
        List<byte[]> records = new ArrayList<>();
        for (int remaining = decoder.readInt32(); remaining > 0; remaining--) {
            byte[] record = readCurrentRecord(decoder, meter);
            if (!records.isEmpty() && Records.compareKeys(records.getLast(), record) >= 0) {
                throw new IOException("the snapshot's record at index=" + records.size() + " is out of key order");
            }
            records.add(record);
        }
        return records;
    }

    /** Reverses the changes in a packed stack, whose chunks pass to the history one by one. */
    private static void readHistory(CodedInputStream decoder, KeyStore keys, SnapshotMeter meter) throws IOException {
        // By key, the revision of a put that is still to be read, and whose result a later change has replaced.
        Map<ByteString, Long> expectedPuts = new HashMap<>();
        LongDeque revisions = new LongDeque(0);
        PackedDeque replacedRecords = new PackedDeque(0);
        BitSet deletions = new BitSet();
        long laterRevision = keys.getRevision();
        for (int remaining = decoder.readInt32(); remaining > 0; remaining--) {
            long revision = decoder.readInt64();
            if (revision > laterRevision) {
                throw new IOException("the change at revision=" + revision + " precedes revision " + laterRevision);
            }
            laterRevision = revision;
            byte[] replaced = readReplacedRecord(decoder, meter);
            byte[] key = Records.copyKey(replaced);
            Long resultRevision = expectedPuts.remove(Records.getKey(replaced));
            byte[] current = resultRevision == null ? keys.tree.get(key) : null;
            if (current != null && Records.getCreateRevision(current) <= revision) {
                resultRevision = Records.getModRevision(current);
            }
            if (resultRevision != null && resultRevision != revision) {
                throw new IOException(
                        "the change at revision=" + revision + " resulted in mod_revision=" + resultRevision);
            }
            if (!Records.isTombstone(replaced) && Records.getModRevision(replaced) >= keys.getCompactRevision()) {
                expectedPuts.put(ByteString.copyFrom(key), Records.getModRevision(replaced));
            }
            deletions.set(revisions.getSize(), resultRevision == null);
            revisions.addLast(revision);
            replacedRecords.addLast(replaced);
        }
        for (int index = revisions.getSize() - 1; index >= 0; index--) {
            keys.history.append(revisions.get(index), replacedRecords.get(index), deletions.get(index));
            replacedRecords.removeLast();
        }
    }

    private static byte[] readCurrentRecord(CodedInputStream decoder, SnapshotMeter meter) throws IOException {
        byte[] record = readRecord(decoder);
        meter.addRecord(record);
        return record;
    }

    private static byte[] readReplacedRecord(CodedInputStream decoder, SnapshotMeter meter) throws IOException {
        byte[] record = readRecord(decoder);
        meter.addHistoryBytes((long) record.length + History.CHANGE_OVERHEAD_BYTES);
        return record;
    }

    private static byte[] readRecord(CodedInputStream decoder) throws IOException {
        decoder.resetSizeCounter();
        byte[] record = decoder.readByteArray();
        if (!Records.isWellFormed(record)) {
            throw new IOException("the snapshot has a malformed record of " + record.length + " bytes");
        }
        return record;
    }
}
