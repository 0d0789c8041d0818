package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.TimerList;
import io.viewstamp.statemachine.format.TimerProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** Appends, on the primary, the entries that name the {@link LoggedTimers} whose deadlines have passed. */
public final class LoggedTimerQueue {
    /** Bounds the time for which one entry occupies the event loop. */
    private static final int MAX_TIMERS_PER_TICK = 1024;

    private static final long PROGRESS_INTERVAL_MILLIS = 1000;

    private static final long MAX_POSTPONEMENT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record PostponedTimer(LoggedTimers.Timer timer, long endNanos) {}

    private final ServiceContext context;
    private final LoggedTimers timers;
    private final LogWriter log;

    /** Also holds cancelled timers, until they are due or outnumber the others. */
    private final PriorityQueue<LoggedTimers.Timer> queue = new PriorityQueue<>((first, second) -> Long.signum(
            first.deadlineNanos == second.deadlineNanos
                    ? first.id - second.id
                    : first.deadlineNanos - second.deadlineNanos));

    private final ArrayDeque<PostponedTimer> postponedTimers = new ArrayDeque<>(0);

    private long lastQueuedId;

    /** The timers up to this id have run since {@link #progressStartNanos}, and no entry has recorded that. */
    private long progressLastId;

    private long progressStartNanos;

    public LoggedTimerQueue(ServiceContext context, LoggedTimers timers, LogWriter log) {
        this.context = context;
        this.timers = timers;
        this.log = log;
        // Progress then never advances a deadline on this replica, which would disorder the queue.
        timers.setDeadlines(context);
        this.progressLastId = timers.lastId;
        this.progressStartNanos = context.getNanoTime();
    }

    public void tick() {
        if (lastQueuedId != timers.lastId) {
            timers.setDeadlines(context);
            queue.addAll(timers.getTimersAfter(lastQueuedId));
            lastQueuedId = timers.lastId;
        }
        if (queue.size() > 2 * timers.getRunningCount()) {
            queue.removeIf(timer -> !timers.isRunning(timer));
        }
        if (!queue.isEmpty() || !postponedTimers.isEmpty()) {
            long nowNanos = context.getNanoTime();
            submitElapsedTimers(nowNanos);
            submitProgressIfDue(nowNanos);
        }
    }

    public long getTickDelayMillis() {
        if (lastQueuedId != timers.lastId || !postponedTimers.isEmpty()) {
            return 0;
        } else if (queue.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowNanos = context.getNanoTime();
        return Math.min(
                TimeUnit.NANOSECONDS.toMillis(queue.element().deadlineNanos - nowNanos),
                PROGRESS_INTERVAL_MILLIS - TimeUnit.NANOSECONDS.toMillis(nowNanos - progressStartNanos));
    }

    private void submitProgressIfDue(long nowNanos) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - progressStartNanos);
        if (elapsedMillis < PROGRESS_INTERVAL_MILLIS) {
            return;
        }
        TimerProgress.Builder progress =
                TimerProgress.newBuilder().setLastId(progressLastId).setElapsedMillis(elapsedMillis);
        if (!timers.needsProgressEntries.getAsBoolean()
                || log.submit(LogEntry.newBuilder().setTimerProgress(progress))) {
            progressLastId = timers.lastId;
            progressStartNanos = nowNanos;
        }
    }

    private void submitElapsedTimers(long nowNanos) {
        List<LoggedTimers.Timer> elapsed = new ArrayList<>();
        while (elapsed.size() < MAX_TIMERS_PER_TICK
                && !postponedTimers.isEmpty()
                && (nowNanos - postponedTimers.element().endNanos() >= 0 || !context.mayRenewalsBeWaiting())) {
            elapsed.add(postponedTimers.remove().timer());
        }
        while (elapsed.size() < MAX_TIMERS_PER_TICK
                && !queue.isEmpty()
                && nowNanos - queue.element().deadlineNanos >= 0) {
            LoggedTimers.Timer timer = queue.remove();
            if (timer.awaitsClient && timers.isRunning(timer) && context.mayRenewalsBeWaiting()) {
                postponedTimers.add(new PostponedTimer(timer, nowNanos + MAX_POSTPONEMENT_NANOS));
            } else if (timers.isRunning(timer)) {
                elapsed.add(timer);
            }
        }
        elapsed.removeIf(timer -> !timers.isRunning(timer));
        if (elapsed.isEmpty()) {
            return;
        }
        TimerList.Builder ids = TimerList.newBuilder();
        elapsed.forEach(timer -> ids.addIds(timer.id));
        if (!log.submit(LogEntry.newBuilder().setElapsedTimers(ids))) {
            queue.addAll(elapsed);
        }
    }
}
