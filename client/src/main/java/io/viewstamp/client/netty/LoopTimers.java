package io.viewstamp.client.netty;

import io.netty.channel.EventLoop;
import io.viewstamp.client.spi.ClientLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The timers of all clients on one event loop, on a {@link BootClock}. Netty's timers stop while the host is
 * suspended, so one periodic check reschedules them after a suspension. Confined to the loop.
 *
 * <p>Most short timers are timeouts of requests, and are cancelled. They wait in a slot that shares one of Netty's timers, and
 * get their own only shortly before they are due. See journal/decisions/client-policy.md.
 */
final class LoopTimers {
    private static final long CHECK_INTERVAL_MILLIS = 100;
    private static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final int SLOT_COUNT = 256;
    private static final ThreadLocal<@Nullable LoopTimers> OF_THREAD = new ThreadLocal<>();

    private final EventLoop eventLoop;
    private final BootClock clock;
    private final Set<PendingTimer> timers = new LinkedHashSet<>();
    private final @Nullable Slot[] slots = new Slot[SLOT_COUNT];
    private int usedSlotCount;
    private @Nullable Future<?> nextCheck;
    private long suspendedNanos;

    private record Slot(long number, List<PendingTimer> timers) {}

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
        long nowNanos = clock.getNanos();
        PendingTimer timer = new PendingTimer(task, nowNanos + delayNanos);
        if (delayNanos < 2 * SLOT_NANOS || delayNanos >= SLOT_COUNT * SLOT_NANOS || !tryAddToSlot(timer, nowNanos)) {
            timer.scheduleTask(nowNanos);
        }
        scheduleCheck();
        return timer;
    }

    private boolean tryAddToSlot(PendingTimer timer, long nowNanos) {
        long number = Math.floorDiv(timer.dueNanos, SLOT_NANOS);
        int index = Math.floorMod(number, SLOT_COUNT);
        Slot slot = slots[index];
        if (slot == null) {
            slot = new Slot(number, new ArrayList<>());
            slots[index] = slot;
            usedSlotCount++;
            Future<?> unused =
                    eventLoop.schedule(() -> drainSlot(index), number * SLOT_NANOS - nowNanos, TimeUnit.NANOSECONDS);
        }
        return slot.number() == number && slot.timers().add(timer);
    }

    private void drainSlot(int index) {
        Slot slot = slots[index];
        if (slot != null) {
            slots[index] = null;
            usedSlotCount--;
            long nowNanos = clock.getNanos();
            slot.timers().forEach(timer -> timer.scheduleTask(nowNanos));
        }
    }

    private void scheduleCheck() {
        if (nextCheck == null && (usedSlotCount > 0 || !timers.isEmpty())) {
            nextCheck = eventLoop.schedule(this::checkSuspension, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkSuspension() {
        nextCheck = null;
        long currentSuspendedNanos = clock.getSuspendedNanos();
        if (currentSuspendedNanos != suspendedNanos) {
            suspendedNanos = currentSuspendedNanos;
            List.copyOf(timers).forEach(timer -> timer.scheduleTask(clock.getNanos()));
            IntStream.range(0, SLOT_COUNT).forEach(this::drainSlot);
        }
        scheduleCheck();
    }

    private final class PendingTimer implements ClientLoop.Timer, Runnable {
        private final Runnable task;
        private final long dueNanos;
        private boolean cancelled;

        /** Null while the timer is in a slot. */
        private @Nullable Future<?> future;

        PendingTimer(Runnable task, long dueNanos) {
            this.task = task;
            this.dueNanos = dueNanos;
        }

        void scheduleTask(long nowNanos) {
            if (future != null) {
                future.cancel(false);
            }
            if (!cancelled) {
                timers.add(this);
                future = eventLoop.schedule(this, Math.max(0, dueNanos - nowNanos), TimeUnit.NANOSECONDS);
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            if (future != null) {
                timers.remove(this);
                future.cancel(false);
            }
        }

        @Override
        public void run() {
            timers.remove(this);
            try {
                task.run();
            } catch (Throwable e) {
                // Netty would store the exception in a future that nobody reads.
                LoggerFactory.getLogger(LoopTimers.class).error("client timer failed", e);
            }
        }
    }
}
