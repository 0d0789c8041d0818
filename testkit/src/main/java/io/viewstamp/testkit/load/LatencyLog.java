package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.OperationKind;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogWriter;

/**
 * Writes latencies in HdrHistogram's log format, in which the runs of several machines can be added up. Values are
 * microseconds, tags are {@code NAMESPACE/read} and {@code NAMESPACE/write}, and an operation belongs to the interval
 * in which it was scheduled.
 */
final class LatencyLog {
    /** The format has no infinity, so a failed operation counts as this, which exceeds every timeout. */
    static final long FAILURE_MICROS = Duration.ofHours(1).toMillis() * 1000;

    /** The window of the failover latency. */
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private record Key(boolean write, long intervalIndex) {}

    private LatencyLog() {}

    /** {@code startTime} is {@code startNanos} on the wall clock. */
    static void writeFile(Path file, CompactHistory history, long startNanos, long endNanos, Instant startTime)
            throws IOException {
        List<Histogram> histograms = history.listNamespaces().parallelStream()
                .flatMap(namespace -> collectHistograms(history, namespace, startNanos, endNanos, startTime).stream())
                .sorted(Comparator.comparingLong(Histogram::getStartTimeStamp))
                .toList();
        try (PrintStream output = new PrintStream(file.toFile(), StandardCharsets.UTF_8)) {
            HistogramLogWriter writer = new HistogramLogWriter(output);
            writer.outputLogFormatVersion();
            writer.outputLegend();
            histograms.forEach(writer::outputIntervalHistogram);
            if (output.checkError()) {
                throw new IOException("cannot write the latency log " + file);
            }
        }
    }

    private static Collection<Histogram> collectHistograms(
            CompactHistory history, String namespace, long startNanos, long endNanos, Instant startTime) {
        Map<Key, Histogram> histograms = new HashMap<>();
        history.forEachScheduledBetween(namespace, startNanos, endNanos, operation -> {
            boolean write = operation.kind().isWrite();
            if (write || operation.kind() == OperationKind.GET) {
                long latencyMicros = Math.ceilDiv(operation.completeNanos() - operation.scheduledNanos(), 1000);
                histograms
                        .computeIfAbsent(
                                new Key(write, (operation.scheduledNanos() - startNanos) / INTERVAL.toNanos()),
                                key -> createHistogram(namespace, key, startTime))
                        .recordValue(operation.isOk() ? Math.max(0, latencyMicros) : FAILURE_MICROS);
            }
        });
        return histograms.values();
    }

    private static Histogram createHistogram(String namespace, Key key, Instant startTime) {
        Histogram histogram = new Histogram(2);
        Instant intervalStart = startTime.plus(INTERVAL.multipliedBy(key.intervalIndex()));
        histogram.setTag(namespace + (key.write() ? "/write" : "/read"));
        histogram.setStartTimeStamp(intervalStart.toEpochMilli());
        histogram.setEndTimeStamp(intervalStart.plus(INTERVAL).toEpochMilli());
        return histogram;
    }
}
