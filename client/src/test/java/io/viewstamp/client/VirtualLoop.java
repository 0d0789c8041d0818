package io.viewstamp.client;

import io.viewstamp.client.spi.ClientLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A loop on virtual time. The clock starts just below the overflow of a long, as {@code System.nanoTime} may. */
final class VirtualLoop implements ClientLoop {
    private static final long ORIGIN_NANOS = Long.MAX_VALUE - 2_000_000_000L;

    private record ScheduledTask(long dueNanos, long sequence, Runnable task) {}

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final PriorityQueue<ScheduledTask> timers = new PriorityQueue<>(
            Comparator.comparingLong(ScheduledTask::dueNanos).thenComparingLong(ScheduledTask::sequence));
    private volatile long elapsedNanos;
    private long scheduledCount;

    @Override
    public long nanoTime() {
        return ORIGIN_NANOS + elapsedNanos;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer schedule(Runnable task, long delayNanos) {
        ScheduledTask scheduled = new ScheduledTask(elapsedNanos + delayNanos, scheduledCount++, task);
        timers.add(scheduled);
        return () -> timers.remove(scheduled);
    }

    long getScheduledCount() {
        return scheduledCount;
    }

    int getPendingTimerCount() {
        return timers.size();
    }

    void runDueTasks() {
        advanceMillis(0);
    }

    void advanceMillis(long millis) {
        long endNanos = elapsedNanos + millis * 1_000_000;
        for (int stepCount = 0; stepCount < 1_000_000; stepCount++) {
            if (!tasks.isEmpty()) {
                tasks.remove().run();
            } else if (!timers.isEmpty() && timers.peek().dueNanos() <= endNanos) {
                ScheduledTask timer = timers.remove();
                elapsedNanos = Math.max(elapsedNanos, timer.dueNanos());
                timer.task().run();
            } else {
                elapsedNanos = endNanos;
                return;
            }
        }
        throw new AssertionError("the loop is still busy at elapsedNanos=" + elapsedNanos);
    }

    /** Advances the clock without running anything, as a pause of the process does. */
    void pauseMillis(long millis) {
        long endNanos = elapsedNanos + millis * 1_000_000;
        elapsedNanos = endNanos;
    }
}
