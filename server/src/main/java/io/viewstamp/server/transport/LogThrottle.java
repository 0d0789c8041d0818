package io.viewstamp.server.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Allows one log line per subject and interval, so that an outage or a faulty client cannot flood the log. */
public final class LogThrottle {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int MAX_SUBJECT_COUNT = 256;

    private final Map<String, Long> lastLoggedNanos = new HashMap<>();

    public synchronized boolean tryAcquire(String subject, long nowNanos) {
        lastLoggedNanos.values().removeIf(loggedNanos -> nowNanos - loggedNanos >= INTERVAL_NANOS);
        return lastLoggedNanos.size() < MAX_SUBJECT_COUNT && lastLoggedNanos.putIfAbsent(subject, nowNanos) == null;
    }
}
