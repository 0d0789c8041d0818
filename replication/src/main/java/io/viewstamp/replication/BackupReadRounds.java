package io.viewstamp.replication;

import io.viewstamp.replication.Message.CommitNumber;
import io.viewstamp.replication.Message.GetCommitNumber;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * The read rounds of a backup. The primary and f-1 other backups answer a round in this view, so with this backup a quorum
 * had not left the view when the round began, and the primary's commit number covers every completed operation.
 */
final class BackupReadRounds {
    private final ReplicaContext context;
    private final long nonce;
    private final RetryTimer retryTimer;
    private final Map<String, Long> roundsByBackup = new HashMap<>();

    /** The primary's responses to the rounds that are not complete, oldest first. */
    private final ArrayDeque<CommitNumber> responses = new ArrayDeque<>();

    private long startedRound;
    private long primaryRound;
    private long completedRound;

    BackupReadRounds(ReplicaContext context) {
        this.context = context;
        nonce = context.host.getRandom().nextLong();
        retryTimer = new RetryTimer(context.clock);
    }

    void startRound(long round) {
        if (completedRound == startedRound) {
            retryTimer.reset();
        }
        startedRound = round;
        context.host.expectMessageFrom(context.getPrimary());
        sendRound();
    }

    private void sendRound() {
        var request = new GetCommitNumber(nonce, startedRound);
        if (getRequiredBackupCount() == 0) {
            context.send(context.getPrimary(), request);
        } else {
            context.broadcast(request);
        }
    }

    private int getRequiredBackupCount() {
        return context.getQuorumSize() - 2;
    }

    void onResponse(String sender, CommitNumber response) {
        if (response.nonce() != nonce) {
            return;
        }
        Invariants.requireAtMost("answered round", response.round(), "started round", startedRound);
        if (!context.isPrimary(sender)) {
            roundsByBackup.merge(sender, response.round(), Math::max);
        } else if (response.round() > primaryRound) {
            primaryRound = response.round();
            responses.add(response);
        }
    }

    /** Called whenever a response has arrived or the commit number may have advanced. */
    void completeRounds() {
        while (!responses.isEmpty() && isComplete(responses.getFirst())) {
            completedRound = responses.removeFirst().round();
            retryTimer.reset();
            context.readBarriers.completeRound(completedRound);
        }
    }

    private boolean isComplete(CommitNumber response) {
        int backupCount = 0;
        for (long round : roundsByBackup.values()) {
            backupCount += round >= response.round() ? 1 : 0;
        }
        return backupCount >= getRequiredBackupCount() && context.state.getCommitNumber() >= response.commitNumber();
    }

    /** Returns true if a round is overdue, and was therefore sent again. */
    boolean retransmit() {
        boolean overdue = completedRound < startedRound && retryTimer.pollExpired();
        if (overdue) {
            sendRound();
        }
        return overdue;
    }

    boolean isIdle() {
        return completedRound == startedRound;
    }
}
