package io.viewstamp.testkit.bench;

/**
 * Finds the highest rate that meets the latency limit: it raises the rate until one fails, and then bisects. The
 * majority of three steps decides each rate, so a single outlier does not change the result.
 */
final class CapacitySearch {
    private static final int MAX_RATE_COUNT = 10;
    private static final int MAJORITY_STEP_COUNT = 2;
    private static final double RESOLUTION_FRACTION = 0.05;
    private static final double GROWTH_FACTOR = 1.5;

    interface Probe {
        boolean meetsLimit(double opsPerSecond) throws InterruptedException;
    }

    private CapacitySearch() {}

    /** Returns the highest rate that passed, or 0. It may exceed the closed loop's {@code saturatedOpsPerSecond}. */
    static double findCapacity(double saturatedOpsPerSecond, Probe probe) throws InterruptedException {
        double passed = 0;
        double failed = Double.POSITIVE_INFINITY;
        double rate = saturatedOpsPerSecond / 2;
        for (int count = 0; count < MAX_RATE_COUNT && passed < failed * (1 - RESOLUTION_FRACTION); count++) {
            if (passesByMajority(rate, probe)) {
                passed = rate;
            } else {
                failed = rate;
            }
            rate = Double.isInfinite(failed) ? passed * GROWTH_FACTOR : (passed + failed) / 2;
        }
        return passed;
    }

    private static boolean passesByMajority(double rate, Probe probe) throws InterruptedException {
        int passCount = 0;
        int failureCount = 0;
        while (passCount < MAJORITY_STEP_COUNT && failureCount < MAJORITY_STEP_COUNT) {
            if (probe.meetsLimit(rate)) {
                passCount++;
            } else {
                failureCount++;
            }
        }
        return passCount == MAJORITY_STEP_COUNT;
    }
}
