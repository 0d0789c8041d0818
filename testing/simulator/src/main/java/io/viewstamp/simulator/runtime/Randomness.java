package io.viewstamp.simulator.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Distributions for seeded decisions. */
public final class Randomness {
    private Randomness() {}

    public static boolean drawPercent(RandomGenerator random, int percent) {
        return random.nextInt(100) < percent;
    }

    public static <T> T drawElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns {@code count} distinct elements in random order. */
    public static <T> List<T> drawElements(RandomGenerator random, List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    /** Returns a value from {@code min} to {@code max} whose order of magnitude is about uniform. */
    public static long drawLogUniform(RandomGenerator random, long min, long max) {
        long bound = Math.min(max, min << random.nextInt(1, 65 - Long.numberOfLeadingZeros(max / min)));
        return random.nextLong(Math.max(min, bound / 2), bound + 1);
    }

    public static long drawMillisAsNanos(RandomGenerator random, long minMillis, long maxMillis) {
        return drawLogUniform(random, minMillis * Scheduler.MILLISECOND, maxMillis * Scheduler.MILLISECOND);
    }
}
