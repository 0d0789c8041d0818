package io.viewstamp.replication;

import io.viewstamp.replication.Message.ConfirmView;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;

/**
 * Confirms, without clocks or disk, that the primary's view is still current. An action waits for a round that began
 * after the action arrived; all actions of one event loop iteration share a round.
 *
 * <p>A round goes to the first f backups only, which halves the messages of a read. A backup that is slow to answer
 * moves to the end of the list. journal/read-rounds.md compares this with asking all backups.
 */
final class ReadRounds {
    static final long LEASE_NANOS = 100_000_000;

    private record Waiter(long round, Runnable action) {}

    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final RetryTimer retryTimer;
    private long startedRound;
    private long roundAtLastTick;
    private boolean roundNeeded;
    private boolean askingAll;
    private long latestConfirmedRound;
    private long rankingRound;
    private int rankedCount;
    private int tickCount;
    private long leaseRound;
    private long leaseRoundStartNanos;
    private long leaseEndNanos;

    ReadRounds(ReplicaContext context, List<BackupProgress> backups) {
        this.context = context;
        this.backups = backups;
        retryTimer = new RetryTimer(context.clock);
        leaseEndNanos = context.host.getNanoTime();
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
        if (roundNeeded && Boolean.getBoolean("viewstamp.variant.lease")) {
            long nowNanos = context.host.getNanoTime();
            long remainingNanos = leaseEndNanos - nowNanos;
            boolean renewing = leaseRound > latestConfirmedRound;
            if (remainingNanos > 0) {
                roundNeeded = false;
                for (int count = waiters.size(); count > 0; count--) {
                    waiters.removeFirst().action().run();
                }
                if (renewing || remainingNanos > LEASE_NANOS / 2) {
                    return;
                }
                roundNeeded = true;
            }
            if (!renewing || (remainingNanos <= 0 && nowNanos - leaseRoundStartNanos > LEASE_NANOS)) {
                leaseRound = startedRound + 1;
                leaseRoundStartNanos = nowNanos;
            }
        }
        if (roundNeeded
                && Boolean.getBoolean("viewstamp.variant.serial")
                && latestConfirmedRound < startedRound
                && !waiters.isEmpty()
                && waiters.getFirst().round() <= startedRound) {
            return;
        }
        if (roundNeeded) {
            roundNeeded = false;
            startedRound++;
            sendRound();
            runConfirmed();
        }
    }

    /** Asks every backup once a round has stayed unconfirmed from one tick to the next. */
    void tick() {
        long oldestRound =
                waiters.isEmpty() ? Long.MAX_VALUE : waiters.getFirst().round();
        boolean overdue = oldestRound <= roundAtLastTick;
        roundAtLastTick = startedRound;
        if (++tickCount % 10 == 0 && Boolean.getBoolean("viewstamp.variant.fastest")) {
            rankingRound = startedRound + 1;
            rankedCount = 0;
        }
        if (!overdue) {
            askingAll = false;
        } else if (!askingAll) {
            askingAll = true;
            backups.sort(Comparator.comparing(
                    backup -> backup.askedRound >= oldestRound && backup.confirmedRound < oldestRound));
            retryTimer.reset();
            sendRound();
        } else if (retryTimer.pollExpired()) {
            sendRound();
        }
    }

    private void sendRound() {
        var request = new ConfirmView(startedRound);
        boolean all = askingAll || startedRound == rankingRound || Boolean.getBoolean("viewstamp.variant.all");
        int missingCount = all ? backups.size() : context.getQuorumSize() - 1;
        for (int index = 0; index < backups.size() && missingCount > 0; index++) {
            BackupProgress backup = backups.get(index);
            if (backup.isJoined() && backup.confirmedRound < startedRound) {
                backup.askedRound = startedRound;
                backup.send(request);
                missingCount -= context.host.isReachable(backup.node) ? 1 : 0;
            }
        }
    }

    void onConfirmed(BackupProgress backup, long round) {
        if (round == rankingRound && backup.confirmedRound < round && rankedCount < backups.size()) {
            backups.remove(backup);
            backups.add(rankedCount++, backup);
        }
        backup.confirmedRound = Math.max(backup.confirmedRound, round);
        runConfirmed();
        if (roundNeeded) {
            context.host.requestFlush();
        }
    }

    private void runConfirmed() {
        long confirmedRound = Quorums.getQuorumValue(startedRound, backups, backup -> backup.confirmedRound);
        if (latestConfirmedRound < leaseRound && leaseRound <= confirmedRound) {
            leaseEndNanos = leaseRoundStartNanos + LEASE_NANOS;
        }
        latestConfirmedRound = Math.max(latestConfirmedRound, confirmedRound);
        while (!waiters.isEmpty() && waiters.getFirst().round() <= confirmedRound) {
            waiters.removeFirst().action().run();
        }
    }
}
