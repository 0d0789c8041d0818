package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.AcquisitionLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;

/** Lets an etcd deletion without a release ticket delete only keys that have had no session since their creation. */
record PersistentKeyGuard(NamespaceState state) implements DeletionGuard {
    /** Returns the guard that {@code command} requests at the namespace's feature level. */
    static DeletionGuard selectGuard(NamespaceState state, Command command) {
        if (!state.hasFeatureLevel(FeatureLevel.RELEASE_TICKETS)) {
            return AcquisitionLimit.fromCommand(state.acquisitions, command);
        }
        // A delayed command of level 3 has another value, and must fail too.
        return command.hasMaxAcquisitionRevision() ? new PersistentKeyGuard(state) : NONE;
    }

    @Override
    public boolean canFail(boolean isRange) {
        return state.keys.getEphemeralKeyCount() > 0 || state.sessions.lastDetachmentRevision > 0;
    }

    @Override
    public void checkRecord(byte[] record) {
        boolean mayBeDetached = Records.getVersion(record) > 1
                && Records.getCreateRevision(record) < state.sessions.lastDetachmentRevision;
        if (Records.getSessionId(record) != 0 || mayBeDetached) {
            throw new RequestException(
                    FailureCode.FENCED,
                    "the command has max_acquisition_revision, and deletes a key that has or may have had a session");
        }
    }
}
