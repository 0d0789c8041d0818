package io.viewstamp.testkit.bench;

/** Finds by bisection the highest rate that meets the latency limit. */
final class CapacitySearch {
    private static final int MAX_STEP_COUNT = 9;
    private static final double RESOLUTION_FRACTION = 0.04;
    /** An open loop can slightly exceed the closed loop's rate. */
    private static final double HEADROOM_FACTOR = 1.1;

    interface Probe {
        boolean meetsLimit(double opsPerSecond) throws InterruptedException;
    }

    private CapacitySearch() {}

    /** Each rate that passes is higher than all that passed before. Returns the last of them, or 0. */
    static double findCapacity(double saturatedOpsPerSecond, Probe probe) throws InterruptedException {
        double passed = 0;
        double failed = saturatedOpsPerSecond * HEADROOM_FACTOR;
        for (int step = 0; step < MAX_STEP_COUNT && failed - passed > RESOLUTION_FRACTION * failed; step++) {
            double rate = (passed + failed) / 2;
            if (probe.meetsLimit(rate)) {
                passed = rate;
            } else {
                failed = rate;
            }
        }
        return passed;
    }
}
