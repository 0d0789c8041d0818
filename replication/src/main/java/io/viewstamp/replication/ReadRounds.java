package io.viewstamp.replication;

import io.viewstamp.replication.Message.ConfirmView;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Confirms, without clocks or disk, that the primary's view is still current. An action waits for a round that began
 * after the action arrived; all actions of one event loop iteration share a round.
 *
 * <p>A round goes to the first f backups only, which halves the messages of a read. A backup that is slow to answer
 * moves to the end of the list. journal/decisions/read-rounds.md compares this with asking all backups.
 */
final class ReadRounds {
    /** Above the usual pause of the collector. A group with few reads notices a silent backup only at a tick. */
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record Waiter(long round, long arrivalMillis, Runnable action) {}

    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final RetryTimer retryTimer;
    private long startedRound;
    private long roundAtLastTick;

    /** The last confirmation, or the start of a round after it if none was pending. */
    private long lastProgressNanos;

    private boolean roundNeeded;
    private boolean broadcasting;

    ReadRounds(ReplicaContext context, List<BackupProgress> backups) {
        this.context = context;
        this.backups = backups;
        retryTimer = new RetryTimer(context.clock);
    }

    boolean isIdle() {
        return waiters.isEmpty();
    }

    long getDelayMillis() {
        return isIdle() ? 0 : context.clock.getMillisSince(waiters.getFirst().arrivalMillis());
    }

    void add(Runnable action) {
        waiters.add(new Waiter(startedRound + 1, context.clock.getMillis(), action));
        if (!roundNeeded) {
            roundNeeded = true;
            context.host.requestFlush();
        }
    }

    void flush() {
        if (roundNeeded) {
            roundNeeded = false;
            long oldestRound = waiters.getFirst().round();
            if (oldestRound > startedRound) {
                lastProgressNanos = context.host.getNanoTime();
            } else if (!broadcasting && context.host.getNanoTime() - lastProgressNanos > SILENCE_TIMEOUT_NANOS) {
                startBroadcasting(oldestRound);
            }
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
        if (!overdue) {
            broadcasting = false;
        } else if (!broadcasting) {
            startBroadcasting(oldestRound);
            sendRound();
        } else if (retryTimer.pollExpired()) {
            sendRound();
        }
    }

    private void startBroadcasting(long oldestRound) {
        broadcasting = true;
        backups.sort(Comparator.comparing(
                backup -> backup.askedRound >= oldestRound && backup.confirmedRound < oldestRound));
        retryTimer.reset();
    }

    private void sendRound() {
        var request = new ConfirmView(startedRound);
        int missingCount = broadcasting ? backups.size() : context.getQuorumSize() - 1;
        for (int index = 0; index < backups.size() && missingCount > 0; index++) {
            BackupProgress backup = backups.get(index);
            if (backup.isJoined() && backup.confirmedRound < startedRound) {
                backup.askedRound = startedRound;
                backup.send(request);
                missingCount -= context.host.isReachable(backup.node) && !context.host.isLate(backup.node) ? 1 : 0;
            }
        }
    }

    void onConfirmed(BackupProgress backup, long round) {
        backup.confirmedRound = Math.max(backup.confirmedRound, round);
        runConfirmed();
    }

    private void runConfirmed() {
        long confirmedRound = Quorums.getQuorumValue(startedRound, backups, backup -> backup.confirmedRound);
        int waiterCount = waiters.size();
        while (!waiters.isEmpty() && waiters.getFirst().round() <= confirmedRound) {
            waiters.removeFirst().action().run();
        }
        if (!waiters.isEmpty() && waiters.size() != waiterCount) {
            lastProgressNanos = context.host.getNanoTime();
        }
    }
}
