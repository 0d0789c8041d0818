package io.viewstamp.simulator.runtime;

import java.io.PrintStream;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** True time, the event queue, and the record of one run: its trace, coverage counters and first failure. */
public final class Scheduler {
    public static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    /** Far above any passing run; ends a message or task loop that would take hours to reach a timeout. */
    private static final long MAX_EVENT_COUNT = 20_000_000;

    private static final long POLL_INTERVAL_NANOS = 20 * MILLISECOND;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private final @Nullable PrintStream traceOutput;
    private long nowNanos;
    private long eventCount;
    private long traceHash;
    private String currentProcessName = "";
    private @Nullable Throwable failure;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    /** Prints the trace to {@code traceOutput} unless it is null. Printing does not change the run. */
    public Scheduler(@Nullable PrintStream traceOutput) {
        this.traceOutput = traceOutput;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, action));
    }

    /** Runs events for {@code durationNanos}. Throws the first failure, wrapped in an {@link AssertionError}. */
    public void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (failure == null && !events.isEmpty() && events.peek().timeNanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos;
            addToHash(nowNanos);
            currentProcessName = "";
            try {
                event.action.run();
            } catch (RuntimeException | AssertionError e) {
                reportFailure(e);
            }
            if (eventCount > MAX_EVENT_COUNT) {
                reportFailure(new AssertionError("the run exceeds " + MAX_EVENT_COUNT + " events"));
            }
        }
        if (failure != null) {
            throw new AssertionError(failure.toString(), failure);
        }
        nowNanos = endNanos;
    }

    /** Runs events until {@code condition} holds. Returns false if it does not within {@code timeoutNanos}. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos >= deadlineNanos) {
                return false;
            }
            runFor(POLL_INTERVAL_NANOS);
        }
        return true;
    }

    /** Ends the run after the current event. Unlike an exception, the code under test cannot catch this. */
    public void reportFailure(Throwable cause) {
        if (failure == null) {
            failure = cause;
            printTrace("FAILURE " + cause);
        }
    }

    public void addToHash(long value) {
        traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
    }

    public long getTraceHash() {
        return traceHash;
    }

    public void incrementCounter(String name) {
        counters.merge(name, 1L, Long::sum);
    }

    public Map<String, Long> getCounters() {
        return counters;
    }

    public boolean isTracing() {
        return traceOutput != null;
    }

    public void printTrace(String message) {
        if (traceOutput != null) {
            traceOutput.printf(Locale.ROOT, "%10.6f %-8s %s%n", nowNanos / 1e9, currentProcessName, message);
        }
    }

    void setCurrentProcessName(String name) {
        currentProcessName = name;
    }
}
