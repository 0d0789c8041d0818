package io.viewstamp.statemachine.sessions;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.LateSessions;
import io.viewstamp.statemachine.format.SessionState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sessions of a namespace, and the replicated value of the clock against which they expire. */
public final class SessionTable {
    public static final int MAX_SESSION_COUNT = 1_000_000;

    /** The counter needs 34 years for so many ids, at 1,000 sessions a second. */
    private static final long MAX_SKIPPED_ID_COUNT = 1L << 40;

    /** The sessions in the order of opening, which a snapshot preserves. */
    private final OrderedSessions orderedSessions = new OrderedSessions();

    private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<Session> longSessions = new Long2ObjectOpenHashMap<>(0);
    private final TreeMap<Long, Integer> sessionCountsByTtl = new TreeMap<>();

    private final SessionOwners owners = new SessionOwners();
    private int idleSessionCount;
    private int secretHashCount;
    public long nextSessionId = 1;

    /** From feature level 4: an upper bound of the last revision at which a put made an ephemeral key persistent, or 0. */
    public long lastDetachmentRevision;

    /** Maintained at feature level 3: the longest TTL of any session that has acquired a lock, also if it has ended. */
    public long maxLockTtlMillis;

    /** The open sessions that {@code LockDelays.recordEarlierLocks} has found. */
    public final LongSet earlierLockSessionIds = new LongOpenHashSet(0);

    /** A lower bound of the total time for which primaries have served. */
    public long servingClockMillis;

    /** A primary has begun to serve, and has not marked its late sessions yet. */
    boolean areLateMarksIncomplete;

    public Collection<Session> getSessions() {
        return orderedSessions;
    }

    public int getSecretHashCount() {
        return secretHashCount;
    }

    public int getOwnedSessionCount() {
        return owners.getOwnedSessionCount();
    }

    boolean hasIdleSessions() {
        return idleSessionCount > 0;
    }

    /** Returns the session {@code id}, or null; a {@code generation} of 0 matches any. */
    public @Nullable Session findSession(long id, long generation) {
        Session session = sessions.get(id);
        return session != null && (generation == 0 || generation == session.generation) ? session : null;
    }

    public @Nullable Session findSession(SessionRef reference) {
        return findSession(reference.getSessionId(), reference.getGeneration());
    }

    public Session getSession(long id, long generation) {
        Session session = findSession(id, generation);
        if (session == null) {
            throw newNotFoundException(id);
        }
        return session;
    }

    public Session getSession(SessionRef reference) {
        return getSession(reference.getSessionId(), reference.getGeneration());
    }

    public static RequestException newNotFoundException(long id) {
        return new RequestException(FailureCode.SESSION_NOT_FOUND, "session_id=" + id + " has ended or never existed");
    }

    /** The session counts toward {@code maxOwnedCount} unless {@code ownerId} is 0. */
    public Session openSession(OpenSessionRequest request, long generation, long ownerId, long maxOwnedCount) {
        long id = request.getSessionId();
        if (sessions.containsKey(id)) {
            throw new RequestException(FailureCode.ALREADY_EXISTS, "session_id=" + id + " is in use");
        }
        if (sessions.size() >= MAX_SESSION_COUNT) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED, "the namespace has its limit of " + MAX_SESSION_COUNT + " sessions");
        }
        owners.checkLimit(ownerId, maxOwnedCount);
        while (id == 0 || sessions.containsKey(id)) {
            id = nextSessionId++;
        }
        Session session = new Session(id, generation, request.getTtlMillis(), request.getSecretHash(), ownerId);
        addSession(session);
        return session;
    }

    /** Keeps the counter from assigning {@code id}. An etcd client has no generation, and would renew that session as its lease. */
    public void skipId(long id) {
        if (id >= nextSessionId && id - nextSessionId < MAX_SKIPPED_ID_COUNT) {
            nextSessionId = id + 1;
        }
    }

    private void addSession(Session added) {
        if (sessions.put(added.id, added) != null) {
            throw new IllegalStateException("session_id=" + added.id + " is added twice");
        }
        orderedSessions.addLast(added);
        owners.countSession(added, 1);
        secretHashCount += added.secretHash == null ? 0 : 1;
        if (added.ttlMillis > Limits.MAX_DELETION_WAIT_MILLIS) {
            longSessions.put(added.id, added);
        }
        sessionCountsByTtl.merge(added.ttlMillis, 1, Integer::sum);
    }

    /** Returns the sessions whose TTL exceeds {@link Limits#MAX_DELETION_WAIT_MILLIS}. */
    public Collection<Session> getLongSessions() {
        return longSessions.values();
    }

    /** Returns 0 without sessions. */
    public long getLongestTtlMillis() {
        return sessionCountsByTtl.isEmpty() ? 0 : sessionCountsByTtl.lastKey();
    }

    /** Returns 0 without sessions. */
    long getShortestTtlMillis() {
        return sessionCountsByTtl.isEmpty() ? 0 : sessionCountsByTtl.firstKey();
    }

    public void removeSession(Session session) {
        clearIdle(session);
        sessions.remove(session.id);
        owners.countSession(session, -1);
        secretHashCount -= session.secretHash == null ? 0 : 1;
        longSessions.remove(session.id);
        earlierLockSessionIds.remove(session.id);
        orderedSessions.markEnded(session);
        sessionCountsByTtl.computeIfPresent(session.ttlMillis, (_, count) -> count == 1 ? null : count - 1);
    }

    public void markAllIdle() {
        for (Session session : orderedSessions) {
            if (!session.isIdle()) {
                session.idleSinceMillis = servingClockMillis;
            }
        }
        idleSessionCount = sessions.size();
    }

    public void markLate(LateSessions late) {
        areLateMarksIncomplete = !late.getComplete();
        for (SessionRef reference : late.getSessionsList()) {
            Session session = findSession(reference);
            if (session != null && !session.isIdle()) {
                session.idleSinceMillis = late.getIdleSinceMillis();
                idleSessionCount++;
            }
        }
    }

    public void clearIdle(Session session) {
        if (session.isIdle()) {
            session.idleSinceMillis = Session.NOT_IDLE;
            idleSessionCount--;
        }
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    public Consumer<SnapshotHeader.Builder> captureState() {
        boolean capturedIncomplete = areLateMarksIncomplete;
        long capturedDetachmentRevision = lastDetachmentRevision;
        long capturedNextId = nextSessionId;
        long capturedLockTtlMillis = maxLockTtlMillis;
        LongSet capturedLockSessionIds = new LongOpenHashSet(earlierLockSessionIds);
        long capturedClockMillis = servingClockMillis;
        Session[] captured = orderedSessions.toArray(new Session[0]);
        long[] idleSinceMillis = new long[captured.length];
        Arrays.setAll(idleSinceMillis, index -> captured[index].idleSinceMillis);
        long[] reacquisitionRevisions = new long[captured.length];
        Arrays.setAll(reacquisitionRevisions, index -> captured[index].reacquisitionRevision);
        long[] confirmationNumbers = new long[captured.length];
        Arrays.setAll(confirmationNumbers, index -> captured[index].confirmationNumber);
        long[] confirmedKeyBits = new long[captured.length];
        Arrays.setAll(confirmedKeyBits, index -> captured[index].confirmedKeyBits);
        return header -> {
            header.setNextSessionId(capturedNextId)
                    .setLastDetachmentRevision(capturedDetachmentRevision)
                    .setMaxLockTtlMillis(capturedLockTtlMillis)
                    .setServingClockMillis(capturedClockMillis)
                    .setLateMarksIncomplete(capturedIncomplete);
            for (int index = 0; index < captured.length; index++) {
                header.addSessions(SessionState.newBuilder()
                        .setId(captured[index].id)
                        .setGeneration(captured[index].generation)
                        .setTtlMillis(captured[index].ttlMillis)
                        .setSecretHash(captured[index].getSecretHash())
                        .setOwnerId(captured[index].ownerId)
                        .setReacquisitionRevision(reacquisitionRevisions[index])
                        .setConfirmationNumber(confirmationNumbers[index])
                        .setConfirmedKeyBits(confirmedKeyBits[index])
                        .setHasEarlierLock(capturedLockSessionIds.contains(captured[index].id))
                        .setIdleSinceMillis(idleSinceMillis[index]));
            }
        };
    }

    public void restoreState(SnapshotHeader header) {
        lastDetachmentRevision = header.getLastDetachmentRevision();
        nextSessionId = header.getNextSessionId();
        maxLockTtlMillis = header.getMaxLockTtlMillis();
        areLateMarksIncomplete = header.getLateMarksIncomplete();
        servingClockMillis = header.getServingClockMillis();
        for (SessionState state : header.getSessionsList()) {
            Session session = new Session(
                    state.getId(),
                    state.getGeneration(),
                    state.getTtlMillis(),
                    state.getSecretHash(),
                    state.getOwnerId());
            session.idleSinceMillis = state.getIdleSinceMillis();
            session.reacquisitionRevision = state.getReacquisitionRevision();
            session.confirmationNumber = state.getConfirmationNumber();
            session.confirmedKeyBits = state.getConfirmedKeyBits();
            if (state.getHasEarlierLock()) {
                earlierLockSessionIds.add(session.id);
            }
            idleSessionCount += session.isIdle() ? 1 : 0;
            addSession(session);
        }
    }
}
