package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.format.TimerProgress;
import io.viewstamp.statemachine.format.TimerState;
import java.util.Collection;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The timers of the replicated state. Execution reads no clock: a timer elapses when a log entry names it, and {@link
 * LoggedTimerQueue} appends that entry on the primary.
 */
public final class LoggedTimers {
    public static final class Timer {
        public final long id;

        /** Without the progress that the log has recorded. */
        private long durationMillis;

        private final Runnable action;

        /** Not replicated. Each replica counts from its own execution, so a view change does not restart the timer. */
        long deadlineNanos;

        /** The timer waits for a client's write, and is postponed while a backlog may delay that. */
        public boolean awaitsClient;

        private Timer(long id, long durationMillis, Runnable action) {
            this.id = id;
            this.durationMillis = durationMillis;
            this.action = action;
        }
    }

    private final TreeMap<Long, Timer> timers = new TreeMap<>();
    public final LoggedClock clock = new LoggedClock();
    public long lastId;

    /** Not replicated: the timers up to this id have their deadline. */
    private long lastScheduledId;

    /** Not replicated: a timer's deadline may be later than its remaining duration. */
    private boolean hasNewProgress;

    /** True while a timer runs that must not start again when its replicas restart. */
    final BooleanSupplier needsProgressEntries;

    public LoggedTimers(BooleanSupplier needsProgressEntries) {
        this.needsProgressEntries = needsProgressEntries;
    }

    public Timer start(long durationMillis, Runnable action) {
        Timer timer = new Timer(++lastId, durationMillis, action);
        timers.put(timer.id, timer);
        return timer;
    }

    public void cancel(@Nullable Timer timer) {
        if (timer != null) {
            timers.remove(timer.id);
        }
    }

    /** Runs the action of a timer, unless it was cancelled after the primary had appended its entry. */
    public void fire(long id) {
        Timer timer = timers.remove(id);
        if (timer != null) {
            timer.action.run();
        }
    }

    public void applyProgress(TimerProgress progress) {
        for (Timer timer : timers.headMap(progress.getLastId(), true).values()) {
            timer.durationMillis = Math.max(0, timer.durationMillis - progress.getElapsedMillis());
        }
        hasNewProgress = true;
    }

    boolean isRunning(Timer timer) {
        return timers.containsKey(timer.id);
    }

    public int getRunningCount() {
        return timers.size();
    }

    public Collection<Timer> getTimersAfter(long id) {
        return timers.tailMap(id, false).values();
    }

    /** Gives every new timer its deadline on this replica's clock, and advances those that it started later than the primary. */
    public void setDeadlines(ServiceContext context) {
        if (clock.needsLocalTime()) {
            clock.setLocalTime(context.getNanoTime());
        }
        if (lastScheduledId != lastId || hasNewProgress) {
            long nowNanos = context.getNanoTime();
            for (Timer timer : getTimersAfter(hasNewProgress ? 0 : lastScheduledId)) {
                long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timer.durationMillis);
                if (timer.id > lastScheduledId || deadlineNanos - timer.deadlineNanos < 0) {
                    timer.deadlineNanos = deadlineNanos;
                }
            }
            hasNewProgress = false;
            lastScheduledId = lastId;
        }
    }

    public static TimerState encodeTimer(@Nullable Timer timer) {
        return timer == null
                ? TimerState.getDefaultInstance()
                : TimerState.newBuilder()
                        .setId(timer.id)
                        .setDurationMillis(timer.durationMillis)
                        .build();
    }

    public @Nullable Timer restoreTimer(TimerState state, Runnable action) {
        if (state.getId() == 0) {
            return null;
        }
        Timer timer = new Timer(state.getId(), state.getDurationMillis(), action);
        if (timer.id < 0 || timer.id > lastId || timers.put(timer.id, timer) != null) {
            throw new IllegalArgumentException("timer id=" + timer.id + " is repeated or outside [1, " + lastId + "]");
        }
        return timer;
    }
}
