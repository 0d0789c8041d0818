package io.viewstamp.testkit.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewstamp.client.Admin;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.bench.Report;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.status.Groups;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kills a node that is the primary of many groups and, after it has rejoined, pauses another such node. */
final class MassViewChange implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(MassViewChange.class);
    private static final Duration SERVING_LIMIT = Duration.ofSeconds(2);
    private static final Duration FAILOVER_WINDOW = Duration.ofSeconds(5);

    private static final long TIMELINE_STEP_MILLIS = 50;
    private static final long TIMELINE_START_MILLIS = -200;
    private static final long TIMELINE_END_MILLIS = 1500;

    private record Target(LocalNode node, List<String> namespaces) {}

    private final List<Target> targets = new ArrayList<>();

    @Override
    public void arrangeGroups(ScenarioRun run) throws InterruptedException {
        run.cluster.getAdmin().setBalancerPaused(true);
        List<String> unassigned = run.shuffleCopy(run.listNamespaces());
        for (LocalNode node : run.shuffleCopy(run.cluster.getNodes()).subList(0, 2)) {
            ClusterStatus status = run.observer.waitUntilHealthy();
            // Groups that already include the node come first, so that it hosts no more replicas than necessary.
            List<String> namespaces = unassigned.stream()
                    .sorted(Comparator.comparing(name ->
                            !Groups.listMembers(Groups.getGroup(status, name)).contains(node.getName())))
                    .limit(run.size.choose(25, 5))
                    .toList();
            unassigned.removeAll(namespaces);
            targets.add(new Target(node, namespaces));
            ScenarioRun.runConcurrently(namespaces, name -> addMember(run, Groups.getGroup(status, name), node));
        }
        for (Target target : targets) {
            assignPrimaries(run, target);
        }
    }

    /** Replaces a backup, preferably one in the same zone. */
    private static void addMember(ScenarioRun run, NamespaceStatus group, LocalNode node) {
        List<String> members = new ArrayList<>(Groups.listMembers(group));
        if (members.contains(node.getName())) {
            return;
        }
        members.remove(Groups.listBackups(group).stream()
                .min(Comparator.comparing(
                        backup -> !run.cluster.getNode(backup).getZone().equals(node.getZone())))
                .orElseThrow());
        members.add(node.getName());
        run.cluster.getAdmin().moveNamespace(group.getName(), members);
    }

    /** Makes the target the primary of exactly its namespaces, and returns a status that shows this. */
    private static ClusterStatus assignPrimaries(ScenarioRun run, Target target) throws InterruptedException {
        Admin admin = run.cluster.getAdmin();
        String node = target.node().getName();
        for (int attempt = 0; attempt < 10; attempt++) {
            ClusterStatus status = run.observer.waitUntilHealthy();
            List<NamespaceStatus> misplaced = Groups.listGroups(status).stream()
                    .filter(group -> group.getPrimary().equals(node)
                            != target.namespaces().contains(group.getName()))
                    .toList();
            if (misplaced.isEmpty()) {
                return status;
            }
            ScenarioRun.runConcurrently(
                    misplaced,
                    group -> admin.transferPrimary(
                            group.getName(),
                            group.getPrimary().equals(node)
                                    ? Groups.listBackups(group).getFirst()
                                    : node));
            Thread.sleep(Duration.ofSeconds(run.size.choose(3, 0)));
        }
        throw new IllegalStateException(node + " does not remain the primary of exactly " + target.namespaces());
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        // Has no effect on the node. The first signal links a native call, which would delay the kill.
        targets.getFirst().node().resume();
        long startNanos = System.nanoTime();
        run.report.addField(
                "affected_group_count", targets.getFirst().namespaces().size());
        failPrimary(run, "kill", targets.getFirst(), LocalNode::kill, LocalNode::start);
        failPrimary(run, "pause", targets.getLast(), LocalNode::pause, LocalNode::resume);
        run.expectNoFailedOperation("during the failovers", startNanos, _ -> true);
        run.expectNoLostSession(startNanos);
    }

    private static void failPrimary(
            ScenarioRun run, String fault, Target target, Consumer<LocalNode> inject, Consumer<LocalNode> remove)
            throws InterruptedException {
        ClusterStatus before = assignPrimaries(run, target);
        LOG.info("{} {}, the primary of {}", fault, target.node(), target.namespaces());
        // Relates the timeline to the nodes' logs.
        run.report.addField(fault + "_time", Instant.now().toString());
        long faultNanos = System.nanoTime();
        inject.accept(target.node());
        long stoppedNanos = System.nanoTime();
        // At full size the fault outlasts the sessions' TTL, so a session that does not fail over expires.
        Thread.sleep(run.size.choose(Duration.ofSeconds(12), Duration.ofSeconds(3)));
        run.observer.waitForGroups(
                "to serve without " + target.node(), run.observer.findRunningNode(), NamespaceStatus::getServing);
        long rejoinNanos = System.nanoTime();
        LOG.info("{} rejoins", target.node());
        remove.accept(target.node());
        run.observer.waitUntilHealthy();
        run.report.addDecimal(fault + "_rejoin_ms", ScenarioRun.getMillisSince(rejoinNanos));
        // A node that has just rejoined must not disrupt its groups either.
        Thread.sleep(run.size.choose(Duration.ofSeconds(5), Duration.ofSeconds(1)));
        checkViews(run, fault, target, before, run.observer.waitUntilHealthy());
        run.evaluateAfterLoad(() -> {
            LatencyDistribution latencies = run.load
                    .measureWindow(faultNanos, faultNanos + FAILOVER_WINDOW.toNanos(), target.namespaces()::contains)
                    .getReadsAndWrites();
            run.report
                    .addLatencies(fault + "_failover", latencies)
                    .addReport(fault + "_timeline_p99_ms", measureTimeline(run, target, faultNanos));
            run.reportLimitedTime(
                    fault + "_time_to_serve_ms",
                    run.measureMillisToServe(target.namespaces(), faultNanos, stoppedNanos, rejoinNanos),
                    SERVING_LIMIT);
        });
    }

    /** Returns the p99 of the operations scheduled in each step, by the step's offset from the fault. */
    private static Report measureTimeline(ScenarioRun run, Target target, long faultNanos) {
        Report timeline = new Report();
        for (long millis = TIMELINE_START_MILLIS; millis < TIMELINE_END_MILLIS; millis += TIMELINE_STEP_MILLIS) {
            long startNanos = faultNanos + MILLISECONDS.toNanos(millis);
            long endNanos = startNanos + MILLISECONDS.toNanos(TIMELINE_STEP_MILLIS);
            LatencyDistribution latencies = run.load
                    .measureWindow(startNanos, endNanos, target.namespaces()::contains)
                    .getReadsAndWrites();
            timeline.addDecimal(String.valueOf(millis), latencies.getPercentileMillis(99));
        }
        return timeline;
    }

    /** A view change may skip view numbers, so their increase is an upper bound on the view changes. */
    private static void checkViews(
            ScenarioRun run, String fault, Target target, ClusterStatus before, ClusterStatus after) {
        Map<String, NamespaceStatus> groupsAfter = Groups.indexByName(after);
        LongSummaryStatistics viewChanges = new LongSummaryStatistics();
        List<String> disturbed = new ArrayList<>();
        for (NamespaceStatus first : Groups.listGroups(before)) {
            NamespaceStatus last = groupsAfter.getOrDefault(first.getName(), NamespaceStatus.getDefaultInstance());
            boolean sameEpoch = last.getEpoch() == first.getEpoch();
            if (sameEpoch && target.namespaces().contains(first.getName())) {
                viewChanges.accept(last.getView() - first.getView());
            } else if (!sameEpoch || last.getView() != first.getView()) {
                disturbed.add(first.getName() + " on " + first.getPrimary());
            }
        }
        run.report
                .addDecimal(fault + "_view_changes_per_group", viewChanges.getAverage())
                .addField(fault + "_max_view_changes", Math.max(0, viewChanges.getMax()))
                .addField(fault + "_other_view_change_count", disturbed.size());
        run.checks.check(viewChanges.getMin() > 0, "a group kept its view through the " + fault + " of its primary");
        run.checks.checkTiming(
                disturbed.isEmpty(),
                "the " + fault + " changed the view or epoch of " + disturbed.size() + " other groups, first "
                        + disturbed.subList(0, Math.min(disturbed.size(), 10)));
    }
}
