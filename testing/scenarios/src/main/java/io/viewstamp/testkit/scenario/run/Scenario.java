package io.viewstamp.testkit.scenario.run;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.workload.Workload;

/** One run's faults and checks. The methods are called once each, in the order of their declaration. */
public interface Scenario {
    /** Returns the workload, whose {@code nodeCount} is the initial size of the cluster. */
    default Workload adjustWorkload(Workload workload, ScenarioSize size) {
        return workload;
    }

    default void configureCluster(ClusterOptions options, ScenarioSize size) {}

    /**
     * In a proxied cluster, true sends the load through the proxy too. Otherwise clients reach both sides of every
     * partition, which exposes a second primary best and saves the proxy's CPU time.
     */
    default boolean isLoadProxied() {
        return false;
    }

    /** With false, and through the etcd API, all the workload's shards are elections. */
    default boolean usesShardSets() {
        return false;
    }

    /** Runs while the namespaces are still empty, so moving them is cheap. */
    default void arrangeGroups(ScenarioRun run) throws InterruptedException {}

    /**
     * Runs under load, and must leave every group able to serve. A runtime exception, such as the timeout of a wait,
     * counts as a violation.
     */
    void injectFaults(ScenarioRun run) throws InterruptedException;
}
