package io.viewstamp.testkit.scenario;

import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;

/** The scale of a scenario. */
public enum ScenarioSize {
    /** The {@code forlane} workload. Time limits are enforced. */
    FULL,
    /** Fits 2 cores. Time limits are reported, but only safety and completion are enforced. */
    SMALL;

    public <T> T choose(T fullValue, T smallValue) {
        return this == FULL ? fullValue : smallValue;
    }

    Workload createWorkload() {
        if (this == FULL) {
            return Workloads.loadWorkload("forlane");
        }
        // The long TTL and timeout keep a slow machine from causing failures.
        return Workloads.loadWorkload("forlane-small")
                .withField("name", "forlane-minimal")
                .withField("five_member_namespace_count", 3)
                .withField("data_bytes", 1_000_000)
                .withField("namespace_count", 12)
                .withField("shard_count", 24)
                .withField("worker_count", 20)
                .withField("session_count", 80)
                .withField("session_ttl_millis", 30_000)
                .withField("timeout_millis", 30_000)
                .withField("ops_per_second", 400)
                .withField("warm_up_seconds", 2);
    }
}
