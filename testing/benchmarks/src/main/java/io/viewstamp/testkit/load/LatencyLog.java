package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.CompactHistory;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/**
 * Latencies in HdrHistogram's log format, in which the runs of several machines can be added up. Values are
 * microseconds, tags are {@code NAMESPACE/read} and {@code NAMESPACE/write}, and an operation belongs to the interval
 * in which it was scheduled. A file whose name ends with ".gz" is compressed.
 */
public final class LatencyLog {
    /** The format has no infinity, so a failed operation counts as this, which exceeds every timeout. */
    static final long FAILURE_MICROS = Duration.ofHours(1).toMillis() * 1000;

    /** The logged time, which begins at {@code startNanos} and, on the wall clock, at {@code startTime}. */
    public record Period(long startNanos, long endNanos, Instant startTime, Duration interval) {}

    /** The reads or the writes of one namespace in one interval. */
    public record Entry(String namespace, boolean write, Histogram histogram) {
        public Instant getEndTime() {
            return Instant.ofEpochMilli(histogram.getEndTimeStamp());
        }

        public void addTo(LatencyDistribution distribution) {
            distribution.addLogged(histogram);
        }
    }

    private record Key(boolean write, long intervalIndex) {}

    private record Line(long startMillis, String text) {}

    private LatencyLog() {}

    public static void writeFile(Path file, CompactHistory history, Period period) throws IOException {
        // A line is a hundredth of the size of its histogram.
        List<Line> lines = history.listNamespaces().parallelStream()
                .flatMap(namespace -> formatLines(collectHistograms(history, namespace, period)).stream())
                .sorted(Comparator.comparingLong(Line::startMillis))
                .toList();
        try (OutputStream bytes = Files.newOutputStream(file);
                PrintStream output = new PrintStream(
                        new BufferedOutputStream(isCompressed(file) ? new GZIPOutputStream(bytes) : bytes),
                        false,
                        StandardCharsets.UTF_8)) {
            HistogramLogWriter writer = new HistogramLogWriter(output);
            writer.outputLogFormatVersion();
            writer.outputLegend();
            lines.forEach(line -> output.print(line.text()));
            if (output.checkError()) {
                throw new IOException("cannot write the latency log " + file);
            }
        }
    }

    /** Throws {@link IOException} also if the file has no entry. */
    public static void readFile(Path file, Consumer<Entry> consumer) throws IOException {
        boolean empty = true;
        try (InputStream bytes = Files.newInputStream(file);
                HistogramLogReader reader =
                        new HistogramLogReader(isCompressed(file) ? new GZIPInputStream(bytes) : bytes)) {
            while (reader.nextIntervalHistogram() instanceof Histogram histogram) {
                String tag = histogram.getTag();
                consumer.accept(new Entry(tag.substring(0, tag.lastIndexOf('/')), tag.endsWith("/write"), histogram));
                empty = false;
            }
        } catch (RuntimeException e) {
            throw new IOException("not a latency log: " + e, e);
        }
        if (empty) {
            throw new IOException("not a latency log: it has no histogram");
        }
    }

    private static boolean isCompressed(Path file) {
        return file.toString().endsWith(".gz");
    }

    private static Collection<Histogram> collectHistograms(CompactHistory history, String namespace, Period period) {
        Map<Key, Histogram> histograms = new HashMap<>();
        history.forEachScheduledBetween(namespace, period.startNanos(), period.endNanos(), operation -> {
            if (operation.kind().isKeyAccess()) {
                long latencyMicros = Math.ceilDiv(operation.completeNanos() - operation.scheduledNanos(), 1000);
                long intervalIndex = (operation.scheduledNanos() - period.startNanos())
                        / period.interval().toNanos();
                histograms
                        .computeIfAbsent(
                                new Key(operation.kind().isWrite(), intervalIndex),
                                key -> createHistogram(namespace, key, period))
                        .recordValue(operation.isOk() ? Math.max(0, latencyMicros) : FAILURE_MICROS);
            }
        });
        return histograms.values();
    }

    private static Histogram createHistogram(String namespace, Key key, Period period) {
        Histogram histogram = new Histogram(2);
        Instant intervalStart = period.startTime().plus(period.interval().multipliedBy(key.intervalIndex()));
        histogram.setTag(namespace + (key.write() ? "/write" : "/read"));
        histogram.setStartTimeStamp(intervalStart.toEpochMilli());
        histogram.setEndTimeStamp(intervalStart.plus(period.interval()).toEpochMilli());
        return histogram;
    }

    private static List<Line> formatLines(Collection<Histogram> histograms) {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        HistogramLogWriter writer = new HistogramLogWriter(buffer);
        List<Line> lines = new ArrayList<>();
        for (Histogram histogram : histograms) {
            buffer.reset();
            writer.outputIntervalHistogram(histogram);
            lines.add(new Line(histogram.getStartTimeStamp(), buffer.toString(StandardCharsets.UTF_8)));
        }
        return lines;
    }
}
