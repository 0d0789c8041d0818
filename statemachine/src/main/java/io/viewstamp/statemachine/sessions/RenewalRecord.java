package io.viewstamp.statemachine.sessions;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.format.RenewalNote;
import io.viewstamp.statemachine.format.RenewalSummary;
import io.viewstamp.statemachine.format.ServingGap;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The time at which this replica last noted a renewal of each session, in any role and only in memory. A quorum notes
 * each acknowledged renewal, so the lowest age in any quorum of records is at most the time since it was sent.
 * journal/decisions/renewal-records.md has the argument.
 *
 * <p>The gap between two signs of a serving primary counts as at most a third of the shortest TTL, so a client that renews
 * on time has another third left after a slow failover. The record keeps the parts that do not count, because only a quorum can tell an
 * outage from this replica's own pause.
 */
public final class RenewalRecord {
    /** Keeps a summary below 2 MB. */
    static final int MAX_SUMMARY_SESSIONS = 131_072;

    /** A gap that exceeds its limit by more than this is an outage, of which nothing counts. */
    private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_GAP_COUNT = 32;

    private record Gap(long startNanos, long endNanos) {}

    private final ServiceContext context;
    private final SessionTable sessions;
    private final FeatureLevelSource features;

    /** False until the first reading, because a state may be constructed on another thread. */
    private boolean isClockStarted;

    private long lastReadNanos;

    /** The record's clock: the time from the first reading to the last. */
    private long clockNanos;

    /** The shortest TTL at the last reading, which has determined the time until the primary's next probe. */
    private long lastShortestTtlMillis;

    /** On the record's clock, the latest first. */
    private final ArrayDeque<Gap> gaps = new ArrayDeque<>(0);

    /** Every session counts as renewed at this value of the record's clock. */
    private long restartNanos;

    private boolean wasExpiryPostponed;

    /** The record's clock at the first of the latest consecutive notes with postponed expiry. */
    private long postponementStartNanos;

    public RenewalRecord(ServiceContext context, SessionTable sessions, FeatureLevelSource features) {
        this.context = context;
        this.sessions = sessions;
        this.features = features;
    }

    /** Advances the record's clock to a moment at which a primary serves. */
    void advanceClock() {
        long nowNanos = context.getNanoTime();
        long shortestTtlMillis = sessions.getShortestTtlMillis();
        if (isClockStarted) {
            long maxGapNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(shortestTtlMillis, lastShortestTtlMillis) / 3);
            long gapNanos = nowNanos - lastReadNanos;
            if (gapNanos > maxGapNanos) {
                long countedNanos = gapNanos - maxGapNanos > MIN_OUTAGE_NANOS ? 0 : maxGapNanos;
                addGap(new Gap(clockNanos + countedNanos, clockNanos + gapNanos));
            }
            clockNanos += gapNanos;
        }
        isClockStarted = true;
        lastReadNanos = nowNanos;
        lastShortestTtlMillis = shortestTtlMillis;
    }

    /** At the limit, the oldest gap moves up to the next one, which makes no age older. */
    private void addGap(Gap gap) {
        gaps.addFirst(gap);
        if (gaps.size() > MAX_GAP_COUNT) {
            Gap oldest = gaps.removeLast();
            Gap next = gaps.removeLast();
            gaps.addLast(new Gap(next.startNanos - (oldest.endNanos - oldest.startNanos), next.endNanos));
        }
    }

    /** Counts every session as renewed now, because this replica may have missed renewals. */
    public void restart() {
        advanceClock();
        restartNanos = clockNanos;
        gaps.clear();
    }

    /** The opening counts as a renewal, and covers the notes that named the session before this replica knew it. */
    public void onSessionOpened(Session session) {
        advanceClock();
        session.notedNanos = clockNanos;
    }

    public void recordNote(byte[] encodedNote) {
        try {
            recordNote(RenewalNote.parseFrom(encodedNote));
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void recordNote(RenewalNote note) {
        advanceClock();
        if (!wasExpiryPostponed) {
            postponementStartNanos = clockNanos;
        }
        wasExpiryPostponed = note.getIsExpiryPostponed();
        for (int index = 0; index < note.getSessionIdsCount(); index++) {
            Session session = sessions.findSession(note.getSessionIds(index), 0);
            if (session != null) {
                session.notedNanos = clockNanos;
            }
        }
    }

    /** Records a renewal that needs no note. It is no sign of a serving primary, so the clock stays behind it. */
    public void recordRenewal(List<SessionRef> references) {
        if (!isClockStarted) {
            advanceClock();
        }
        long notedNanos = clockNanos + context.getNanoTime() - lastReadNanos;
        for (SessionRef reference : references) {
            Session session = sessions.findSession(reference.getSessionId(), 0);
            if (session != null) {
                session.notedNanos = notedNanos;
            }
        }
    }

    /**
     * A new primary serves. The renewals that waited for its predecessor are in no record, so the ages exclude a
     * postponement that lasted until the view change. One as long as an outage restarts them.
     */
    void onViewStarted() {
        advanceClock();
        if (!wasExpiryPostponed) {
            return;
        }
        wasExpiryPostponed = false;
        long postponedNanos = TimeUnit.MILLISECONDS.toNanos(ServingGaps.subtractGaps(
                TimeUnit.NANOSECONDS.toMillis(clockNanos - postponementStartNanos), listGaps()));
        if (postponedNanos > MIN_OUTAGE_NANOS) {
            restart();
            return;
        }
        restartNanos = Math.min(clockNanos, restartNanos + postponedNanos);
        for (Session session : sessions.getSessions()) {
            session.notedNanos = Math.min(clockNanos, session.notedNanos + postponedNanos);
        }
    }

    /** Returns the gaps as ages at the last reading of the clock. */
    List<ServingGap> listGaps() {
        return gaps.stream()
                .map(gap -> ServingGaps.createGap(
                        TimeUnit.NANOSECONDS.toMillis(clockNanos - gap.startNanos),
                        TimeUnit.NANOSECONDS.toMillis(clockNanos - gap.endNanos)))
                .toList();
    }

    /** Returns the age at the last reading of the clock, with the gaps and rounded down. */
    long getAgeMillis(Session session) {
        return TimeUnit.NANOSECONDS.toMillis(clockNanos - Math.max(session.notedNanos, restartNanos));
    }

    /** Returns this backup's {@link RenewalSummary} for a new primary. */
    public byte[] createSummary() {
        onViewStarted();
        RenewalSummary.Builder summary = RenewalSummary.newBuilder();
        if (features.hasFeatureLevel(FeatureLevel.RENEWAL_RECORDS)) {
            if (features.hasFeatureLevel(FeatureLevel.SERVING_GAPS)) {
                summary.setListsGaps(true).addAllGaps(listGaps());
            }
            addSessions(summary, true);
            addSessions(summary, false);
        }
        return summary.build().toByteArray();
    }

    /** Adds either the sessions that have missed a renewal, or the others, as far as they fit. */
    private void addSessions(RenewalSummary.Builder summary, boolean isLate) {
        List<ServingGap> subtractedGaps = summary.getListsGaps() ? List.of() : listGaps();
        for (Session session : sessions.getSessions()) {
            if (summary.getSessionIdsCount() == MAX_SUMMARY_SESSIONS) {
                return;
            }
            long ageMillis = ServingGaps.subtractGaps(getAgeMillis(session), subtractedGaps);
            if (isLate == (ageMillis > session.ttlMillis / 2)) {
                summary.addSessionIds(session.id).addAgesMillis(ageMillis);
            }
        }
    }
}
