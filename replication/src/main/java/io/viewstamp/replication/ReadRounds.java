package io.viewstamp.replication;

import io.viewstamp.replication.Message.ConfirmView;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Confirms, without clocks or disk, that the primary's view is still current. An action waits for a round that began
 * after the action arrived; all actions of one event loop iteration share a round.
 */
final class ReadRounds {
    private record Waiter(long round, Runnable action) {}

    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final RetryTimer retryTimer;
    private long startedRound;
    private boolean roundNeeded;

    ReadRounds(ReplicaContext context, List<BackupProgress> backups) {
        this.context = context;
        this.backups = backups;
        retryTimer = new RetryTimer(context.clock);
    }

    boolean isIdle() {
        return waiters.isEmpty();
    }

    void add(Runnable action) {
        waiters.add(new Waiter(startedRound + 1, action));
        if (!roundNeeded) {
            roundNeeded = true;
            context.host.requestFlush();
        }
    }

    void flush() {
        if (roundNeeded) {
            roundNeeded = false;
            startedRound++;
            retryTimer.reset();
            sendRound();
            runConfirmed();
        }
    }

    void retransmit() {
        if (!waiters.isEmpty() && retryTimer.pollExpired()) {
            sendRound();
        }
    }

    private void sendRound() {
        var request = new ConfirmView(startedRound);
        for (BackupProgress backup : backups) {
            if (backup.isJoined() && backup.confirmedRound < startedRound) {
                backup.send(request);
            }
        }
    }

    void onConfirmed(BackupProgress backup, long round) {
        backup.confirmedRound = Math.max(backup.confirmedRound, round);
        runConfirmed();
    }

    private void runConfirmed() {
        long confirmedRound = Quorums.getQuorumValue(startedRound, backups, backup -> backup.confirmedRound);
        while (!waiters.isEmpty() && waiters.getFirst().round() <= confirmedRound) {
            waiters.removeFirst().action().run();
        }
    }
}
