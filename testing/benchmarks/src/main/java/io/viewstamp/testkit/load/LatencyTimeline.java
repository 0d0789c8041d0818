package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The latencies of reads and writes, in steps of their scheduled time. */
public record LatencyTimeline(List<LatencyDistribution> steps) {
    public static final Duration STEP = Duration.ofMillis(500);

    /** The window of the failover latency. */
    public static final Duration WINDOW = Duration.ofSeconds(5);

    private static final int STEPS_PER_WINDOW = (int) WINDOW.dividedBy(STEP);

    public static LatencyTimeline measure(
            CompactHistory history, long startNanos, long endNanos, Predicate<String> namespaces) {
        List<LatencyDistribution> steps = Stream.generate(LatencyDistribution::new)
                .limit(Math.ceilDiv(endNanos - startNanos, STEP.toNanos()))
                .toList();
        history.listNamespaces().parallelStream()
                .filter(namespaces)
                .forEach(namespace -> history.forEachScheduledBetween(namespace, startNanos, endNanos, operation -> {
                    if (operation.kind().isKeyAccess()) {
                        recordOperation(
                                steps.get((int) ((operation.scheduledNanos() - startNanos) / STEP.toNanos())),
                                operation);
                    }
                }));
        return new LatencyTimeline(steps);
    }

    private static void recordOperation(LatencyDistribution step, Operation operation) {
        synchronized (step) {
            if (operation.isOk()) {
                step.recordLatency(operation.completeNanos() - operation.scheduledNanos());
            } else {
                step.recordFailure();
            }
        }
    }

    /** Returns the p99 of the {@link #WINDOW} that begins with step {@code firstIndex}. */
    private double getWindowP99Millis(int firstIndex) {
        LatencyDistribution window = new LatencyDistribution();
        steps.stream().skip(firstIndex).limit(STEPS_PER_WINDOW).forEach(window::addAll);
        return window.getPercentileMillis(99);
    }

    public double getWorstWindowP99Millis() {
        return IntStream.rangeClosed(0, Math.max(0, steps.size() - STEPS_PER_WINDOW))
                .mapToDouble(this::getWindowP99Millis)
                .filter(millis -> !Double.isNaN(millis))
                .max()
                .orElse(Double.NaN);
    }

    /** Returns the time after which no window begins whose p99 exceeds {@code limitMillis}; infinity if the last does. */
    public double getSecondsUntilWindowsWithin(double limitMillis) {
        return getSecondsUntil(
                Math.max(1, steps.size() - STEPS_PER_WINDOW + 1), index -> getWindowP99Millis(index) > limitMillis);
    }

    /** Returns the time after which no step has a p99 above {@code limitMillis}; infinity if the last step has. */
    public double getSecondsUntilStepsWithin(double limitMillis) {
        return getSecondsUntil(steps.size(), index -> steps.get(index).getPercentileMillis(99) > limitMillis);
    }

    private static double getSecondsUntil(int stepCount, IntPredicate exceedsLimit) {
        int index = stepCount;
        while (index > 0 && !exceedsLimit.test(index - 1)) {
            index--;
        }
        return index == stepCount ? Double.POSITIVE_INFINITY : STEP.toMillis() / 1000.0 * index;
    }
}
