package io.viewstamp.server.hosting;

import io.viewstamp.server.serving.TickClock;
import java.util.ArrayDeque;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides which groups of one loop get a tick. A group is <em>awake</em> from any event until a tick leaves it without
 * immediate work. It then <em>sleeps</em>, at no cost, until its deadline or the next event. See
 * journal/decisions/idle-groups.md.
 */
final class TickScheduler {
    /**
     * Bounds the ticks, and so the retransmissions, when a failure or a restart wakes every group. The groups outside the
     * foreground then take turns, and their protocol timeouts lengthen with the queue.
     */
    private static final int MAX_BACKGROUND_TICKS_PER_PASS = 256;

    private static final long RECENT_USE_PASS_COUNT = TimeUnit.SECONDS.toMillis(20) / TickClock.INTERVAL_MILLIS;

    /** Covers the rounding of a delay to milliseconds. */
    private static final long ROUNDING_MILLIS = 1;

    /** Keeps all deadlines comparable by their difference. */
    private static final long MAX_DELAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** The schedule of one group. */
    final class Entry {
        private final long id = ++lastEntryId;
        private final LongSupplier tick;
        private final BooleanSupplier hasClients;
        private boolean isAwake;
        private boolean isCancelled;
        private boolean hasDeadline;
        private long deadlineNanos;
        private long lastUsePass = -RECENT_USE_PASS_COUNT;

        private Entry(LongSupplier tick, BooleanSupplier hasClients) {
            this.hasClients = hasClients;
            this.tick = tick;
        }

        void wake() {
            if (!isAwake && !isCancelled) {
                isAwake = true;
                (isForeground() ? foregroundEntries : backgroundEntries).add(this);
            }
        }

        /** The group has had a write, a renewal, or a request that does more than follow it. */
        void recordUse() {
            lastUsePass = passCount;
        }

        boolean wasRecentlyUsed() {
            return passCount - lastUsePass < RECENT_USE_PASS_COUNT;
        }

        /** On a loop with many groups a connection is not enough, because a continuous backup has one to each. */
        boolean isForeground() {
            return hasClients.getAsBoolean()
                    && (entryCount <= GroupNotifier.MAX_IMMEDIATE_GROUP_COUNT || wasRecentlyUsed());
        }

        boolean isAwake() {
            return isAwake;
        }

        /** Returns true if the group sleeps, and its deadline is not within the rounding error of {@code nowNanos}. */
        boolean isSleeping(long nowNanos) {
            return !isAwake
                    && (!hasDeadline || deadlineNanos - nowNanos > TimeUnit.MILLISECONDS.toNanos(2 * ROUNDING_MILLIS));
        }

        void cancel() {
            entryCount -= isCancelled ? 0 : 1;
            isCancelled = true;
            clearDeadline();
        }

        private void clearDeadline() {
            if (hasDeadline) {
                hasDeadline = false;
                entriesByDeadline.remove(this);
            }
        }

        private void runTick(long nowNanos) {
            clearDeadline();
            // The group is still awake here, so the calls of its own tick are no events.
            long delayMillis = tick.getAsLong();
            isAwake = false;
            if (delayMillis <= TickClock.INTERVAL_MILLIS) {
                wake();
            } else if (delayMillis != Long.MAX_VALUE && !isCancelled) {
                hasDeadline = true;
                deadlineNanos = nowNanos
                        + TimeUnit.MILLISECONDS.toNanos(Math.min(delayMillis, MAX_DELAY_MILLIS) - ROUNDING_MILLIS);
                entriesByDeadline.add(this);
            }
        }
    }

    // The groups that are awake.
    private final ArrayDeque<Entry> foregroundEntries = new ArrayDeque<>();
    private final ArrayDeque<Entry> backgroundEntries = new ArrayDeque<>();

    private final TreeSet<Entry> entriesByDeadline = new TreeSet<>((first, second) -> Long.signum(
            first.deadlineNanos == second.deadlineNanos
                    ? first.id - second.id
                    : first.deadlineNanos - second.deadlineNanos));
    private long lastEntryId;
    private int entryCount;
    private long passCount;

    /**
     * Adds a sleeping group.
     *
     * @param tick runs a tick, and returns the milliseconds until the next one is needed, or {@link Long#MAX_VALUE}
     */
    Entry addEntry(LongSupplier tick, BooleanSupplier hasClients) {
        entryCount++;
        return new Entry(tick, hasClients);
    }

    /** Runs at most one tick of each group that is awake or has reached its deadline. */
    void runPass(long nowNanos) {
        passCount++;
        while (!entriesByDeadline.isEmpty() && nowNanos - entriesByDeadline.first().deadlineNanos >= 0) {
            Entry due = entriesByDeadline.first();
            due.clearDeadline();
            due.wake();
        }
        int backgroundCount = Math.min(backgroundEntries.size(), MAX_BACKGROUND_TICKS_PER_PASS);
        runTicks(foregroundEntries, foregroundEntries.size(), nowNanos);
        runTicks(backgroundEntries, backgroundCount, nowNanos);
    }

    private static void runTicks(ArrayDeque<Entry> entries, int count, long nowNanos) {
        for (int index = 0; index < count; index++) {
            Entry entry = entries.remove();
            if (!entry.isCancelled) {
                entry.runTick(nowNanos);
            }
        }
    }
}
