package io.viewstamp.statemachine.sessions;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.format.RenewalSummary;
import io.viewstamp.statemachine.format.ServingGap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The ages of the sessions in the records of a quorum: this primary's own, and the summaries of f backups. */
final class QuorumAges {
    /** The default value of the map is the age of an absent session. */
    private record BackupAges(Long2LongMap agesBySessionId, long lastNoteAgeMillis, boolean includesGaps) {}

    private final RenewalRecord ownRecord;
    private final List<BackupAges> backupAges = new ArrayList<>();

    /** The gaps of all records that list theirs. A primary has served during any other. */
    private final List<ServingGap> commonGaps;

    QuorumAges(RenewalRecord ownRecord, List<byte[]> summaries) {
        this.ownRecord = ownRecord;
        List<ServingGap> gaps = ownRecord.listGaps();
        for (byte[] encodedSummary : summaries) {
            RenewalSummary summary = decodeSummary(encodedSummary);
            backupAges.add(indexAges(summary));
            gaps = summary.getListsGaps() ? ServingGaps.intersectGaps(gaps, summary.getGapsList()) : gaps;
        }
        commonGaps = gaps;
    }

    private static RenewalSummary decodeSummary(byte[] encodedSummary) {
        try {
            return RenewalSummary.parseFrom(encodedSummary);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static BackupAges indexAges(RenewalSummary summary) {
        Long2LongMap agesBySessionId = new Long2LongOpenHashMap(summary.getSessionIdsCount());
        for (int index = 0; index < summary.getSessionIdsCount(); index++) {
            agesBySessionId.put(summary.getSessionIds(index), summary.getAgesMillis(index));
        }
        agesBySessionId.defaultReturnValue(summary.getDefaultAgeMillis());
        return new BackupAges(agesBySessionId, summary.getLastNoteAgeMillis(), summary.getListsGaps());
    }

    /** Returns a lower bound of the time since the last acknowledged renewal of {@code session} was sent, in any view. */
    long getAgeMillis(Session session) {
        long ageMillis = ServingGaps.subtractGaps(ownRecord.getAgeMillis(session), commonGaps);
        for (BackupAges ages : backupAges) {
            long backupAgeMillis = ages.agesBySessionId().get(session.id);
            // As in a RenewalRecord, a slow failover counts as at most a third of the TTL.
            ageMillis = Math.min(
                    ageMillis,
                    ages.includesGaps()
                            ? ServingGaps.subtractGaps(backupAgeMillis, commonGaps)
                            : backupAgeMillis + Math.min(ages.lastNoteAgeMillis(), session.ttlMillis / 3));
        }
        return ageMillis;
    }
}
