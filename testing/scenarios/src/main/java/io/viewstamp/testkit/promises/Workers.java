package io.viewstamp.testkit.promises;

import io.viewstamp.client.ViewstampException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that repeat a step until they are stopped. */
final class Workers {
    /** Limits each wait for something that must happen once the faults are lifted. */
    static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(90);

    private static final Logger LOG = LoggerFactory.getLogger(Workers.class);
    private static final int RETRY_DELAY_MILLIS = 50;

    private final RunRecord record;
    private final Random seeds;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean running = true;

    Workers(RunRecord record, long seed) {
        this.record = record;
        this.seeds = new Random(seed);
    }

    /** A {@link ViewstampException} ends only the step; any other exception is a violation. */
    void startWorker(String name, Consumer<Random> step) {
        Random random = new Random(seeds.nextLong());
        threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
            while (running) {
                try {
                    step.accept(random);
                } catch (ViewstampException e) {
                    sleepMillis(RETRY_DELAY_MILLIS);
                } catch (RuntimeException e) {
                    LOG.error("worker {} failed", name, e);
                    record.addObservation(Promise.AUTOMATIC_RECOVERY, "worker " + name, "no exception", e);
                    return;
                }
            }
        }));
    }

    boolean isRunning() {
        return running;
    }

    /** Lets each worker finish its step. Every call has a timeout, so a worker that does not end is a violation. */
    void stopWorkers() {
        running = false;
        waitUntil(() -> threads.stream().noneMatch(Thread::isAlive));
        threads.stream()
                .filter(Thread::isAlive)
                .forEach(thread -> record.addObservation(
                        Promise.AUTOMATIC_RECOVERY,
                        "worker " + thread.getName(),
                        "ended",
                        Arrays.toString(thread.getStackTrace())));
    }

    /** Returns false after {@link #LIVENESS_TIMEOUT}. A {@link ViewstampException} counts as an unmet condition. */
    static boolean waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + LIVENESS_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            try {
                if (condition.getAsBoolean()) {
                    return true;
                }
            } catch (ViewstampException e) {
                LOG.debug("retrying after {}", e.getMessage());
            }
            sleepMillis(RETRY_DELAY_MILLIS);
        }
        return false;
    }

    /** Repeats the call until it succeeds, and throws its last error after {@link #LIVENESS_TIMEOUT}. */
    static <T> T retryCall(Supplier<T> call) {
        long deadlineNanos = System.nanoTime() + LIVENESS_TIMEOUT.toNanos();
        while (true) {
            try {
                return call.get();
            } catch (ViewstampException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                sleepMillis(RETRY_DELAY_MILLIS);
            }
        }
    }

    static void sleepMillis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted during a sleep of " + millis + " ms", e);
        }
    }
}
