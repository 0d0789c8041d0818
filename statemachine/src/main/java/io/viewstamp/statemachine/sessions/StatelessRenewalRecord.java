package io.viewstamp.statemachine.sessions;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.format.RenewalNote;
import io.viewstamp.statemachine.format.RenewalSummary;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;

/** The {@link RenewalRecord} of a backup whose state is not in memory. Such a backup confirms notes like any other. */
public final class StatelessRenewalRecord {
    /** Takes about 1.5 MB. Only the notes tell which sessions exist, so the least recently noted one is dropped. */
    private static final int MAX_SESSION_COUNT = 32_768;

    private final Long2LongLinkedOpenHashMap notedNanosBySessionId = new Long2LongLinkedOpenHashMap(0);

    /** Every absent session counts as renewed at this time. */
    private long startNanos;

    private long lastNoteNanos;
    private boolean wasExpiryPostponed;

    /** The replica may have missed any note before {@code nowNanos}. */
    public StatelessRenewalRecord(long nowNanos) {
        startNanos = nowNanos;
        lastNoteNanos = nowNanos;
    }

    public void recordNote(byte[] encodedNote, long nowNanos) {
        RenewalNote note;
        try {
            note = RenewalNote.parseFrom(encodedNote);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
        lastNoteNanos = nowNanos;
        wasExpiryPostponed = note.getIsExpiryPostponed();
        for (int index = 0; index < note.getSessionIdsCount(); index++) {
            notedNanosBySessionId.putAndMoveToLast(note.getSessionIds(index), nowNanos);
            if (notedNanosBySessionId.size() > MAX_SESSION_COUNT) {
                startNanos = notedNanosBySessionId.removeFirstLong();
            }
        }
    }

    /** Returns a {@link RenewalSummary}. It is empty if renewals may have been waiting for the last primary. */
    public byte[] createSummary(long nowNanos) {
        RenewalSummary.Builder summary = RenewalSummary.newBuilder();
        if (!wasExpiryPostponed) {
            summary.setDefaultAgeMillis(TimeUnit.NANOSECONDS.toMillis(lastNoteNanos - startNanos))
                    .setLastNoteAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - lastNoteNanos));
            notedNanosBySessionId
                    .long2LongEntrySet()
                    .fastForEach(entry -> summary.addSessionIds(entry.getLongKey())
                            .addAgesMillis(TimeUnit.NANOSECONDS.toMillis(lastNoteNanos - entry.getLongValue())));
        }
        return summary.build().toByteArray();
    }
}
