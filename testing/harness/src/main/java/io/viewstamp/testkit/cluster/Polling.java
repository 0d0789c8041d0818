package io.viewstamp.testkit.cluster;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for conditions in other processes. */
public final class Polling {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private Polling() {}

    /** Throws {@link IllegalStateException} with the description on a timeout or an interrupt. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        waitUntil(() -> description, timeout, condition);
    }

    /** Repeats {@code assertions} until they throw no {@link AssertionError}. A timeout reports the last one. */
    public static void waitUntilAsserted(Duration timeout, Runnable assertions) {
        AtomicReference<String> lastFailure = new AtomicReference<>("");
        waitUntil(() -> "assertions that failed with " + lastFailure.get(), timeout, () -> {
            try {
                assertions.run();
                return true;
            } catch (AssertionError e) {
                lastFailure.set(e.toString());
                return false;
            }
        });
    }

    public static void waitUntil(Supplier<String> description, Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long intervalNanos = MIN_INTERVAL_NANOS;
        while (!condition.getAsBoolean()) {
            if (Thread.currentThread().isInterrupted()) {
                throw new IllegalStateException("interrupted while waiting for " + description.get());
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("waited " + timeout.toMillis() + " ms for " + description.get());
            }
            LockSupport.parkNanos(intervalNanos);
            intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
        }
    }
}
