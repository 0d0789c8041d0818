package io.viewstamp.management.detector;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The latest samples of a delay. Their 90th percentile ignores a single collector pause or slow sync. */
final class DelayWindow {
    static final int SAMPLE_COUNT = 50;

    private final long[] samplesNanos = new long[SAMPLE_COUNT];
    private int nextIndex;

    void addSample(long delayNanos) {
        samplesNanos[nextIndex] = delayNanos;
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    }

    int computePercentileMillis() {
        long[] sortedNanos = samplesNanos.clone();
        Arrays.sort(sortedNanos);
        return Math.clamp(TimeUnit.NANOSECONDS.toMillis(sortedNanos[SAMPLE_COUNT * 9 / 10]), 0, Integer.MAX_VALUE);
    }
}
