package io.viewstamp.statemachine.sessions;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.format.LateSessions;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.RenewalNote;
import io.viewstamp.statemachine.format.SessionList;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.ServingClock;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The primary's session deadlines, on the {@link ServingClock}.
 *
 * <p>A renewal normally writes no log entry, so a new primary first assumes that every session was renewed just before
 * the view change. From feature level 4, it then moves the deadlines back to the ages in a quorum's {@link RenewalRecord}s.
 *
 * <p>Records restart with their members. To keep repeated restarts from extending a dead session forever, a new primary
 * also marks the sessions that are late as idle. If its predecessor did not serve long enough for that, its first entry
 * marks all sessions. The renewal of an idle session is acknowledged only after a log entry has cleared the mark. A session
 * that is still idle at the next view change has therefore had no acknowledged renewal since it was marked, and keeps
 * its deadline. The primary logs the serving clock while idle sessions exist, so that its successor continues from
 * there.
 *
 * <p>Expiry may always be late. It is postponed while renewals may be waiting for the service, and after an outage.
 */
public final class SessionTimers {
    private static final int MAX_SESSIONS_PER_EXPIRY = 256;

    /** An entry ends all grants of its sessions in one step. It takes no further session once it has this many. */
    static final int MAX_ELECTIONS_PER_EXPIRY = 8192;

    /**
     * The most sessions with an unapplied expiry entry. Entries that commit together are applied without yielding, so
     * this bounds the stall of a mass expiry.
     */
    private static final int MAX_EXPIRING_SESSIONS = 2048;

    private static final int MAX_SESSIONS_PER_MARK = 4096;

    /**
     * A session without a renewal after this fraction of the shortest TTL is late. Clients renew after a third of
     * theirs.
     */
    private static final double LATE_TTL_FRACTION = 0.4;

    /** The longest extra postponement of expiry for an outage. It covers the clients' backoff before they reconnect. */
    private static final long MAX_OUTAGE_GRACE_MILLIS = 10_000;

    /** A renewal that arrives this long after its usual time, a third of the TTL after the previous one, has waited. */
    private static final long MIN_ARRIVAL_DELAY_MILLIS = 500;

    private static final long MIN_CLOCK_ENTRY_INTERVAL_MILLIS = 100;
    private static final long MAX_CLOCK_ENTRY_INTERVAL_MILLIS = 60_000;

    private static final class Timer {
        final Session session;
        long deadlineMillis;

        /** The timer's position in the queue. A renewal changes only the deadline; the position follows when due. */
        long queuedDeadlineMillis;

        /** When a renewal last arrived late. */
        long lateArrivalMillis = Long.MIN_VALUE;

        /** An expiry entry is in the log. */
        boolean isExpiring;

        boolean isRenewed;
        boolean isMarkPending;

        Timer(Session session) {
            this.session = session;
        }
    }

    private final ServiceContext context;
    private final SessionTable sessions;
    private final ToIntFunction<Session> electionCounter;
    private final ServingClock clock;
    private final LogWriter log;
    private final RenewalRecord record;
    private final Long2ObjectOpenHashMap<Timer> timers = new Long2ObjectOpenHashMap<>();

    /** Also holds the timers of ended sessions, until they are due or outnumber the others. */
    private final PriorityQueue<Timer> queue =
            new PriorityQueue<>(Comparator.<Timer>comparingLong(timer -> timer.queuedDeadlineMillis)
                    .thenComparingLong(timer -> timer.session.id));

    private final PostponementTimer postponement;
    private final long startMillis;
    private final long graceEndMillis;

    /** The sessions from before this primary that have not been checked for a late mark; null once all have. */
    private @Nullable ArrayDeque<Timer> uncheckedTimers;

    private int expiringCount;
    private boolean isMarkPending;
    private boolean isExpiryPostponed;
    private long shortestTtlMillis = Long.MAX_VALUE;
    private long nextClockEntryElapsedMillis = MIN_CLOCK_ENTRY_INTERVAL_MILLIS;

    public SessionTimers(
            SessionTable sessions,
            ToIntFunction<Session> electionCounter,
            FeatureLevelSource features,
            ServiceContext context,
            ServingClock clock,
            LogWriter log,
            RenewalRecord record) {
        this.record = record;
        this.context = context;
        this.sessions = sessions;
        this.electionCounter = electionCounter;
        this.clock = clock;
        this.log = log;
        this.startMillis = clock.getMillis();
        this.postponement = new PostponementTimer(context.getNanoTime(), startMillis);
        LogEntry firstEntry = createFirstEntry(sessions, features);
        this.isMarkPending = firstEntry != null && firstEntry.hasMarkSessionsIdle();
        for (Session session : sessions.getSessions()) {
            addTimer(session, session.isIdle() ? session.idleSinceMillis : startMillis);
        }
        long outageMillis = TimeUnit.NANOSECONDS.toMillis(context.getOutageNanos());
        this.graceEndMillis = timers.isEmpty() || outageMillis == 0
                ? 0
                : startMillis
                        + Math.min(shortestTtlMillis, MAX_OUTAGE_GRACE_MILLIS)
                        + Math.min(outageMillis, MAX_OUTAGE_GRACE_MILLIS);
        if (features.hasFeatureLevel(FeatureLevel.LATE_SESSION_MARKS)
                && (firstEntry != null || sessions.areLateMarksIncomplete)) {
            uncheckedTimers = new ArrayDeque<>(queue);
        }
        this.isExpiryPostponed = startMillis < graceEndMillis;
        record.onViewStarted();
        if (features.hasFeatureLevel(FeatureLevel.RENEWAL_RECORDS) && !timers.isEmpty()) {
            context.collectNoteSummaries(this::restoreDeadlines);
        }
    }

    /** Moves deadlines back to the last renewal that a quorum may have confirmed. The ages count from their arrival. */
    private void restoreDeadlines(List<byte[]> summaries) {
        // The serving clock is read last, so that a pause in between makes no deadline earlier.
        record.advanceClock();
        long nowMillis = clock.getMillis();
        QuorumAges ages = new QuorumAges(record, summaries);
        List<Timer> queuedTimers = List.copyOf(queue);
        queue.clear();
        for (Timer timer : queuedTimers) {
            timer.deadlineMillis = Math.min(
                    timer.deadlineMillis, computeDeadline(timer.session, nowMillis - ages.getAgeMillis(timer.session)));
            enqueueTimer(timer);
        }
    }

    /** Records a renewal of {@code references} on this replica, and returns the note for the backups. */
    public byte[] noteRenewal(List<SessionRef> references) {
        // The backlog may have begun since the last tick.
        isExpiryPostponed |= context.mayRenewalsBeWaiting();
        RenewalNote.Builder builder = RenewalNote.newBuilder().setIsExpiryPostponed(isExpiryPostponed);
        // An unknown session is included, because its opening may be applied before the renewal is answered.
        references.forEach(reference -> builder.addSessionIds(reference.getSessionId()));
        RenewalNote note = builder.build();
        record.recordNote(note);
        return note.toByteArray();
    }

    /** Returns the entry with which a new primary must begin, if any. */
    public static @Nullable LogEntry createFirstEntry(SessionTable sessions, FeatureLevelSource features) {
        if (sessions.getSessions().isEmpty()) {
            return null;
        }
        return features.hasFeatureLevel(FeatureLevel.LATE_SESSION_MARKS) && !sessions.areLateMarksIncomplete
                ? LogEntry.newBuilder()
                        .setMarkLateSessions(LateSessions.getDefaultInstance())
                        .build()
                : LogEntry.newBuilder()
                        .setMarkSessionsIdle(Empty.getDefaultInstance())
                        .build();
    }

    /** Marks the next sessions that have missed their first renewal with this primary. */
    public void markLateSessions() {
        if (uncheckedTimers == null
                || (!timers.isEmpty() && clock.getElapsedMillis() < LATE_TTL_FRACTION * shortestTtlMillis)) {
            return;
        }
        List<Timer> checked =
                uncheckedTimers.stream().limit(MAX_SESSIONS_PER_MARK).toList();
        List<Timer> lateTimers = checked.stream()
                .filter(timer -> !timer.isRenewed && !timer.session.isIdle())
                .toList();
        LateSessions.Builder late = LateSessions.newBuilder()
                .setIdleSinceMillis(startMillis)
                .setComplete(checked.size() == uncheckedTimers.size());
        lateTimers.forEach(timer -> late.addSessions(toReference(timer.session)));
        if (log.submit(LogEntry.newBuilder().setMarkLateSessions(late))) {
            lateTimers.forEach(timer -> timer.isMarkPending = true);
            for (int count = 0; count < checked.size(); count++) {
                uncheckedTimers.remove();
            }
            uncheckedTimers = late.getComplete() ? null : uncheckedTimers;
        }
    }

    private static SessionRef.Builder toReference(Session session) {
        return SessionRef.newBuilder().setSessionId(session.id).setGeneration(session.generation);
    }

    private void addTimer(Session session, long renewalMillis) {
        Timer timer = new Timer(session);
        extendDeadline(timer, renewalMillis);
        enqueueTimer(timer);
        timers.put(session.id, timer);
        shortestTtlMillis = Math.min(shortestTtlMillis, session.ttlMillis);
    }

    private static void extendDeadline(Timer timer, long renewalMillis) {
        timer.deadlineMillis = computeDeadline(timer.session, renewalMillis);
    }

    private static long computeDeadline(Session session, long renewalMillis) {
        // The added millisecond covers the rounding of the clock.
        return renewalMillis + session.ttlMillis + 1;
    }

    private void enqueueTimer(Timer timer) {
        timer.queuedDeadlineMillis = timer.deadlineMillis;
        queue.add(timer);
    }

    /** Returns a lower bound of the TTLs of all sessions, or {@link Long#MAX_VALUE} if there is none. */
    public long getShortestTtlMillis() {
        return timers.isEmpty() ? Long.MAX_VALUE : shortestTtlMillis;
    }

    public long getRemainingMillis(Session session) {
        return Math.clamp(timers.get(session.id).deadlineMillis - clock.getMillis(), 0, session.ttlMillis);
    }

    public void onApplied(LogEntry entry, List<Session> openedSessions, List<Session> endedSessions) {
        isMarkPending &= !entry.hasMarkSessionsIdle();
        for (SessionRef reference : entry.getMarkLateSessions().getSessionsList()) {
            if (sessions.findSession(reference) != null) {
                timers.get(reference.getSessionId()).isMarkPending = false;
            }
        }
        for (Session session : openedSessions) {
            addTimer(session, clock.getMillis());
        }
        for (Session session : endedSessions) {
            Timer timer = timers.remove(session.id);
            if (timer.isExpiring) {
                expiringCount--;
            }
        }
        if (queue.size() > 2 * timers.size()) {
            queue.removeIf(timer -> timer.session.hasEnded);
        }
    }

    /**
     * Extends deadlines when a renewal arrives. That is safe even if the renewal is never acknowledged.
     *
     * <p>The client's {@code delay_millis} is evidence of a backlog only if a renewal has arrived late within it. Those on
     * a slow link are acknowledged late, but arrive at their usual intervals.
     */
    public void extendDeadlines(RenewSessionsRequest renewal) {
        long nowMillis = clock.getMillis();
        long delayMillis = Integer.toUnsignedLong(renewal.getDelayMillis());
        boolean hasArrivedLate = false;
        for (SessionRef reference : renewal.getSessionsList()) {
            Session session = sessions.findSession(reference);
            if (session != null) {
                Timer timer = timers.get(session.id);
                long gapMillis = computeDeadline(session, nowMillis) - timer.deadlineMillis;
                if (gapMillis - session.ttlMillis / 3 >= MIN_ARRIVAL_DELAY_MILLIS) {
                    timer.lateArrivalMillis = nowMillis;
                }
                hasArrivedLate |= timer.lateArrivalMillis > nowMillis - delayMillis;
                timer.isRenewed = true;
                extendDeadline(timer, nowMillis);
            }
        }
        if (hasArrivedLate) {
            context.recordRenewalDelay(TimeUnit.MILLISECONDS.toNanos(delayMillis));
        }
    }

    /**
     * Returns true if a renewal must not be answered before a log entry of its own is applied. Behind an expiry entry
     * it can neither succeed, nor report an end that a view change might still discard.
     */
    public boolean requiresLogEntry(List<SessionRef> references) {
        for (SessionRef reference : references) {
            Session session = sessions.findSession(reference);
            if (session != null
                    && (isMarkPending
                            || session.isIdle()
                            || timers.get(session.id).isExpiring
                            || timers.get(session.id).isMarkPending)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasOverdueSession() {
        return !queue.isEmpty() && findOverdueTimer(getExpiryMillis()) != null;
    }

    /** Returns the latest deadline that may expire now. */
    private long getExpiryMillis() {
        long nowMillis = clock.getMillis();
        postponement.recordClocks(context.getNanoTime(), nowMillis);
        isExpiryPostponed = nowMillis < graceEndMillis || context.mayRenewalsBeWaiting();
        return isExpiryPostponed ? postponement.getExpiryMillis() : nowMillis;
    }

    private @Nullable Timer findOverdueTimer(long nowMillis) {
        while (!queue.isEmpty() && queue.element().queuedDeadlineMillis <= nowMillis) {
            Timer timer = queue.element();
            if (timer.session.hasEnded) {
                queue.remove();
            } else if (timer.deadlineMillis <= nowMillis) {
                return timer;
            } else {
                enqueueTimer(queue.remove());
            }
        }
        return null;
    }

    /** Call only after a confirmation: a primary without a quorum must not leave expiry entries in its log. */
    public void expireOverdueSessions() {
        long nowMillis = getExpiryMillis();
        while (expiringCount < MAX_EXPIRING_SESSIONS && findOverdueTimer(nowMillis) != null) {
            List<Timer> batch = new ArrayList<>();
            SessionList.Builder references = SessionList.newBuilder();
            int electionCount = 0;
            while (batch.size() < MAX_SESSIONS_PER_EXPIRY
                    && electionCount < MAX_ELECTIONS_PER_EXPIRY
                    && findOverdueTimer(nowMillis) != null) {
                Timer timer = queue.remove();
                electionCount += electionCounter.applyAsInt(timer.session);
                batch.add(timer);
                references.addSessions(toReference(timer.session));
            }
            if (!log.submit(LogEntry.newBuilder().setExpireSessions(references))) {
                batch.forEach(this::enqueueTimer);
                return;
            }
            batch.forEach(timer -> timer.isExpiring = true);
            expiringCount += batch.size();
        }
    }

    /** Logs the serving clock at growing intervals, so that a view change loses at most a fifth of its progress. */
    public void logClockIfDue() {
        log.submitFirstEntry();
        if (!isMarkPending && !sessions.hasIdleSessions()) {
            return;
        }
        long elapsedMillis = clock.getElapsedMillis();
        if (elapsedMillis >= nextClockEntryElapsedMillis
                && log.submit(LogEntry.newBuilder().setServingClockMillis(clock.getMillis()))) {
            nextClockEntryElapsedMillis = elapsedMillis
                    + Math.clamp(elapsedMillis / 4, MIN_CLOCK_ENTRY_INTERVAL_MILLIS, MAX_CLOCK_ENTRY_INTERVAL_MILLIS);
        }
    }

    /** Returns the time until a session may be overdue, or a mark or the clock may have to be logged. */
    public long getTickDelayMillis() {
        if ((isExpiryPostponed && !queue.isEmpty()) || log.hasUnsubmittedFirstEntry()) {
            return 0;
        }
        long delayMillis = queue.isEmpty() ? Long.MAX_VALUE : queue.element().queuedDeadlineMillis - clock.getMillis();
        if (uncheckedTimers != null) {
            long lateMillis = timers.isEmpty() ? 0 : (long) (LATE_TTL_FRACTION * shortestTtlMillis);
            delayMillis = Math.min(delayMillis, lateMillis - clock.getElapsedMillis());
        }
        if (isMarkPending || sessions.hasIdleSessions()) {
            delayMillis = Math.min(delayMillis, nextClockEntryElapsedMillis - clock.getElapsedMillis());
        }
        return delayMillis;
    }
}
