package io.viewstamp.client.netty;

import io.netty.channel.EventLoop;
import io.viewstamp.client.spi.ClientLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The timers of all clients on one event loop, on a {@link BootClock}. Netty's timers stop while the host is
 * suspended, so one periodic check reschedules them after a suspension. Confined to the loop.
 */
final class LoopTimers {
    private static final long CHECK_INTERVAL_MILLIS = 100;
    private static final ThreadLocal<@Nullable LoopTimers> OF_THREAD = new ThreadLocal<>();

    private final EventLoop eventLoop;
    private final BootClock clock;
    private final Set<PendingTimer> timers = new LinkedHashSet<>();
    private @Nullable Future<?> nextCheck;
    private long suspendedNanos;

    private LoopTimers(EventLoop eventLoop, BootClock clock) {
        this.eventLoop = eventLoop;
        this.clock = clock;
    }

    /** Called on {@code eventLoop}. */
    static LoopTimers getInstance(EventLoop eventLoop, BootClock clock) {
        LoopTimers instance = OF_THREAD.get();
        if (instance == null || !instance.eventLoop.equals(eventLoop)) {
            instance = new LoopTimers(eventLoop, clock);
            OF_THREAD.set(instance);
        }
        return instance;
    }

    ClientLoop.Timer scheduleTask(Runnable task, long delayNanos) {
        PendingTimer timer = new PendingTimer(task, delayNanos);
        timers.add(timer);
        scheduleCheck();
        return timer;
    }

    private void scheduleCheck() {
        if (nextCheck == null && !timers.isEmpty()) {
            nextCheck = eventLoop.schedule(this::checkSuspension, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkSuspension() {
        nextCheck = null;
        long currentSuspendedNanos = clock.getSuspendedNanos();
        if (currentSuspendedNanos != suspendedNanos) {
            suspendedNanos = currentSuspendedNanos;
            timers.forEach(PendingTimer::rescheduleTask);
        }
        scheduleCheck();
    }

    private final class PendingTimer implements ClientLoop.Timer, Runnable {
        private final Runnable task;
        private final long dueNanos;
        private Future<?> future;

        PendingTimer(Runnable task, long delayNanos) {
            this.task = task;
            this.dueNanos = clock.getNanos() + delayNanos;
            this.future = eventLoop.schedule(this, delayNanos, TimeUnit.NANOSECONDS);
        }

        void rescheduleTask() {
            future.cancel(false);
            future = eventLoop.schedule(this, Math.max(0, dueNanos - clock.getNanos()), TimeUnit.NANOSECONDS);
        }

        @Override
        public void cancel() {
            timers.remove(this);
            future.cancel(false);
        }

        @Override
        public void run() {
            timers.remove(this);
            try {
                task.run();
            } catch (RuntimeException e) {
                // Netty would store the exception in a future that nobody reads.
                LoggerFactory.getLogger(LoopTimers.class).error("client timer failed", e);
            }
        }
    }
}
