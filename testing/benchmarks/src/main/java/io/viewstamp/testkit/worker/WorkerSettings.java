package io.viewstamp.testkit.worker;

import java.util.List;

/**
 * The argument of a worker process.
 *
 * @param version grows with each deploy
 * @param prepares the worker prepares shards, and reports its zone and version
 */
public record WorkerSettings(
        OwnershipWorkload workload,
        List<String> endpoints,
        String historyDirectory,
        String name,
        String zone,
        int version,
        boolean prepares) {}
