package io.viewstamp.statemachine.sessions;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.format.RenewalSummary;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.UncheckedIOException;
import java.util.List;

/** The ages of the sessions in the records of a quorum: this primary's own, and the summaries of f backups. */
final class QuorumAges {
    /** The default value of the map is the age of an absent session. */
    private record BackupAges(Long2LongMap agesBySessionId, long lastNoteAgeMillis) {}

    private final RenewalRecord ownRecord;
    private final List<BackupAges> backupAges;

    QuorumAges(RenewalRecord ownRecord, List<byte[]> summaries) {
        this.ownRecord = ownRecord;
        this.backupAges = summaries.stream().map(QuorumAges::decodeSummary).toList();
    }

    private static BackupAges decodeSummary(byte[] encodedSummary) {
        try {
            RenewalSummary summary = RenewalSummary.parseFrom(encodedSummary);
            Long2LongMap agesBySessionId = new Long2LongOpenHashMap(summary.getSessionIdsCount());
            for (int index = 0; index < summary.getSessionIdsCount(); index++) {
                agesBySessionId.put(summary.getSessionIds(index), summary.getAgesMillis(index));
            }
            agesBySessionId.defaultReturnValue(summary.getDefaultAgeMillis());
            return new BackupAges(agesBySessionId, summary.getLastNoteAgeMillis());
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a lower bound of the time since the last acknowledged renewal of {@code session} was sent, in any view. */
    long getAgeMillis(Session session) {
        long ageMillis = ownRecord.getAgeMillis(session);
        for (BackupAges ages : backupAges) {
            // As in a RenewalRecord, a slow failover counts as at most a third of the TTL.
            long gapMillis = Math.min(ages.lastNoteAgeMillis(), session.ttlMillis / 3);
            ageMillis = Math.min(ageMillis, ages.agesBySessionId().get(session.id) + gapMillis);
        }
        return ageMillis;
    }
}
