package io.viewstamp.testkit.scenario;

import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.status.Groups;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every kind of node fault in turn. After each, all groups must become healthy with no operator command. */
final class NodeFaults implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFaults.class);
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(2);

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        // The faulty replicas must recover, and not be replaced.
        options.setReplacementTimeout(Duration.ofHours(1));
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        injectFault(run, "kill", LocalNode::kill, LocalNode::start);
        injectFault(run, "pause", LocalNode::pause, LocalNode::resume);
        injectFault(run, "wiped_disk", LocalNode::kill, node -> {
            ProcessFaultInjector.killAndWipeDisk(node, /* reboot= */ true);
            node.start();
        });
        restoreOldDisk(run, "old_disk", false);
        // Without the sync watermark, the node cannot tell that its disk is old.
        restoreOldDisk(run, "old_disk_and_reboot", true);
        run.expectNoFailedOperation("during faults of single nodes", startNanos, _ -> true);
        checkMinorityRefuses(run, true);
        checkMinorityRefuses(run, false);

        LOG.info("reboot of all nodes");
        long rebootNanos = System.nanoTime();
        run.cluster.rebootNodes(run.cluster.getNodes());
        run.observer.waitForGroups("to serve", run.observer.findRunningNode(), NamespaceStatus::getServing);
        run.report.addDecimal("reboot_all_time_to_serve_ms", ScenarioRun.getMillisSince(rebootNanos));
        run.observer.waitUntilHealthy();
        run.report.addDecimal("reboot_all_time_to_healthy_ms", ScenarioRun.getMillisSince(rebootNanos));
        // The recovered groups must also take the load.
        Thread.sleep(run.size.choose(Duration.ofSeconds(10), Duration.ofSeconds(2)));
    }

    private static LocalNode choosePrimary(ScenarioRun run) {
        return run.cluster.findPrimary(run.chooseElement(run.listNamespaces()));
    }

    private static void injectFault(
            ScenarioRun run, String fault, ScenarioRun.Task<LocalNode> inject, ScenarioRun.Task<LocalNode> remove)
            throws InterruptedException {
        injectFault(run, fault, choosePrimary(run), inject, remove);
    }

    private static void injectFault(
            ScenarioRun run,
            String fault,
            LocalNode node,
            ScenarioRun.Task<LocalNode> inject,
            ScenarioRun.Task<LocalNode> remove)
            throws InterruptedException {
        LOG.info("{} of {}", fault, node);
        inject.run(node);
        Thread.sleep(run.size.choose(Duration.ofSeconds(2), Duration.ofMillis(500)));
        run.observer.waitForGroups(
                "to serve without " + node, run.observer.findRunningNode(), NamespaceStatus::getServing);
        long removalNanos = System.nanoTime();
        remove.run(node);
        run.observer.waitUntilHealthy();
        run.report.addDecimal(fault + "_time_to_healthy_ms", ScenarioRun.getMillisSince(removalNanos));
    }

    /** The node acknowledges writes between the copy and its restoration, so the copy lacks them. */
    private static void restoreOldDisk(ScenarioRun run, String fault, boolean reboot) throws InterruptedException {
        LocalNode target = choosePrimary(run);
        Path copy = target.getDisk().saveCopy();
        run.observer.waitUntilHealthy();
        Thread.sleep(run.size.choose(Duration.ofSeconds(3), Duration.ofSeconds(1)));
        injectFault(run, fault, target, LocalNode::kill, node -> {
            ProcessFaultInjector.killAndRestoreDisk(node, copy, reboot);
            node.start();
        });
    }

    /** Pauses a majority of the busiest namespace; the rest includes its primary or consists of backups. */
    private static void checkMinorityRefuses(ScenarioRun run, boolean keepPrimary) throws InterruptedException {
        NamespaceStatus group = Groups.getGroup(
                run.observer.waitUntilHealthy(), run.listNamespaces().getFirst());
        List<String> members = run.shuffleCopy(Groups.listBackups(group));
        members.add(keepPrimary ? members.size() : 0, group.getPrimary());
        List<LocalNode> majority = members.subList(0, members.size() / 2 + 1).stream()
                .map(run.cluster::getNode)
                .toList();
        LOG.info("pause of {}, a majority of {}", majority, Groups.describe(group));
        majority.forEach(LocalNode::pause);
        run.expectRefusal("while " + majority + " were paused", group.getName(), REFUSAL_DURATION);
        majority.forEach(LocalNode::resume);
        run.observer.waitUntilHealthy();
    }
}
