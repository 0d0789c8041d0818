package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyTree;
import io.viewstamp.statemachine.keys.RangeDeletion;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The last acquisitions whose keys a command may delete. Any ephemeral key may be a lock. */
public record AcquisitionLimit(
        long maxRevision,
        long maxConfirmationNumber,
        boolean countsOverwrites,
        boolean exemptsRanges,
        boolean ignoresEvictedDetachments) {
    public static final AcquisitionLimit UNLIMITED =
            new AcquisitionLimit(Long.MAX_VALUE, Long.MAX_VALUE, false, false, false);

    public static AcquisitionLimit fromCommand(Acquisitions acquisitions, Command command) {
        return command.hasMaxAcquisitionRevision()
                        && acquisitions.features.hasFeatureLevel(FeatureLevel.ACQUISITION_LIMITS)
                ? new AcquisitionLimit(
                        command.getMaxAcquisitionRevision(),
                        command.getMaxConfirmationNumber(),
                        command.getCountsOverwrites(),
                        command.getExemptsRanges(),
                        command.getIgnoresEvictedDetachments())
                : UNLIMITED;
    }

    /** Returns the bits of {@code key} in {@link Session#confirmedKeyBits}. Snapshots and execution depend on this function. */
    public static long computeKeyBits(ByteString key) {
        long hash = Arrays.hashCode(key.toByteArray()) * 0x9E3779B97F4A7C15L;
        return (1L << (hash >>> 58)) | (1L << ((hash >>> 52) & 63));
    }

    public boolean isUnlimited() {
        return maxRevision == Long.MAX_VALUE;
    }

    /** Returns a task that checks all keys of {@code request}, as {@link #checkKey} does, before it deletes the first. */
    public ResumableTask<DeleteRangeResponse> startDeletion(
            Acquisitions acquisitions, DeleteRangeRequest request, ResponseLimit responseLimit) {
        RangeDeletion deletion = new RangeDeletion(acquisitions.keys, request, responseLimit);
        if (isUnlimited()
                || (acquisitions.keys.getEphemeralKeyCount() == 0
                        && acquisitions.detachmentRevisions.getEntryCount() == 0)) {
            return deletion;
        }
        if (request.getRangeEnd().isEmpty()) {
            checkKey(acquisitions, request.getKey());
            return deletion;
        }
        if (exemptsRanges) {
            return deletion;
        }
        return new ResumableTask<>() {
            private KeyTree.@Nullable Cursor uncheckedRecords =
                    acquisitions.keys.tree.openCursor(KeyRange.of(request.getKey(), request.getRangeEnd()), false);

            @Override
            public @Nullable DeleteRangeResponse advance(WorkBudget budget) {
                while (uncheckedRecords != null) {
                    if (budget.isExhausted()) {
                        return null;
                    }
                    byte[] record = uncheckedRecords.pollRecord();
                    if (record == null) {
                        uncheckedRecords = null;
                    } else {
                        budget.chargeRecord(Records.getKeyEnd(record));
                        checkRecord(acquisitions, record);
                    }
                }
                return deletion.advance(budget);
            }
        };
    }

    /** Throws {@code RequestException} if {@code key} may have been acquired, or detached from its session, after this limit. */
    public void checkKey(Acquisitions acquisitions, ByteString key) {
        byte[] record = acquisitions.keys.tree.get(key.toByteArray());
        if (record != null) {
            checkRecord(acquisitions, record);
        }
    }

    private boolean isExceededBy(Acquisitions acquisitions, byte[] record) {
        ByteString key = Records.getKey(record);
        long modRevision = Records.getModRevision(record);
        Session session = acquisitions.sessions.findSession(Records.getSessionId(record), 0);
        if (session == null) {
            long minRevision = Math.max(maxRevision, Records.getCreateRevision(record));
            return modRevision > minRevision
                    && acquisitions.detachmentRevisions.getUpperBound(key) > minRevision
                    && (!ignoresEvictedDetachments || acquisitions.detachmentRevisions.containsKey(key));
        }
        return (countsOverwrites ? modRevision : acquisitions.computeAcquisitionRevision(record)) > maxRevision
                || (session.confirmationNumber > maxConfirmationNumber
                        && (computeKeyBits(key) & ~session.confirmedKeyBits) == 0
                        && acquisitions.keyConfirmationNumbers.getUpperBound(key) > maxConfirmationNumber);
    }

    private void checkRecord(Acquisitions acquisitions, byte[] record) {
        if (isExceededBy(acquisitions, record)) {
            throw new RequestException(Failure.newBuilder()
                    .setCode(FailureCode.FENCED)
                    .setMessage("the command deletes a lock that was acquired after max_acquisition_revision="
                            + maxRevision + " or max_confirmation_number=" + maxConfirmationNumber)
                    .setLastConfirmationNumber(acquisitions.getLastConfirmationNumber())
                    .build());
        }
    }
}
