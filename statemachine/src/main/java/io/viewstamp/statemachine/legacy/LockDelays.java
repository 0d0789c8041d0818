package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.elections.Elections;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Executes the inferred waits of feature levels 1 to 3, which {@code LockWait} replaces. The activation hold delays all
 * grants and, from level 2, leases and ephemeral keys. At level 3 it lasts at most 5 minutes, and a longer lock hold delays
 * only {@link LockKeys#isAcquisition}.
 */
public final class LockDelays {
    private static final long MAX_ACTIVATION_HOLD_MILLIS = 300_000;
    private static final int RETRY_DELAY_MILLIS = 1000;

    private final FeatureLevelSource features;
    private final KeyStore keys;
    private final SessionTable sessions;
    private final Elections elections;

    public LockDelays(FeatureLevelSource features, KeyStore keys, SessionTable sessions, Elections elections) {
        this.features = features;
        this.keys = keys;
        this.sessions = sessions;
        this.elections = elections;
    }

    public void addHolds(long opNumber, ActivateRequest request) {
        long delayMillis = request.getGrantDelayMillis();
        if (features.hasFeatureLevel(FeatureLevel.LOCK_HOLDS)) {
            long lockDelayMillis = Math.max(delayMillis, request.getLockDelayMillis());
            delayMillis = Math.min(delayMillis, MAX_ACTIVATION_HOLD_MILLIS);
            if (lockDelayMillis > delayMillis) {
                elections.addHold(new Hold(Hold.LOCK_HOLD_ID, lockDelayMillis, false));
            }
        }
        if (delayMillis > 0) {
            elections.addHold(new Hold(opNumber, delayMillis, true));
        }
    }

    /** Runs at the rise to feature level 3, whose snapshots mark the long sessions with a key that resembles a lock. */
    public void recordEarlierLocks() {
        for (Session session : sessions.getSessions()) {
            if (session.ttlMillis > MAX_ACTIVATION_HOLD_MILLIS
                    && keys.getSessionKeys(session.id).stream()
                            .map(key -> Objects.requireNonNull(keys.tree.get(key.toByteArray())))
                            .anyMatch(record -> Records.getValue(record).isEmpty()
                                    || Records.getKey(record).endsWith(ByteString.copyFromUtf8("/" + session.id)))) {
                sessions.earlierLockSessionIds.add(session.id);
                sessions.maxLockTtlMillis = MAX_ACTIVATION_HOLD_MILLIS;
            }
        }
    }

    /** Refuses a put of an ephemeral key during a hold, or for an unknown session, and otherwise records a lock's TTL. */
    public void checkEphemeralPut(byte[] key, ByteString value, long sessionId, boolean isConditional) {
        boolean isLock = features.hasFeatureLevel(FeatureLevel.LOCK_HOLDS)
                && LockKeys.isAcquisition(key, value, sessionId, isConditional);
        Hold lockHold = isLock ? findLockHold() : null;
        if (lockHold != null && findActivationHold() == null) {
            throw createRefusal("no lock and no conditional put of an ephemeral key for lock_delay_millis="
                    + lockHold.durationMillis);
        }
        Session session = sessions.getSession(sessionId, 0);
        checkActivationHold();
        if (isLock) {
            sessions.maxLockTtlMillis = Math.max(sessions.maxLockTtlMillis, session.ttlMillis);
        }
    }

    public void checkActivationHold() {
        Hold hold = findActivationHold();
        if (hold != null && features.hasFeatureLevel(FeatureLevel.DELAYED_EPHEMERAL_KEYS)) {
            throw createRefusal("no etcd lease and no ephemeral key for grant_delay_millis=" + hold.durationMillis);
        }
    }

    /** Returns the wait that ends with the longer of the two holds. */
    public LockWaitInfo toLockWait() {
        Hold lockHold = findLockHold();
        Hold hold = lockHold == null ? findActivationHold() : lockHold;
        return hold == null
                ? LockWaits.NONE
                : LockWaits.createRunning(hold.durationMillis, hold.durationMillis).toBuilder()
                        .setVersion(hold.id)
                        .build();
    }

    /** Returns what a catalog of release 0.3.0 expects a successor to wait for the locks that have ended. */
    public long getEndedLockTtlMillis() {
        return Math.min(sessions.maxLockTtlMillis, MAX_ACTIVATION_HOLD_MILLIS);
    }

    private static RequestException createRefusal(String restriction) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.FAILED_PRECONDITION)
                .setMessage("the namespace accepts " + restriction
                        + " after its restore or forced recovery, while earlier locks expire")
                .setRetryDelayMillis(RETRY_DELAY_MILLIS)
                .build());
    }

    private @Nullable Hold findLockHold() {
        return elections.findHold(Hold.LOCK_HOLD_ID);
    }

    /** No op-number precedes that of the activation. */
    private @Nullable Hold findActivationHold() {
        Hold hold = elections.findHoldFrom(Hold.LOCK_HOLD_ID + 1);
        return hold != null && hold.coversAllElections ? hold : null;
    }
}
