package io.viewstamp.statemachine.sessions;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.format.RenewalSummary;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.UncheckedIOException;
import java.util.List;

/** The ages of the sessions in the records of a quorum: this primary's own, and the summaries of f backups. */
final class QuorumAges {
    private final RenewalRecord ownRecord;
    private final List<Long2LongMap> backupAges;

    QuorumAges(RenewalRecord ownRecord, List<byte[]> summaries) {
        this.ownRecord = ownRecord;
        this.backupAges = summaries.stream().map(QuorumAges::decodeSummary).toList();
    }

    /** Returns a map whose default value, 0, is the age of an absent session. */
    private static Long2LongMap decodeSummary(byte[] encodedSummary) {
        try {
            RenewalSummary summary = RenewalSummary.parseFrom(encodedSummary);
            Long2LongMap agesBySessionId = new Long2LongOpenHashMap(summary.getSessionIdsCount());
            for (int index = 0; index < summary.getSessionIdsCount(); index++) {
                agesBySessionId.put(summary.getSessionIds(index), summary.getAgesMillis(index));
            }
            return agesBySessionId;
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a lower bound of the time since the last acknowledged renewal of {@code session} was sent, in any view. */
    long getAgeMillis(Session session) {
        long ageMillis = ownRecord.getAgeMillis(session);
        for (Long2LongMap agesBySessionId : backupAges) {
            ageMillis = Math.min(ageMillis, agesBySessionId.get(session.id));
        }
        return ageMillis;
    }
}
