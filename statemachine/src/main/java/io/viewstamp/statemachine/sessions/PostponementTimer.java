package io.viewstamp.statemachine.sessions;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the postponement of expiry. The {@code ServingClock} omits most of each pause. Here a short one counts in full once the
 * primary has run promptly after it, because the primary has then received the renewals that were waiting.
 */
final class PostponementTimer {
    /** Counts from a session's deadline, which is logged, so that view changes do not restart it. */
    private static final long MAX_POSTPONEMENT_MILLIS = 60_000;

    /** A longer one is an outage, after which clients may have to reconnect. */
    private static final long MAX_PAUSE_MILLIS = 1000;

    /** The shortest pause, and the time for which the primary must run without one. */
    private static final long PROMPT_MILLIS = 100;

    private record Pause(long endServingMillis, long omittedMillis) {}

    /** The counted pauses of the last {@link #MAX_POSTPONEMENT_MILLIS}, the latest first. */
    private final ArrayDeque<Pause> pauses = new ArrayDeque<>(0);

    private long lastNanos;
    private long lastServingMillis;

    // Of the pauses that no prompt period has followed yet.
    private long pausedMillis;
    private long omittedMillis;
    private long pauseEndServingMillis;

    PostponementTimer(long nowNanos, long servingMillis) {
        this.lastNanos = nowNanos;
        this.lastServingMillis = servingMillis;
    }

    /** Called at least once per tick while expiry is postponed. The ticks that a group skips at other times count as a pause. */
    void recordClocks(long nowNanos, long servingMillis) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastNanos);
        long missingMillis = Math.max(0, elapsedMillis - (servingMillis - lastServingMillis));
        lastNanos = nowNanos;
        lastServingMillis = servingMillis;
        if (elapsedMillis >= PROMPT_MILLIS || missingMillis > 0) {
            pausedMillis += elapsedMillis;
            omittedMillis += missingMillis;
            pauseEndServingMillis = servingMillis;
        } else if (servingMillis - pauseEndServingMillis >= PROMPT_MILLIS) {
            if (omittedMillis > 0 && pausedMillis <= MAX_PAUSE_MILLIS) {
                pauses.addFirst(new Pause(pauseEndServingMillis, omittedMillis));
            }
            pausedMillis = 0;
            omittedMillis = 0;
        }
        while (!pauses.isEmpty() && pauses.getLast().endServingMillis() < servingMillis - MAX_POSTPONEMENT_MILLIS) {
            pauses.removeLast();
        }
    }

    /** Returns the latest deadline, on the serving clock, whose postponement has ended. */
    long getExpiryMillis() {
        long expiryMillis = lastServingMillis - MAX_POSTPONEMENT_MILLIS;
        for (Pause pause : pauses) {
            // A pause counts only for the deadlines before it.
            expiryMillis =
                    Math.max(expiryMillis, Math.min(expiryMillis + pause.omittedMillis(), pause.endServingMillis()));
        }
        return expiryMillis;
    }
}
