package io.viewstamp.testkit.stages;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A union of time intervals. Only additions may be concurrent. */
final class Intervals {
    private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

    synchronized void add(long startNanos, long endNanos) {
        long mergedStart = contains(startNanos) ? Objects.requireNonNull(endsByStart.floorKey(startNanos)) : startNanos;
        Map<Long, Long> overlapping = endsByStart.subMap(mergedStart, true, endNanos, true);
        long mergedEnd = overlapping.values().stream().reduce(endNanos, Math::max);
        overlapping.clear();
        endsByStart.put(mergedStart, mergedEnd);
    }

    boolean contains(long timeNanos) {
        Map.Entry<Long, Long> interval = endsByStart.floorEntry(timeNanos);
        return interval != null && timeNanos < interval.getValue();
    }
}
