package io.viewstamp.replication;

import io.viewstamp.replication.Message.RecordNotes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Confirms the primary's view with rounds that carry notes to the backups. Unlike in {@link ReadRounds}, a confirmation
 * covers no earlier round, whose notes the backup may have missed. Every backup gets every round, so that any f of them
 * have recent notes after a view change, and one slow connection delays no round. No round waits for an earlier one.
 */
final class NoteRounds {
    /** A round that has reached this size takes no further note. */
    private static final int MAX_ROUND_BYTES = 64 * 1024;

    /** Above the round trip between busy nodes, because a diversion costs packets. */
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final class Round {
        final long number;
        final List<byte[]> notes = new ArrayList<>();
        final List<Runnable> actions = new ArrayList<>();

        /** A restart replaces a member's {@link BackupProgress}, which discards its confirmations. */
        final List<BackupProgress> confirmingBackups = new ArrayList<>();

        int sizeBytes;
        long sentNanos;

        Round(long number) {
            this.number = number;
        }
    }

    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private final ArrayDeque<Round> unsentRounds = new ArrayDeque<>(0);
    private final SequencedMap<Long, Round> sentRounds = new LinkedHashMap<>();

    /** Runs while the oldest round stays the same. */
    private final RetryTimer retryTimer;

    private long lastRoundNumber;

    NoteRounds(ReplicaContext context, List<BackupProgress> backups) {
        this.context = context;
        this.backups = backups;
        retryTimer = new RetryTimer(context.clock, Timeouts.MAX_RETRY_MILLIS, Timeouts.MAX_RETRY_MILLIS);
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
            // A primary without backups is a quorum by itself.
            completeIfConfirmed(round);
        }
    }

    /** A connection loses no message while it is open, so a late round is repeated only on another one, or after a long silence. */
    void tick() {
        if (sentRounds.isEmpty()) {
            return;
        }
        long sentNanos = sentRounds.firstEntry().getValue().sentNanos;
        boolean isDiverted = false;
        if (context.host.getNanoTime() - sentNanos >= OVERDUE_NANOS) {
            for (BackupProgress backup : backups) {
                isDiverted |= context.host.tryDivertRenewals(backup.node, sentNanos);
            }
        }
        if (retryTimer.pollExpired() || isDiverted) {
            repeatRounds();
        }
    }

    void repeatRounds() {
        sentRounds.values().forEach(this::sendRound);
    }

    boolean isIdle() {
        return unsentRounds.isEmpty() && sentRounds.isEmpty();
    }

    private void sendRound(Round round) {
        round.sentNanos = context.host.getNanoTime();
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
        completeIfConfirmed(round);
    }

    private void completeIfConfirmed(Round round) {
        if (!isConfirmed(round)) {
            return;
        }
        if (sentRounds.firstEntry().getKey() == round.number) {
            retryTimer.reset();
        }
        sentRounds.remove(round.number);
        round.actions.forEach(Runnable::run);
    }

    private boolean isConfirmed(Round round) {
        int memberCount = 1;
        for (BackupProgress backup : backups) {
            memberCount += round.confirmingBackups.contains(backup) ? 1 : 0;
        }
        return memberCount >= context.getQuorumSize();
    }
}
