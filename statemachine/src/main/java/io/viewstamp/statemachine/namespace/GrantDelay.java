package io.viewstamp.statemachine.namespace;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.LockKeys;
import io.viewstamp.statemachine.sessions.Session;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The wait that keeps the leaders and lock holders of a group apart from those of its successor. Any ephemeral key may
 * be a lock, because the lock recipes of etcd's clients consist of ordinary transactions.
 *
 * <p>From feature level 3 the wait has two holds. The activation hold lasts at most {@link Limits#MAX_LOCK_TTL_MILLIS},
 * and delays all grants, leases and ephemeral keys. The longer lock hold delays only {@link LockKeys#isAcquisition}.
 */
public final class GrantDelay {
    /** The id of any other hold is an op-number. */
    private static final long LOCK_HOLD_ID = 0;

    private static final int RETRY_DELAY_MILLIS = 1000;

    private GrantDelay() {}

    public static void addHolds(NamespaceState state, long opNumber, ActivateRequest request) {
        long delayMillis = request.getGrantDelayMillis();
        if (state.hasFeatureLevel(FeatureLevel.LOCK_HOLDS)) {
            long lockDelayMillis = Math.max(delayMillis, request.getLockDelayMillis());
            delayMillis = Math.min(delayMillis, Limits.MAX_LOCK_TTL_MILLIS);
            if (lockDelayMillis > delayMillis) {
                state.elections.addHold(new Hold(LOCK_HOLD_ID, lockDelayMillis, false));
            }
        }
        if (delayMillis > 0) {
            state.elections.addHold(new Hold(opNumber, delayMillis, true));
        }
    }

    /**
     * Runs at the rise to feature level 3. The state does not tell which puts were conditional, but a key without a value
     * may be the lock of npm's etcd3, and one that ends with its decimal session id that library's election. It may also
     * be a marker, so its whole TTL counts only until its session ends.
     */
    public static void recordEarlierLocks(NamespaceState state) {
        for (Session session : state.sessions.getSessions()) {
            if (session.ttlMillis > Limits.MAX_LOCK_TTL_MILLIS
                    && state.keys.getSessionKeys(session.id).stream()
                            .map(key -> Objects.requireNonNull(state.keys.tree.get(key.toByteArray())))
                            .anyMatch(record -> Records.getValue(record).isEmpty()
                                    || Records.getKey(record).endsWith(ByteString.copyFromUtf8("/" + session.id)))) {
                state.sessions.earlierLockSessionIds.add(session.id);
                state.sessions.maxLockTtlMillis = Limits.MAX_LOCK_TTL_MILLIS;
            }
        }
    }

    /** An activation can add two holds, of which {@code addedHold} is the last. */
    public static void startTimers(NamespaceState state, Hold addedHold, long nowNanos) {
        addedHold.pollTimer(nowNanos);
        Hold lockHold = findLockHold(state);
        if (lockHold != null) {
            lockHold.pollTimer(nowNanos);
        }
    }

    static boolean hasElapsed(NamespaceState state) {
        return findActivationHold(state) == null && findLockHold(state) == null;
    }

    /** Refuses, during the activation hold, a command that could give a lock a second holder. */
    public static void checkElapsed(NamespaceState state) {
        Hold hold = findActivationHold(state);
        if (hold != null && state.hasFeatureLevel(FeatureLevel.DELAYED_EPHEMERAL_KEYS)) {
            throw createRefusal("no etcd lease and no ephemeral key for grant_delay_millis=" + hold.durationMillis);
        }
    }

    /** Refuses the acquisition of a lock between the end of the activation hold and that of the lock hold. */
    static void checkLockDelayElapsed(NamespaceState state) {
        Hold hold = findLockHold(state);
        if (hold != null && findActivationHold(state) == null) {
            throw createRefusal(
                    "no lock and no conditional put of an ephemeral key for lock_delay_millis=" + hold.durationMillis);
        }
    }

    /** The refusal is the command's final result, so its code is none that a client retries with the same request number. */
    private static RequestException createRefusal(String restriction) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.FAILED_PRECONDITION)
                .setMessage("the namespace accepts " + restriction
                        + " after its restore or forced recovery, while earlier locks expire")
                .setRetryDelayMillis(RETRY_DELAY_MILLIS)
                .build());
    }

    /** Returns the milliseconds for which a client may rely on the grants and ephemeral keys of a sealed state. */
    static long computeAfterSeal(NamespaceState state) {
        long delayMillis = Math.max(state.elections.getLongestGrantTtlMillis(), computeForLongLocks(state));
        for (Hold hold : state.elections.getHolds()) {
            // A shorter lock hold is for the unknown locks of a backup's source, for which a creation never waits.
            if (hold.id != LOCK_HOLD_ID || hold.durationMillis > Limits.MAX_LOCK_TTL_MILLIS) {
                delayMillis = Math.max(delayMillis, getInheritedMillis(hold));
            }
        }
        long maxTtlMillis = getMaxCountedTtlMillis(state);
        for (Session session : state.sessions.getSessions()) {
            if (!state.keys.getSessionKeys(session.id).isEmpty()) {
                delayMillis = Math.max(
                        delayMillis,
                        session.ttlMillis <= maxTtlMillis ? session.ttlMillis : Limits.MAX_CANDIDATE_TTL_MILLIS);
            }
        }
        return limitDelay(state, delayMillis);
    }

    /**
     * Returns the same for a state whose later entries are unknown, in which any session may have acquired a lock, and
     * an earlier holder may have acquired its lock again with a new session.
     */
    static long computeWithoutSeal(NamespaceState state) {
        long delayMillis = Math.clamp(
                state.sessions.maxLockTtlMillis, Limits.MAX_CANDIDATE_TTL_MILLIS, Limits.MAX_LOCK_TTL_MILLIS);
        delayMillis = Math.max(delayMillis, state.sessions.getLongestTtlMillis(getMaxCountedTtlMillis(state)));
        delayMillis = Math.max(delayMillis, computeForLongLocks(state));
        Hold hold = findLongestHold(state);
        delayMillis = Math.max(delayMillis, hold == null ? 0 : getInheritedMillis(hold));
        return limitDelay(state, delayMillis);
    }

    /** Returns an upper bound of {@link #computeWithoutSeal} after any prefix of {@code entries}, without executing them. */
    public static long computeUpperBound(NamespaceState state, Collection<byte[]> entries) {
        long delayMillis = computeWithoutSeal(state);
        long openedTtlMillis = 0;
        for (byte[] bytes : entries) {
            LogEntry entry = LogEntries.decode(bytes);
            Command command = entry.getWrite().getCommand();
            long ttlMillis = command.getOpenSession().getTtlMillis();
            openedTtlMillis = Math.max(openedTtlMillis, ttlMillis);
            long commandDelayMillis = switch (command.getBodyCase()) {
                case OPEN_SESSION -> ttlMillis <= getMaxCountedTtlMillis(state) ? ttlMillis : 0;
                case PUT -> getMaxLockTtlMillis(state, command.getPut(), false, openedTtlMillis);
                case TXN -> getMaxLockTtlMillis(state, command.getTxn(), openedTtlMillis);
                case ACTIVATE ->
                    Math.max(
                            command.getActivate().getGrantDelayMillis(),
                            command.getActivate().getLockDelayMillis());
                default -> 0;
            };
            if (entry.hasFeatureLevel()) {
                // recordEarlierLocks can count any session.
                commandDelayMillis = Math.max(openedTtlMillis, state.sessions.getLongestTtlMillis(Long.MAX_VALUE));
            }
            delayMillis = Math.max(delayMillis, commandDelayMillis);
        }
        return Math.min(delayMillis, Limits.MAX_LOCK_DELAY_MILLIS);
    }

    private static long getMaxLockTtlMillis(NamespaceState state, TxnRequest txn, long openedTtlMillis) {
        return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
                .mapToLong(operation -> operation.hasTxn()
                        ? getMaxLockTtlMillis(state, operation.getTxn(), openedTtlMillis)
                        : getMaxLockTtlMillis(state, operation.getPut(), true, openedTtlMillis))
                .max()
                .orElse(0);
    }

    /** @param openedTtlMillis the longest TTL of the sessions that {@code state} does not have yet */
    private static long getMaxLockTtlMillis(
            NamespaceState state, PutRequest put, boolean isConditional, long openedTtlMillis) {
        if (put.getKeepSession()) {
            return Math.max(openedTtlMillis, state.sessions.getLongestTtlMillis(Long.MAX_VALUE));
        }
        long sessionId = put.getSessionId();
        if (sessionId == 0
                || !LockKeys.isAcquisition(put.getKey().toByteArray(), put.getValue(), sessionId, isConditional)) {
            return 0;
        }
        Session session = state.sessions.findSession(sessionId, 0);
        return Math.max(openedTtlMillis, session == null ? 0 : session.ttlMillis);
    }

    /** Returns the whole duration of the activation's delay that locks still wait for, or 0. */
    static long getPendingMillis(NamespaceState state) {
        Hold hold = findLongestHold(state);
        return hold == null ? 0 : hold.durationMillis;
    }

    private static @Nullable Hold findLongestHold(NamespaceState state) {
        Hold lockHold = findLockHold(state);
        return lockHold == null ? findActivationHold(state) : lockHold;
    }

    /** The lease behind a hold cannot be revoked, so only another replacement lets an operator end a hold of years. */
    private static long getInheritedMillis(Hold hold) {
        return Math.min(hold.durationMillis, Limits.MAX_GRANT_DELAY_MILLIS);
    }

    private static long limitDelay(NamespaceState state, long delayMillis) {
        return Math.min(
                delayMillis,
                state.hasFeatureLevel(FeatureLevel.LOCK_HOLDS)
                        ? Limits.MAX_LOCK_DELAY_MILLIS
                        : Limits.MAX_GRANT_DELAY_MILLIS);
    }

    /** A longer TTL expires data, such as Kubernetes events after an hour; waiting for it would be an outage. */
    private static long getMaxCountedTtlMillis(NamespaceState state) {
        return Math.max(Limits.MAX_LOCK_TTL_MILLIS, state.sessions.maxLockTtlMillis);
    }

    /** Covers the locks of known recipes that were acquired below feature level 3. */
    private static long computeForLongLocks(NamespaceState state) {
        return !state.sessions.hasLongSessions()
                ? 0
                : LongStream.concat(
                                state.keys.lockKeys.getSessionIds().longStream(),
                                state.sessions.earlierLockSessionIds.longStream())
                        .mapToObj(sessionId -> state.sessions.findSession(sessionId, 0))
                        .filter(Objects::nonNull)
                        .mapToLong(session -> session.ttlMillis)
                        .max()
                        .orElse(0);
    }

    private static @Nullable Hold findLockHold(NamespaceState state) {
        Hold hold = state.elections.findHoldFrom(LOCK_HOLD_ID);
        return hold != null && hold.id == LOCK_HOLD_ID ? hold : null;
    }

    /** No op-number precedes that of the activation. */
    private static @Nullable Hold findActivationHold(NamespaceState state) {
        Hold hold = state.elections.findHoldFrom(LOCK_HOLD_ID + 1);
        return hold != null && hold.coversAllElections ? hold : null;
    }
}
