package io.viewstamp.testkit.scenario.run;

import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;

/** The scale of a scenario. */
public enum ScenarioSize {
    /** The {@code forlane} workload. Time limits are enforced. */
    FULL,
    /**
     * The {@code forlane-minimal} workload, which fits 2 cores. Only safety and completion are enforced, and its long
     * TTL and timeout keep a slow machine from causing failures.
     */
    SMALL;

    public <T> T choose(T fullValue, T smallValue) {
        return this == FULL ? fullValue : smallValue;
    }

    public Workload createWorkload() {
        return Workloads.loadWorkload(choose("forlane", "forlane-minimal"));
    }
}
