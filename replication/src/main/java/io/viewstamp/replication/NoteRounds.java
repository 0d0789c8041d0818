package io.viewstamp.replication;

import io.viewstamp.replication.Message.RecordNotes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Confirms the primary's view with rounds that carry notes to the backups. Unlike in {@link ReadRounds}, a confirmation
 * covers no earlier round, whose notes the backup may have missed. Every backup gets every round, so that any f of them
 * have recent notes after a view change.
 */
final class NoteRounds {
    /** A round that has reached this size takes no further note. */
    private static final int MAX_ROUND_BYTES = 64 * 1024;

    private static final class Round {
        final long number;
        final List<byte[]> notes = new ArrayList<>();
        final List<Runnable> actions = new ArrayList<>();

        /** A restart replaces a member's {@link BackupProgress}, which discards its confirmations. */
        final List<BackupProgress> confirmingBackups = new ArrayList<>();

        int sizeBytes;

        Round(long number) {
            this.number = number;
        }
    }

    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private final ArrayDeque<Round> unsentRounds = new ArrayDeque<>(0);
    private final SequencedMap<Long, Round> sentRounds = new LinkedHashMap<>();
    private final RetryTimer retryTimer;
    private long lastRoundNumber;

    NoteRounds(ReplicaContext context, List<BackupProgress> backups) {
        this.context = context;
        this.backups = backups;
        retryTimer = new RetryTimer(context.clock);
    }

    void add(byte[] note, Runnable action) {
        if (unsentRounds.isEmpty() || unsentRounds.getLast().sizeBytes >= MAX_ROUND_BYTES) {
            unsentRounds.add(new Round(++lastRoundNumber));
            context.host.requestFlush();
        }
        Round round = unsentRounds.getLast();
        round.notes.add(note);
        round.actions.add(action);
        round.sizeBytes += Integer.BYTES + note.length;
    }

    void flush() {
        while (!unsentRounds.isEmpty()) {
            if (sentRounds.isEmpty()) {
                retryTimer.reset();
            }
            Round round = unsentRounds.remove();
            sentRounds.put(round.number, round);
            sendRound(round);
        }
        // A primary without backups is a quorum by itself.
        runConfirmedActions();
    }

    /** Repeats the unconfirmed rounds if the oldest has not changed for a retry interval. */
    void tick() {
        if (!sentRounds.isEmpty() && retryTimer.pollExpired()) {
            sentRounds.values().stream().filter(round -> !isConfirmed(round)).forEach(this::sendRound);
        }
    }

    boolean isIdle() {
        return unsentRounds.isEmpty() && sentRounds.isEmpty();
    }

    private void sendRound(Round round) {
        var request = new RecordNotes(round.number, round.notes);
        for (BackupProgress backup : backups) {
            if (backup.isJoined() && !round.confirmingBackups.contains(backup)) {
                backup.send(request);
            }
        }
    }

    void onConfirmed(BackupProgress backup, long roundNumber) {
        Round round = sentRounds.get(roundNumber);
        if (round == null || round.confirmingBackups.contains(backup)) {
            return;
        }
        round.confirmingBackups.add(backup);
        runConfirmedActions();
    }

    private void runConfirmedActions() {
        while (!sentRounds.isEmpty() && isConfirmed(sentRounds.firstEntry().getValue())) {
            retryTimer.reset();
            sentRounds.pollFirstEntry().getValue().actions.forEach(Runnable::run);
        }
    }

    private boolean isConfirmed(Round round) {
        int memberCount = 1;
        for (BackupProgress backup : backups) {
            memberCount += round.confirmingBackups.contains(backup) ? 1 : 0;
        }
        return memberCount >= context.getQuorumSize();
    }
}
