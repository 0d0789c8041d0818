package io.viewstamp.testkit.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Supplies deadlines to a worker whose system tells it none. Such a worker learns of a loss only after a pause has
 * ended, so its recorded grant ends where a pause began that could outlast its session. Thread-safe.
 */
public final class PauseDetector {
    private static final long TICK_MILLIS = 100;

    private final long minPauseNanos;
    private final List<Long> pauseStartNanos = new ArrayList<>();
    private long lastRunningNanos = System.nanoTime();

    public PauseDetector(Duration ttl) {
        // The last renewal may precede a pause by a third of the TTL.
        minPauseNanos = ttl.toNanos() / 2;
        var _ = Executors.newSingleThreadScheduledExecutor()
                .scheduleWithFixedDelay(this::countPauses, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the deadline of a grant that begins now: the start of the next pause, and until then none. */
    public LongSupplier createDeadline() {
        int pauseIndex = countPauses();
        return () -> getPauseStartNanos(pauseIndex);
    }

    private synchronized long getPauseStartNanos(int pauseIndex) {
        return countPauses() > pauseIndex ? pauseStartNanos.get(pauseIndex) : Long.MAX_VALUE;
    }

    private synchronized int countPauses() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastRunningNanos > minPauseNanos) {
            pauseStartNanos.add(lastRunningNanos);
        }
        lastRunningNanos = nowNanos;
        return pauseStartNanos.size();
    }
}
