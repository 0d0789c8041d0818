package io.viewstamp.statemachine.namespace;

import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaitInfo.State;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.SetLockWaitRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.elections.Hold;
import org.jspecify.annotations.Nullable;

/**
 * The wait that keeps the lock holders of a replaced group apart from those of this one. Any ephemeral key may be a lock, so
 * all are refused until an operator has stated a wait and that wait has passed. A running wait ends with the {@link Hold}
 * whose id is its version.
 */
public final class LockWait {
    private static final int RETRY_DELAY_MILLIS = 1000;

    private final NamespaceState state;

    /** Always {@link LockWaits#NONE} below {@link FeatureLevel#STATED_LOCK_WAIT}. */
    private LockWaitInfo current = LockWaits.NONE;

    LockWait(NamespaceState state) {
        this.state = state;
    }

    /** Returns the unfinished wait, at any feature level. */
    public LockWaitInfo getInfo() {
        return isEnabled() ? current : state.lockDelays.toLockWait();
    }

    /** Starts the waits of an activation: that of elections, and that of locks. */
    public void activate(long opNumber, ActivateRequest request) {
        if (!isEnabled() || !request.hasLockWait()) {
            // A catalog of release 0.3.0 may have recorded this activation.
            state.lockDelays.addHolds(opNumber, request);
            adoptInferredWait();
            return;
        }
        startWait(request.getLockWait(), Hold.LOCK_HOLD_ID);
        if (request.getGrantDelayMillis() > 0) {
            state.elections.addHold(new Hold(opNumber, request.getGrantDelayMillis(), true));
        }
    }

    /** Continues the holds of a lower feature level as a running wait, which an operator can change. */
    public void adoptInferredWait() {
        if (isEnabled()) {
            current = state.lockDelays.toLockWait();
        }
    }

    public void applyStatement(long opNumber, SetLockWaitRequest request) {
        if (current.getState() == State.NONE) {
            return;
        }
        if (request.getGroupId() != current.getGroupId() || request.getVersion() != current.getVersion()) {
            throw new RequestException(
                    FailureCode.FAILED_PRECONDITION,
                    "the namespace or its lock wait has changed since this command began; repeat it if it still applies");
        }
        LockWaits.findConflict(request.getStatement(), current.getKnownTtlMillis())
                .ifPresent(reason -> {
                    throw new RequestException(FailureCode.FAILED_PRECONDITION, reason);
                });
        Hold replaced = findHold();
        // An adopted wait can share its hold with the elections.
        if (replaced != null && !replaced.coversAllElections) {
            state.elections.endHold(replaced.id);
        }
        long waitMillis = request.getStatement().getWaitMillis();
        startWait(
                current.toBuilder()
                        .setState(waitMillis == 0 ? State.NONE : State.RUNNING)
                        .setWaitMillis(waitMillis)
                        .build(),
                opNumber);
    }

    private void startWait(LockWaitInfo wait, long holdId) {
        current = wait.getState() == State.NONE
                ? LockWaits.NONE
                : wait.toBuilder().setVersion(holdId).build();
        if (wait.getState() == State.RUNNING) {
            state.elections.addHold(new Hold(holdId, LockWaits.addClockDrift(wait.getWaitMillis()), false));
        }
    }

    public void onHoldEnded(long holdId) {
        if (current.getState() == State.RUNNING && current.getVersion() == holdId) {
            current = LockWaits.NONE;
        }
    }

    /** Refuses a command that could give a lock a second holder. */
    public void checkEnded() {
        if (!isEnabled()) {
            state.lockDelays.checkActivationHold();
        } else if (current.getState() != State.NONE) {
            // The refusal is the command's final result, so its code is none that a client retries with the same
            // request number.
            throw new RequestException(Failure.newBuilder()
                    .setCode(FailureCode.FAILED_PRECONDITION)
                    .setMessage("the namespace " + LockWaits.describeWait(current))
                    .setRetryDelayMillis(current.getState() == State.RUNNING ? RETRY_DELAY_MILLIS : 0)
                    .build());
        }
    }

    /** Returns the hold of a running wait. */
    public @Nullable Hold findHold() {
        LockWaitInfo wait = getInfo();
        return wait.getState() == State.RUNNING ? state.elections.findHold(wait.getVersion()) : null;
    }

    /** Returns the part of the snapshot, or null without a wait. */
    public @Nullable LockWaitInfo captureState() {
        return current.getState() == State.NONE ? null : current;
    }

    /** Follows the restoration of the holds. */
    public void restoreState(LockWaitInfo stored) {
        current = stored;
        if (stored.getState() == State.RUNNING && findHold() == null) {
            throw new IllegalStateException("the lock wait of version=" + stored.getVersion() + " has no hold");
        }
    }

    private boolean isEnabled() {
        return state.hasFeatureLevel(FeatureLevel.STATED_LOCK_WAIT);
    }
}
