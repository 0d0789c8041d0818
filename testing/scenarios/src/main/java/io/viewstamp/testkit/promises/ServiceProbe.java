package io.viewstamp.testkit.promises;

import io.viewstamp.client.Namespace;
import java.time.Duration;

/** Writes continuously through one client, and measures the longest time for which that client was not served. */
final class ServiceProbe {
    private static final String KEY = "service-probe";
    private static final int INTERVAL_MILLIS = 100;

    private long lastSuccessNanos = System.nanoTime();
    private long longestGapNanos;
    private volatile boolean isStopped;

    void startWrites(Namespace namespace) {
        Thread.startVirtualThread(() -> {
            while (!isStopped) {
                if (namespace
                        .putAsync(KEY, "")
                        .handle((_, error) -> error == null)
                        .join()) {
                    recordSuccess();
                }
                Workers.sleepMillis(INTERVAL_MILLIS);
            }
        });
    }

    private synchronized void recordSuccess() {
        longestGapNanos = getLongestGap().toNanos();
        lastSuccessNanos = System.nanoTime();
    }

    synchronized Duration getLongestGap() {
        return Duration.ofNanos(Math.max(longestGapNanos, System.nanoTime() - lastSuccessNanos));
    }

    void stopWrites() {
        isStopped = true;
    }
}
