package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.sessions.Session;
import java.util.Arrays;

/** At feature level 3: the last acquisitions whose keys a command may delete. Any ephemeral key may be a lock. */
public record AcquisitionLimit(
        Acquisitions acquisitions,
        long maxRevision,
        long maxConfirmationNumber,
        boolean countsOverwrites,
        boolean exemptsRanges,
        boolean ignoresEvictedDetachments)
        implements DeletionGuard {
    public static DeletionGuard fromCommand(Acquisitions acquisitions, Command command) {
        return command.hasMaxAcquisitionRevision()
                        && command.getMaxAcquisitionRevision() != Long.MAX_VALUE
                        && acquisitions.features.hasFeatureLevel(FeatureLevel.ACQUISITION_LIMITS)
                ? new AcquisitionLimit(
                        acquisitions,
                        command.getMaxAcquisitionRevision(),
                        command.getMaxConfirmationNumber(),
                        command.getCountsOverwrites(),
                        command.getExemptsRanges(),
                        command.getIgnoresEvictedDetachments())
                : NONE;
    }

    /** Returns the bits of {@code key} in {@link Session#confirmedKeyBits}. Snapshots and execution depend on this function. */
    public static long computeKeyBits(ByteString key) {
        long hash = Arrays.hashCode(key.toByteArray()) * 0x9E3779B97F4A7C15L;
        return (1L << (hash >>> 58)) | (1L << ((hash >>> 52) & 63));
    }

    @Override
    public boolean canFail(boolean isRange) {
        return !(isRange && exemptsRanges)
                && (acquisitions.keys.getEphemeralKeyCount() > 0
                        || acquisitions.detachmentRevisions.getEntryCount() > 0);
    }

    private boolean isExceededBy(byte[] record) {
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

    @Override
    public void checkRecord(byte[] record) {
        if (isExceededBy(record)) {
            throw new RequestException(Failure.newBuilder()
                    .setCode(FailureCode.FENCED)
                    .setMessage("the command deletes a lock that was acquired after max_acquisition_revision="
                            + maxRevision + " or max_confirmation_number=" + maxConfirmationNumber)
                    .setLastConfirmationNumber(acquisitions.getLastConfirmationNumber())
                    .build());
        }
    }
}
