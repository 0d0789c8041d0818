package io.viewstamp.replication;

import java.util.concurrent.TimeUnit;

/**
 * Lets a primary answer reads without a round, for a logged duration after the start of a confirmed round.
 *
 * <p>A confirmed round began before any later view had a primary. Each primary therefore commits nothing until the
 * longest lease that an earlier one may hold has elapsed, counted from its own start. Backups promise nothing beyond
 * their durable view, so their restarts do not matter.
 *
 * <p>The holder uses the duration at its commit number. The first later primary that commits has every entry up to that
 * number in its log and has committed none after it, so that duration is in its state or in an uncommitted entry.
 */
final class ReadLease {
    /** The wait is this much longer than the lease, because the two primaries' clocks run at different rates. */
    private static final int DRIFT_MARGIN_PERCENT = 10;

    private final ReplicaHost host;
    private final ReadLeaseSetting setting;
    private final long primaryStartNanos;
    private final long uncommittedMillis;
    private boolean haveEarlierLeasesEnded;
    private boolean hasConfirmedRound;
    private long roundStartNanos;

    ReadLease(ReplicaHost host, ReplicaState state) {
        this.host = host;
        setting = host.getReadLeaseSetting();
        primaryStartNanos = host.getNanoTime();
        long longestMillis = 0;
        for (long opNumber = state.getCommitNumber() + 1; opNumber <= state.getOpNumber(); opNumber++) {
            byte[] entry = state.log.getEntry(opNumber);
            longestMillis = Math.max(longestMillis, LogEntries.isCommand(entry) ? setting.findMillis(entry) : 0);
        }
        uncommittedMillis = longestMillis;
    }

    /** The primary must not commit before this has returned true. */
    boolean haveEarlierLeasesEnded() {
        if (!haveEarlierLeasesEnded) {
            long leaseNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(uncommittedMillis, setting.getMaxMillis()));
            haveEarlierLeasesEnded =
                    host.getNanoTime() - primaryStartNanos >= leaseNanos * (100 + DRIFT_MARGIN_PERCENT) / 100;
        }
        return haveEarlierLeasesEnded;
    }

    boolean isEnabled() {
        return setting.getMinMillis() > 0;
    }

    boolean isValid() {
        return hasConfirmedRound && host.getNanoTime() - roundStartNanos < getDurationNanos();
    }

    /** Returns true in the second half of the lease, in which a round should extend it. */
    boolean needsExtension() {
        return host.getNanoTime() - roundStartNanos >= getDurationNanos() / 2;
    }

    private long getDurationNanos() {
        return TimeUnit.MILLISECONDS.toNanos(setting.getMinMillis());
    }

    /** Returns an action that extends the lease from now. It must run after a round that begins after this call. */
    Runnable createExtension() {
        long startNanos = host.getNanoTime();
        return () -> {
            hasConfirmedRound = true;
            roundStartNanos = startNanos;
        };
    }
}
