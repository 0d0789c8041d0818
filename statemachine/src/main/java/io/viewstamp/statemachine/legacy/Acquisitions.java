package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.format.RecentKeyNumbersState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** At feature level 3: the replicated record of when ephemeral keys were acquired, against which an {@link AcquisitionLimit} is checked. */
public final class Acquisitions {
    final FeatureLevelSource features;
    final KeyStore keys;
    final SessionTable sessions;

    /** The highest {@link Session#confirmationNumber} so far. */
    long lastConfirmationNumber;

    /** By key, the last {@link Session#confirmationNumber} that a put of it has taken. */
    final RecentKeyNumbers keyConfirmationNumbers = new RecentKeyNumbers();

    /** By key, the last revision at which a put made it persistent. */
    final RecentKeyNumbers detachmentRevisions = new RecentKeyNumbers();

    public Acquisitions(FeatureLevelSource features, KeyStore keys, SessionTable sessions) {
        this.features = features;
        this.keys = keys;
        this.sessions = sessions;
    }

    public boolean isRecording() {
        return features.hasFeatureLevel(FeatureLevel.ACQUISITION_LIMITS)
                && !features.hasFeatureLevel(FeatureLevel.RELEASE_TICKETS);
    }

    /** Frees the records when release tickets begin. Returns the last revision at which a put made a key persistent, or 0. */
    public long discardRecords() {
        keyConfirmationNumbers.discardNumbers();
        return detachmentRevisions.discardNumbers();
    }

    public long estimateHeapBytes() {
        return (long) (keyConfirmationNumbers.getEntryCount() + detachmentRevisions.getEntryCount())
                * HeapSizes.RECENT_KEY_BYTES;
    }

    long getLastConfirmationNumber() {
        return lastConfirmationNumber;
    }

    /** A change of a key's session is an acquisition, because the previous session keeps the record of the earlier ones. */
    public void recordRewrite(byte @Nullable [] previous, long sessionId, boolean reacquiresLock) {
        if (previous == null || !isRecording()) {
            return;
        }
        boolean changesSession = Records.getSessionId(previous) != sessionId;
        if (sessionId != 0 && (reacquiresLock || changesSession)) {
            sessions.getSession(sessionId, 0).reacquisitionRevision = keys.getRevision() + 1;
        } else if (changesSession) {
            detachmentRevisions.recordNumber(Records.getKey(previous), keys.getRevision() + 1);
        }
    }

    /** Calls {@link #recordAcquisition} for each put of {@code txn}. */
    public void recordAcquisitions(TxnRequest txn) {
        if (isRecording()) {
            TxnOperations.forEachOperation(txn, operation -> {
                PutRequest put = operation.getPut();
                byte[] record =
                        put.getKeepSession() ? keys.tree.get(put.getKey().toByteArray()) : null;
                recordAcquisition(put.getKey(), record == null ? put.getSessionId() : Records.getSessionId(record));
            });
        }
    }

    /**
     * Call this between the execution and the commit of a transaction, for each put in any of its branches. If {@code key} now
     * has {@code sessionId}, the client may conclude that it holds that lock, whichever branch has run.
     */
    public void recordAcquisition(ByteString key, long sessionId) {
        byte[] record = sessionId != 0 && isRecording() ? keys.tree.get(key.toByteArray()) : null;
        if (record == null || Records.getSessionId(record) != sessionId) {
            return;
        }
        Session session = sessions.getSession(sessionId, 0);
        if (Records.getModRevision(record) <= keys.getRevision()) {
            session.confirmationNumber = ++lastConfirmationNumber;
            session.confirmedKeyBits |= AcquisitionLimit.computeKeyBits(key);
            keyConfirmationNumbers.recordNumber(key, session.confirmationNumber);
        } else if (Records.getCreateRevision(record) <= keys.getRevision()) {
            session.reacquisitionRevision = Records.getModRevision(record);
        }
    }

    /**
     * Returns an upper bound of the revision at which the ephemeral {@code record} was last acquired. A session
     * records only its last reacquisition, which may be that of another key.
     */
    public long computeAcquisitionRevision(byte[] record) {
        Session session = sessions.findSession(Records.getSessionId(record), 0);
        long reacquisitionRevision = session == null ? Long.MAX_VALUE : session.reacquisitionRevision;
        return Math.max(
                Records.getCreateRevision(record), Math.min(Records.getModRevision(record), reacquisitionRevision));
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    public Consumer<SnapshotHeader.Builder> captureState() {
        long capturedNumber = lastConfirmationNumber;
        RecentKeyNumbersState confirmations = keyConfirmationNumbers.captureState();
        RecentKeyNumbersState detachments = detachmentRevisions.captureState();
        return header -> {
            // Snapshots below feature level 3 must lack both fields.
            if (confirmations.getNumbersCount() > 0) {
                header.setConfirmationNumbers(confirmations);
            }
            if (detachments.getNumbersCount() > 0) {
                header.setDetachmentRevisions(detachments);
            }
            header.setLastConfirmationNumber(capturedNumber);
        };
    }

    public void restoreState(SnapshotHeader header) {
        lastConfirmationNumber = header.getLastConfirmationNumber();
        keyConfirmationNumbers.restoreState(header.getConfirmationNumbers());
        detachmentRevisions.restoreState(header.getDetachmentRevisions());
    }
}
