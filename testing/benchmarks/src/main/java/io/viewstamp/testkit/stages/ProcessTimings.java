package io.viewstamp.testkit.stages;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the log of one process says about its delays: the JVM's safepoints, and the lines of a node's TimingLog. */
final class ProcessTimings {
    private static final Pattern SAFEPOINT = Pattern.compile("\\[(\\d+)ns] Safepoint .* Total: (\\d+) ns");
    private static final Pattern EVENT = Pattern.compile("event=(\\w+) time_ns=(\\d+) \\w+=(-?\\d+)");

    final Intervals pauses = new Intervals();
    final Intervals loopStalls = new Intervals();
    final Intervals slowSyncs = new Intervals();

    /** By group id, the times at which the replica entered a view change. */
    final Map<Long, NavigableSet<Long>> viewChangeTimes = new HashMap<>();

    /** By group id, the times at which the replica began to serve as the primary. */
    final Map<Long, NavigableSet<Long>> servingTimes = new HashMap<>();

    private final NavigableMap<Long, Long> pauseNanosByEnd = new TreeMap<>();

    static ProcessTimings readLog(Path file) {
        ProcessTimings timings = new ProcessTimings();
        try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            lines.forEach(timings::parseLine);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return timings;
    }

    Collection<Long> listPauseNanos(long startNanos, long endNanos) {
        return pauseNanosByEnd.subMap(startNanos, endNanos).values();
    }

    private void parseLine(String line) {
        Matcher safepoint = SAFEPOINT.matcher(line);
        if (safepoint.find()) {
            long endNanos = Long.parseLong(safepoint.group(1));
            long durationNanos = Long.parseLong(safepoint.group(2));
            pauses.add(endNanos - durationNanos, endNanos);
            pauseNanosByEnd.put(endNanos, durationNanos);
        }
        Matcher event = EVENT.matcher(line);
        if (event.find()) {
            long timeNanos = Long.parseLong(event.group(2));
            long argument = Long.parseLong(event.group(3));
            switch (event.group(1)) {
                case "loop" -> loopStalls.add(timeNanos - argument, timeNanos);
                case "sync" -> slowSyncs.add(timeNanos - argument, timeNanos);
                case "view_change" ->
                    viewChangeTimes
                            .computeIfAbsent(argument, _ -> new TreeSet<>())
                            .add(timeNanos);
                case "serving" ->
                    servingTimes.computeIfAbsent(argument, _ -> new TreeSet<>()).add(timeNanos);
                default -> throw new IllegalArgumentException("unknown event in line=" + line);
            }
        }
    }
}
