package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.viewstamp.collections.LongDeque;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.statemachine.format.SnapshotHeader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The snapshot format: a magic number and a version, which is the feature level;
 * a {@link SnapshotHeader}; the revision and the compaction
 * revision; the current records in key order; and the history, newest first. A change stores only the state that it
 * replaced, because its result is the current record or what the key's next change replaced.
 */
final class NamespaceSnapshot implements Snapshot {
    private static final int MAGIC = 0x534e5356;

    private static final int BUFFER_BYTES = 64 * 1024;

    private final int featureLevel;
    private final KeyStore keys;
    private final SnapshotHeader header;
    private final Consumer<SnapshotHeader.Builder> headerEncoder;
    private final long revision;
    private final long compactRevision;
    private final KeyTree tree;
    private final History.Capture history;

    NamespaceSnapshot(NamespaceState state) {
        SnapshotHeader.Builder builder = SnapshotHeader.newBuilder()
                .setLifecycle(state.lifecycle)
                .setSettings(state.settings)
                .setQuotaBytes(state.quotaBytes);
        headerEncoder = state.sessions
                .captureState()
                .andThen(state.elections.captureState())
                .andThen(state.shardSets.captureState());
        state.clients.captureState(builder);
        header = builder.build();
        featureLevel = state.featureLevel;
        keys = state.keys;
        revision = keys.getRevision();
        compactRevision = keys.getCompactRevision();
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
        List<byte[]> records = new ArrayList<>(tree.getRecordCount());
        tree.scan(KeyRange.ALL, false, records::add);
        encoder.writeInt32NoTag(records.size());
        for (byte[] record : records) {
            encoder.writeByteArrayNoTag(record);
        }
        LongDeque revisions = history.revisions();
        encoder.writeInt32NoTag(revisions.getSize());
        for (long sequence = revisions.getEndIndex() - 1; sequence >= revisions.getFirstIndex(); sequence--) {
            encoder.writeInt64NoTag(revisions.get(sequence));
            encoder.writeByteArrayNoTag(history.replacedRecords().get(sequence));
        }
        encoder.flush();
    }

    @Override
    public void release() {
        history.replacedRecords().release();
        keys.releaseSnapshot();
    }

    /** Reads a snapshot; buffering may consume bytes of {@code input} beyond its end. */
    static NamespaceState readState(InputStream input) throws IOException {
        CodedInputStream decoder = CodedInputStream.newInstance(input, BUFFER_BYTES);
        int magic = decoder.readFixed32();
        if (magic != MAGIC) {
            throw new IOException("magic=0x" + Integer.toHexString(magic) + " is not that of a namespace snapshot");
        }
        int version = decoder.readFixed32();
        if (version < FeatureLevel.INITIAL || version > FeatureLevel.CURRENT) {
            throw new IOException("snapshot version=" + version + " is unknown; this build reads up to version "
                    + FeatureLevel.CURRENT);
        }
        SnapshotHeader header = decoder.readMessage(SnapshotHeader.parser(), ExtensionRegistryLite.getEmptyRegistry());
        NamespaceState state = restoreHeader(header, version);
        long revision = decoder.readInt64();
        state.keys.setRevisions(revision, decoder.readInt64());
        state.keys.loadSorted(readCurrentRecords(decoder));
        readHistory(decoder, state.keys);
        return state;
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
        try {
            state.sessions.restoreState(header);
            state.elections.restoreState(header, state.sessions);
            state.shardSets.restoreState(header, state.sessions);
            state.clients.restoreState(header);
        } catch (RuntimeException e) {
            // An unchecked exception would fail the storage of the whole node that receives this snapshot.
            throw new IOException("the snapshot's sessions, elections and holds contradict each other: " + e, e);
        }
        state.effects.clear();
        return state;
    }

    private static List<byte[]> readCurrentRecords(CodedInputStream decoder) throws IOException {
        List<byte[]> records = new ArrayList<>();
        for (int remaining = decoder.readInt32(); remaining > 0; remaining--) {
            byte[] record = readRecord(decoder);
            if (!records.isEmpty() && Records.compareKeys(records.getLast(), record) >= 0) {
                throw new IOException("the snapshot's record at index=" + records.size() + " is out of key order");
            }
            records.add(record);
        }
        return records;
    }

    private static void readHistory(CodedInputStream decoder, KeyStore keys) throws IOException {
        // By key, the state before the oldest change read so far.
        Map<ByteString, byte[]> replacedRecords = new HashMap<>();
        ArrayDeque<byte[]> resultsAndReplaced = new ArrayDeque<>();
        long laterRevision = keys.getRevision();
        for (int remaining = decoder.readInt32(); remaining > 0; remaining--) {
            long revision = decoder.readInt64();
            if (revision > laterRevision) {
                throw new IOException("the change at revision=" + revision + " precedes revision " + laterRevision);
            }
            laterRevision = revision;
            byte[] replaced = readRecord(decoder);
            byte[] result = replacedRecords.put(Records.getKey(replaced), replaced);
            if (result == null) {
                result = keys.tree.get(Records.copyKey(replaced));
            }
            if (result == null || Records.isTombstone(result)) {
                result = Records.encodeTombstone(replaced, revision);
            }
            if (Records.getModRevision(result) != revision) {
                throw new IOException("the change at revision=" + revision + " resulted in mod_revision="
                        + Records.getModRevision(result));
            }
            resultsAndReplaced.push(replaced);
            resultsAndReplaced.push(result);
        }
        while (!resultsAndReplaced.isEmpty()) {
            byte[] result = resultsAndReplaced.pop();
            byte[] replaced = resultsAndReplaced.pop();
            keys.history.append(Records.getModRevision(result), replaced, Records.isTombstone(result));
        }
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
