package io.viewstamp.testkit.scenario;

import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.workload.Workload;

/**
 * Half of the load generators use the client of an earlier build, while each node of this build is killed in turn. No
 * operation may fail, and no session may be lost.
 */
final class EarlierClients implements Scenario {
    private final EarlierBuild earlierBuild;

    EarlierClients(EarlierBuild earlierBuild) {
        this.earlierBuild = earlierBuild;
    }

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        return workload.withField("shard_set_fraction", 0.5).withField("omit_instance_ids", true);
    }

    @Override
    public boolean usesShardSets() {
        return true;
    }

    @Override
    public void arrangeGroups(ScenarioRun run) {
        run.load.setEarlierClientJars(earlierBuild.clientJars());
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (LocalNode node : run.cluster.getNodes()) {
            node.restart();
            run.observer.waitUntilHealthy();
        }
        run.expectNoFailedOperation("during the restarts", startNanos, _ -> true);
        run.expectNoLostSession(startNanos);
    }
}
