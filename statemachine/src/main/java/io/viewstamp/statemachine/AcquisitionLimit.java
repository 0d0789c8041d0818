package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import java.util.Arrays;

/** The last acquisitions whose keys a command may delete. Any ephemeral key may be a lock. */
record AcquisitionLimit(long maxRevision, long maxConfirmationNumber) {
    static final AcquisitionLimit UNLIMITED = new AcquisitionLimit(Long.MAX_VALUE, Long.MAX_VALUE);

    static AcquisitionLimit fromCommand(NamespaceState state, Command command) {
        return command.hasMaxAcquisitionRevision() && state.hasFeatureLevel(3)
                ? new AcquisitionLimit(command.getMaxAcquisitionRevision(), command.getMaxConfirmationNumber())
                : UNLIMITED;
    }

    /** Returns the bits of {@code key} in {@link Session#confirmedKeyBits}. Snapshots and execution depend on this function. */
    static long computeKeyBits(ByteString key) {
        long hash = Arrays.hashCode(key.toByteArray()) * 0x9E3779B97F4A7C15L;
        return (1L << (hash >>> 58)) | (1L << ((hash >>> 52) & 63));
    }

    boolean isUnlimited() {
        return maxRevision == Long.MAX_VALUE;
    }

    /** As {@link #checkKey}. The deletion of a range has no limit. */
    void checkDeletion(NamespaceState state, DeleteRangeRequest deletion) {
        if (!isUnlimited() && deletion.getRangeEnd().isEmpty()) {
            checkKey(state, deletion.getKey());
        }
    }

    /** @throws RequestException if {@code key} is ephemeral and may have been acquired after this limit */
    void checkKey(NamespaceState state, ByteString key) {
        byte[] record = state.keys.tree.get(key.toByteArray());
        Session session = record == null ? null : state.sessions.findSession(Records.getSessionId(record), 0);
        if (record != null
                && session != null
                && (Transaction.computeAcquisitionRevision(state, record) > maxRevision
                        || (session.confirmationNumber > maxConfirmationNumber
                                && (computeKeyBits(key) & ~session.confirmedKeyBits) == 0))) {
            throw new RequestException(Failure.newBuilder()
                    .setCode(FailureCode.FENCED)
                    .setMessage("the command deletes a lock that was acquired after max_acquisition_revision="
                            + maxRevision + " or max_confirmation_number=" + maxConfirmationNumber)
                    .setLastConfirmationNumber(state.sessions.lastConfirmationNumber)
                    .build());
        }
    }
}
