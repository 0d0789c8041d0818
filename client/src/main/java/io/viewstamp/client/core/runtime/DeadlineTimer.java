package io.viewstamp.client.core.runtime;

import static io.viewstamp.client.core.runtime.Durations.NEVER;

import io.viewstamp.client.spi.ClientLoop;
import org.jspecify.annotations.Nullable;

/**
 * One timer for many deadlines. It fires at the earliest requested time, and its task then requests the times that it
 * still needs. Requesting a later time costs one comparison.
 */
public final class DeadlineTimer {
    private final ClientRuntime runtime;
    private final Runnable task;
    private ClientLoop.@Nullable Timer timer;
    private long wakeNanos = NEVER;
    private boolean firing;

    public DeadlineTimer(ClientRuntime runtime, Runnable task) {
        this.runtime = runtime;
        this.task = task;
    }

    public void wakeAt(long timeNanos) {
        if (timeNanos < wakeNanos) {
            wakeNanos = timeNanos;
            if (!firing) {
                scheduleTimer();
            }
        }
    }

    public void cancel() {
        wakeNanos = NEVER;
        scheduleTimer();
    }

    private void scheduleTimer() {
        if (timer != null) {
            timer.cancel();
        }
        timer = wakeNanos == NEVER
                ? null
                : runtime.getLoop().schedule(this::fire, Math.max(0, wakeNanos - runtime.getNowNanos()));
    }

    private void fire() {
        timer = null;
        wakeNanos = NEVER;
        firing = true;
        try {
            task.run();
        } finally {
            firing = false;
            scheduleTimer();
        }
    }
}
