package io.viewstamp.statemachine;

import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.TimerList;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/** Appends, on the primary, the entries that name the {@link LoggedTimers} whose deadlines have passed. */
final class LoggedTimerQueue {
    /** Bounds the time for which one entry occupies the event loop. */
    private static final int MAX_TIMERS_PER_TICK = 1024;

    private final ServiceContext context;
    private final LoggedTimers timers;
    private final LogWriter log;

    /** Also holds cancelled timers, until they are due or outnumber the others. */
    private final PriorityQueue<LoggedTimers.Timer> queue = new PriorityQueue<>((first, second) -> Long.signum(
            first.deadlineNanos == second.deadlineNanos
                    ? first.id - second.id
                    : first.deadlineNanos - second.deadlineNanos));

    private long lastQueuedId;

    LoggedTimerQueue(ServiceContext context, LoggedTimers timers, LogWriter log) {
        this.context = context;
        this.timers = timers;
        this.log = log;
    }

    void tick() {
        if (lastQueuedId != timers.lastId) {
            timers.setDeadlines(context);
            queue.addAll(timers.getTimersAfter(lastQueuedId));
            lastQueuedId = timers.lastId;
        }
        if (queue.size() > 2 * timers.getRunningCount()) {
            queue.removeIf(timer -> !timers.isRunning(timer));
        }
        if (!queue.isEmpty()) {
            submitElapsedTimers(context.getNanoTime());
        }
    }

    private void submitElapsedTimers(long nowNanos) {
        List<LoggedTimers.Timer> elapsed = new ArrayList<>();
        while (elapsed.size() < MAX_TIMERS_PER_TICK
                && !queue.isEmpty()
                && nowNanos - queue.element().deadlineNanos >= 0) {
            LoggedTimers.Timer timer = queue.remove();
            if (timers.isRunning(timer)) {
                elapsed.add(timer);
            }
        }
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
