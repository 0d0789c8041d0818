package io.viewstamp.statemachine.namespace;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.ImportedSession;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.RequestChecks;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The state of an import that follows a changing source. Its sessions open only at the activation, so each has its whole
 * TTL from then on, however long the import has taken.
 */
public final class SequencedImport {
    private final NamespaceState state;

    /** Contains the session of every imported key. */
    private final Map<Long, Long> ttlMillisBySessionId = new TreeMap<>();

    private long lastSequenceNumber;

    SequencedImport(NamespaceState state) {
        this.state = state;
    }

    /** Applies the next request of the sequence, and ignores an earlier one. {@code keyLoader} stores one key. */
    public void applyRequest(ImportRequest request, Consumer<KeyValue> keyLoader) {
        if (request.getSequenceNumber() <= lastSequenceNumber) {
            return;
        }
        if (request.getSequenceNumber() != lastSequenceNumber + 1) {
            throw new RequestException(
                    FailureCode.FAILED_PRECONDITION,
                    "sequence_number=" + request.getSequenceNumber() + " does not follow " + lastSequenceNumber);
        }
        long addedCount = request.getSessionsCount()
                + request.getKeyValuesList().stream()
                        .filter(keyValue -> keyValue.getSessionId() != 0)
                        .count();
        RequestChecks.checkLimit(
                "the number of sessions", ttlMillisBySessionId.size() + addedCount, SessionTable.MAX_SESSION_COUNT);
        lastSequenceNumber++;
        for (ByteString key : request.getDeletedKeysList()) {
            byte[] record = state.keys.tree.get(key.toByteArray());
            if (record != null) {
                state.keys.removeRecord(record);
                forgetSessionWithoutKeys(Records.getSessionId(record));
            }
        }
        for (KeyValue keyValue : request.getKeyValuesList()) {
            byte[] replaced = state.keys.tree.get(keyValue.getKey().toByteArray());
            keyLoader.accept(keyValue);
            if (keyValue.getSessionId() != 0) {
                ttlMillisBySessionId.putIfAbsent(keyValue.getSessionId(), Limits.MIN_SESSION_TTL_MILLIS);
            }
            if (replaced != null) {
                forgetSessionWithoutKeys(Records.getSessionId(replaced));
            }
        }
        request.getSessionsList().forEach(this::putSession);
    }

    private void putSession(ImportedSession session) {
        ttlMillisBySessionId.put(session.getSessionId(), session.getTtlMillis());
    }

    private void forgetSessionWithoutKeys(long sessionId) {
        if (state.keys.getSessionKeys(sessionId).isEmpty()) {
            ttlMillisBySessionId.remove(sessionId);
        }
    }

    /** Ends the import, as a part of the activation. */
    public void openSessions(long opNumber) {
        ttlMillisBySessionId.forEach((sessionId, ttlMillis) -> state.openSession(
                OpenSessionRequest.newBuilder()
                        .setSessionId(sessionId)
                        .setTtlMillis(ttlMillis)
                        .build(),
                opNumber,
                0));
        ttlMillisBySessionId.clear();
        lastSequenceNumber = 0;
    }

    long estimateHeapBytes() {
        return (long) ttlMillisBySessionId.size() * HeapSizes.SESSION_BYTES;
    }

    public void captureState(SnapshotHeader.Builder header) {
        header.setImportSequenceNumber(lastSequenceNumber);
        ttlMillisBySessionId.forEach((sessionId, ttlMillis) -> header.addImportedSessions(
                ImportedSession.newBuilder().setSessionId(sessionId).setTtlMillis(ttlMillis)));
    }

    public void restoreState(SnapshotHeader header) {
        lastSequenceNumber = header.getImportSequenceNumber();
        header.getImportedSessionsList().forEach(this::putSession);
    }
}
