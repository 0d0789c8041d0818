package io.viewstamp.testkit.scenario;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.scenario.run.Agreement;
import io.viewstamp.testkit.scenario.run.ClusterObserver;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.status.Groups;
import io.viewstamp.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits the cluster until both sides have replaced the other side's members. Meanwhile both sides create and delete
 * the same names, and nodes restart with old or empty disks. After the heal all nodes must agree.
 */
final class SplitHeal implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(SplitHeal.class);
    private static final Duration AGREEMENT_LIMIT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        return workload.withField("node_count", size.choose(60, 8));
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        options.setProxied(true).setReplacementTimeout(size.choose(Duration.ofSeconds(15), Duration.ofSeconds(5)));
    }

    /** Balancing would add epochs that the split did not cause, and learners that look like stale replicas. */
    @Override
    public void arrangeGroups(ScenarioRun run) {
        run.cluster.getAdmin().setBalancerPaused(true);
    }

    private static int getMinGroupCount(ScenarioSize size) {
        return size.choose(30, 4);
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        SplitPlan sides = SplitPlan.drawPlan(
                run, run.observer.waitUntilHealthy(), run.size.choose(15, 3), getMinGroupCount(run.size));
        ContestedNames names = new ContestedNames(run, sides);
        names.createInitialGroups();
        SplitPlan plan = new SplitPlan(sides.largeSide(), sides.smallSide(), run.observer.waitUntilHealthy());
        Map<String, Path> oldDisks = copyDisks(run, plan);

        LOG.info("splitting {} from the other nodes", plan.smallSide());
        long splitNanos = System.nanoTime();
        run.cluster.getProxy().partition(plan.largeSide(), plan.smallSide());
        names.contestNames();
        waitUntilRepaired(run, plan);
        run.report.addDecimal("repair_ms", ScenarioRun.getMillisSince(splitNanos));
        restartWithLostState(run, plan, oldDisks, names);
        waitUntilRepaired(run, plan);

        Agreement agreement = new Agreement(collectLocalStates(run), names::isDeleted);
        checkReconfigurations(run, plan, agreement.listLatestGroups());
        run.report.addDecimal("split_ms", ScenarioRun.getMillisSince(splitNanos));
        healAndMeasureAgreement(run, agreement);
        names.checkOutcome(waitForOneGroupPerName(run));
    }

    /** Returns a copy of the disk of one node per side; at the small size, of one node on one side. */
    private static Map<String, Path> copyDisks(ScenarioRun run, SplitPlan plan) throws InterruptedException {
        List<String> nodes = new ArrayList<>();
        for (List<String> side : run.shuffleCopy(plan.listSides()).subList(0, run.size.choose(2, 1))) {
            addToleratedNode(run, plan, side, nodes, List.of());
        }
        Map<String, Path> copies = new LinkedHashMap<>();
        for (String name : nodes) {
            LocalNode node = run.cluster.getNode(name);
            copies.put(name, node.getDisk().saveCopy());
            run.observer.waitUntilHealthy();
        }
        return copies;
    }

    /** Adds a node of {@code candidates} to {@code nodes}, if there is one that may lose its state together with them. */
    private static void addToleratedNode(
            ScenarioRun run,
            SplitPlan plan,
            List<String> candidates,
            List<String> nodes,
            List<NamespaceStatus> current) {
        run.shuffleCopy(candidates).stream()
                .filter(node -> !nodes.contains(node)
                        && plan.isTolerated(
                                Stream.concat(nodes.stream(), Stream.of(node)).toList(), current))
                .findFirst()
                .ifPresent(nodes::add);
    }

    private static void restartWithLostState(
            ScenarioRun run, SplitPlan plan, Map<String, Path> oldDisks, ContestedNames names)
            throws InterruptedException {
        List<NamespaceStatus> current = new Agreement(collectLocalStates(run), names::isDeleted).listLatestGroups();
        List<String> nodes = new ArrayList<>(oldDisks.keySet());
        for (List<String> candidates : run.size.choose(plan.listSides(), List.of(run.listNodes()))) {
            addToleratedNode(run, plan, candidates, nodes, current);
        }
        LOG.info("restarting {}; {} get old disks, the others empty ones", nodes, oldDisks.keySet());
        ScenarioRun.runConcurrently(nodes, name -> restartWithDisk(run.cluster.getNode(name), oldDisks.get(name)));
        // The restarted nodes run for a while with only their own side's descriptors.
        Duration runningTime = run.size.choose(Duration.ofSeconds(5), Duration.ofSeconds(2));
        Thread.sleep(runningTime);
        if (nodes.size() == oldDisks.size()) {
            // In a small cluster every other node may share a group with this one, which then has both faults.
            restartWithDisk(run.cluster.getNode(nodes.getFirst()), null);
            Thread.sleep(runningTime);
        }
        int emptyDiskCount = Math.max(1, nodes.size() - oldDisks.size());
        int expectedCount = run.size.choose(2, 1);
        run.report.addField("old_disk_count", oldDisks.size()).addField("empty_disk_count", emptyDiskCount);
        run.checks.check(
                oldDisks.size() == expectedCount && emptyDiskCount == expectedCount,
                "old_disk_count=%d and empty_disk_count=%d must both be %d"
                        .formatted(oldDisks.size(), emptyDiskCount, expectedCount));
    }

    /** {@code oldDisk} is null for an empty disk. */
    private static void restartWithDisk(LocalNode node, @Nullable Path oldDisk) {
        if (oldDisk == null) {
            ProcessFaultInjector.killAndWipeDisk(node, /* reboot= */ true);
        } else {
            ProcessFaultInjector.killAndRestoreDisk(node, oldDisk, /* reboot= */ true);
        }
        node.start();
    }

    /** Waits until each namespace under load serves on the side of its majority, and has left the other side. */
    private static void waitUntilRepaired(ScenarioRun run, SplitPlan plan) throws InterruptedException {
        Map<String, NamespaceStatus> before = Groups.indexByName(plan.before());
        for (List<String> side : plan.listSides()) {
            ClusterObserver.waitUntilNoProblems("the repair of the side " + side, Duration.ofMillis(500), () -> {
                // A node that has lost its disk may not have found its side yet.
                ClusterStatus status = side.stream()
                        .map(node -> run.observer.getAdmin(node).getStatus())
                        .filter(candidate -> candidate.getNamespacesCount() > 0)
                        .findFirst()
                        .orElseThrow();
                return Groups.listGroups(status).stream()
                        .filter(group -> !isRepaired(plan, side, before.get(group.getName()), group))
                        .map(Groups::describe)
                        .toList();
            });
        }
    }

    private static boolean isRepaired(
            SplitPlan plan, List<String> side, @Nullable NamespaceStatus before, NamespaceStatus group) {
        if (before == null || before.getGroupId() != group.getGroupId() || !Groups.hasMajorityIn(before, side)) {
            return true;
        }
        return side.size() < group.getMembersCount()
                || (group.getServing() && Groups.countMembersIn(group, plan.getOppositeSide(side)) == 0);
    }

    private static List<ClusterStatus> collectLocalStates(ScenarioRun run) {
        Map<String, ClusterStatus> states = new ConcurrentHashMap<>();
        ScenarioRun.runConcurrently(
                run.listNodes(),
                node -> states.put(
                        node,
                        run.observer.waitForStatus(
                                "the status of " + node,
                                node,
                                ClusterObserver.LOCAL_STATE,
                                POLL_INTERVAL,
                                _ -> List.of())));
        return List.copyOf(states.values());
    }

    private static void checkReconfigurations(ScenarioRun run, SplitPlan plan, List<NamespaceStatus> current) {
        Map<String, NamespaceStatus> before = Groups.indexByName(plan.before());
        int onceCount = 0;
        int twiceCount = 0;
        int smallSideCount = 0;
        for (NamespaceStatus group : current) {
            NamespaceStatus first = before.get(group.getName());
            if (first != null && first.getGroupId() == group.getGroupId() && group.getEpoch() > first.getEpoch()) {
                onceCount++;
                twiceCount += group.getEpoch() > first.getEpoch() + 1 ? 1 : 0;
                smallSideCount += Groups.hasMajorityIn(group, plan.smallSide()) ? 1 : 0;
            }
        }
        run.report
                .addField("reconfigured_group_count", onceCount)
                .addField("twice_reconfigured_group_count", twiceCount)
                .addField("small_side_reconfigured_group_count", smallSideCount);
        run.checks.check(
                onceCount >= getMinGroupCount(run.size)
                        && twiceCount > 0
                        && smallSideCount > 0
                        && smallSideCount < onceCount,
                "the split reconfigured %d groups, %d of them twice and %d on the small side"
                        .formatted(onceCount, twiceCount, smallSideCount));
    }

    /** Each time is that of the slowest node, taken when its answer arrived, so it is an upper bound. */
    private static void healAndMeasureAgreement(ScenarioRun run, Agreement agreement) {
        List<String> nodes = run.listNodes();
        Map<String, Double> agreedMillis = new ConcurrentHashMap<>();
        Map<String, Double> noStaleReplicaMillis = new ConcurrentHashMap<>();
        Map<String, Double> allAliveMillis = new ConcurrentHashMap<>();
        Map<String, String> pollsByNode = new ConcurrentHashMap<>();
        LOG.info("healing");
        long healNanos = System.nanoTime();
        run.cluster.getProxy().heal();
        ScenarioRun.runConcurrently(
                nodes,
                node -> run.observer.waitForStatus(
                        node + " to agree", node, ClusterObserver.LOCAL_STATE, POLL_INTERVAL, state -> {
                            double millis = ScenarioRun.getMillisSince(healNanos);
                            List<String> problems = new ArrayList<>(agreement.findDescriptorDifferences(state));
                            recordIfEmpty(problems, agreedMillis, node, millis);
                            // A node recognizes its stale replicas only once it has the descriptors.
                            problems.addAll(Agreement.findStaleReplicas(state));
                            recordIfEmpty(problems, noStaleReplicaMillis, node, millis);
                            List<String> absent = Agreement.findAbsentNodes(state, nodes);
                            recordIfEmpty(absent, allAliveMillis, node, millis);
                            problems.addAll(absent);
                            pollsByNode.merge(node, " " + Math.round(millis) + ":" + problems.size(), String::concat);
                            return problems;
                        }));
        String slowestNode = Collections.max(
                nodes,
                Comparator.comparingDouble(node -> Math.max(
                        allAliveMillis.getOrDefault(node, 0.0), noStaleReplicaMillis.getOrDefault(node, 0.0))));
        LOG.info(
                "polls of the slowest node {}, as elapsed_ms:problem_count:{}",
                slowestNode,
                pollsByNode.get(slowestNode));

        run.reportLimitedTime("agreement_ms", Collections.max(agreedMillis.values()), AGREEMENT_LIMIT);
        run.reportLimitedTime("no_stale_replica_ms", Collections.max(noStaleReplicaMillis.values()), AGREEMENT_LIMIT);
        run.reportLimitedTime("all_alive_ms", Collections.max(allAliveMillis.values()), AGREEMENT_LIMIT);
    }

    private static void recordIfEmpty(
            List<String> problems, Map<String, Double> millisByNode, String node, double millis) {
        if (problems.isEmpty()) {
            millisByNode.putIfAbsent(node, millis);
        }
    }

    /** Waits until all groups are healthy, all nodes have the same descriptors, and no other replica runs. */
    private static ClusterStatus waitForOneGroupPerName(ScenarioRun run) throws InterruptedException {
        run.observer.waitUntilHealthy();
        return run.observer.waitForStatus(
                "one group per name",
                run.observer.findRunningNode(),
                ClusterObserver.SURVEY,
                Duration.ofMillis(500),
                survey -> {
                    List<ClusterStatus> states = collectLocalStates(run);
                    Agreement agreement = new Agreement(states, _ -> false);
                    List<String> problems = new ArrayList<>(Agreement.findStaleReplicas(survey));
                    problems.addAll(Agreement.findSurplusReplicas(survey));
                    states.forEach(state -> problems.addAll(agreement.findDescriptorDifferences(state)));
                    return problems;
                });
    }
}
