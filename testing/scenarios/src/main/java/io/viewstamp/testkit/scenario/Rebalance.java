package io.viewstamp.testkit.scenario;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.scenario.run.ClusterObserver;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.status.Groups;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Doubles the cluster, drains some nodes and restarts the others one by one, without a failed operation. */
final class Rebalance implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(Rebalance.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** The greatest difference between a node's count of replicas, or of primaries, and the mean. */
    private static final double MAX_DEVIATION = 2;

    private final List<String> activeNodes = new ArrayList<>();
    private List<String> lastPlacement = List.of();
    private long lastMoveNanos;

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        return workload.withField("node_count", size.choose(30, 5))
                .withField("warm_up_seconds", size.choose(30.0, workload.warmUpSeconds()));
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        long firstEpochSum = sumEpochs(run.observer.waitUntilHealthy());
        LOG.info("adding nodes");
        run.cluster.addNodes(run.size.choose(30, 3));
        activeNodes.addAll(run.listNodes());
        waitUntilBalanced(run, "growth", startNanos, Duration.ZERO);
        drainNodes(run);
        restartNodes(run);
        run.report.addField("reconfiguration_count", sumEpochs(run.observer.waitUntilHealthy()) - firstEpochSum);
        run.expectNoFailedOperation("during growth, drain and rolling restart", startNanos, _ -> true);
        run.expectNoLostSession(startNanos);
    }

    private void drainNodes(ScenarioRun run) throws InterruptedException {
        List<String> drained = chooseDrainedNodes(run);
        LOG.info("draining {}", drained);
        long startNanos = System.nanoTime();
        ScenarioRun.runConcurrently(drained, run.cluster.getAdmin()::drainNode);
        run.report.addDecimal("drain_ms", ScenarioRun.getMillisSince(startNanos));
        for (NamespaceStatus group : Groups.listGroups(run.observer.waitUntilHealthy())) {
            run.checks.check(
                    Groups.countMembersIn(group, drained) == 0, "a drained node is in " + Groups.describe(group));
        }
        activeNodes.removeAll(drained);
        ScenarioRun.runConcurrently(drained, node -> run.cluster.getNode(node).terminate());
        ScenarioRun.runConcurrently(drained, node -> run.cluster.getAdmin().removeNode(node, false));
        waitUntilBalanced(run, "drain", startNanos, run.size.choose(Duration.ofSeconds(15), Duration.ZERO));
    }

    /** Takes each node from a largest zone, because groups spread over zones before they balance nodes. */
    private static List<String> chooseDrainedNodes(ScenarioRun run) {
        List<LocalNode> remaining = run.shuffleCopy(run.cluster.getNodes());
        List<String> drained = new ArrayList<>();
        while (drained.size() < run.size.choose(10, 2)) {
            Map<String, Long> zoneSizes =
                    remaining.stream().collect(Collectors.groupingBy(LocalNode::getZone, Collectors.counting()));
            LocalNode node = Collections.max(
                    remaining, Comparator.comparingLong(candidate -> zoneSizes.getOrDefault(candidate.getZone(), 0L)));
            remaining.remove(node);
            drained.add(node.getName());
        }
        return drained;
    }

    private void restartNodes(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (String name : run.shuffleCopy(activeNodes)) {
            LOG.info("restarting {}", name);
            LocalNode node = run.cluster.getNode(name);
            node.terminate();
            node.start();
            run.observer.waitForGroups(
                    "of " + name + " to be healthy",
                    run.observer.findRunningNode(),
                    group -> !Groups.listMembers(group).contains(name) || Groups.isHealthy(group));
        }
        run.report.addDecimal("rolling_restart_ms", ScenarioRun.getMillisSince(startNanos));
        // Longer than the balancer's delay after a node has arrived.
        waitUntilBalanced(run, "restart", startNanos, run.size.choose(Duration.ofSeconds(15), Duration.ofSeconds(12)));
    }

    /** Waits until the cluster is balanced and no epoch or view has changed for {@code stableDuration}. */
    private void waitUntilBalanced(ScenarioRun run, String step, long startNanos, Duration stableDuration)
            throws InterruptedException {
        lastPlacement = List.of();
        ClusterStatus status = run.observer.waitForStatus(
                "balance after the " + step,
                run.observer.findRunningNode(),
                ClusterObserver.SURVEY,
                POLL_INTERVAL,
                current -> findImbalance(current, stableDuration));
        IntSummaryStatistics replicas = countPerNode(status, Rebalance::isMember);
        IntSummaryStatistics primaries = countPerNode(status, Rebalance::isPrimary);
        LOG.info("balanced after the {}", step);
        run.report
                .addDecimal(step + "_time_to_balance_ms", (lastMoveNanos - startNanos) / 1e6)
                .addField(step + "_replicas_per_node", List.of(replicas.getMin(), replicas.getMax()))
                .addField(step + "_primaries_per_node", List.of(primaries.getMin(), primaries.getMax()));
    }

    private List<String> findImbalance(ClusterStatus status, Duration stableDuration) {
        List<String> placement = Groups.listGroups(status).stream()
                .map(group -> group.getEpoch() + "/" + group.getView())
                .toList();
        if (!placement.equals(lastPlacement)) {
            lastPlacement = placement;
            lastMoveNanos = System.nanoTime();
        }
        List<String> problems = new ArrayList<>();
        IntSummaryStatistics replicas = countPerNode(status, Rebalance::isMember);
        IntSummaryStatistics primaries = countPerNode(status, Rebalance::isPrimary);
        if (!isNearMean(replicas) || !isNearMean(primaries)) {
            problems.add("replicas per node: " + replicas + "; primaries per node: " + primaries);
        }
        if (System.nanoTime() - lastMoveNanos < stableDuration.toNanos()) {
            problems.add("a group changed its epoch or view in the last " + stableDuration.toSeconds() + " s");
        }
        Groups.listGroups(status).stream()
                .filter(group -> !Groups.isHealthy(group))
                .forEach(group -> problems.add(Groups.describe(group)));
        return problems;
    }

    private IntSummaryStatistics countPerNode(ClusterStatus status, BiPredicate<NamespaceStatus, String> counted) {
        List<NamespaceStatus> groups = Groups.listGroups(status);
        return activeNodes.stream()
                .mapToInt(node -> (int) groups.stream()
                        .filter(group -> counted.test(group, node))
                        .count())
                .summaryStatistics();
    }

    private static boolean isNearMean(IntSummaryStatistics counts) {
        return counts.getMin() > 0
                && counts.getMax() - counts.getAverage() <= MAX_DEVIATION
                && counts.getAverage() - counts.getMin() <= MAX_DEVIATION;
    }

    private static boolean isMember(NamespaceStatus group, String node) {
        return !Groups.getMemberStatus(group, node).isEmpty();
    }

    private static boolean isPrimary(NamespaceStatus group, String node) {
        return group.getPrimary().equals(node);
    }

    private static long sumEpochs(ClusterStatus status) {
        return Groups.listGroups(status).stream()
                .mapToLong(NamespaceStatus::getEpoch)
                .sum();
    }
}
