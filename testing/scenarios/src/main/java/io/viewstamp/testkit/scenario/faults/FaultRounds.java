package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.load.GeneratorProcess;
import io.viewstamp.testkit.proxy.LinkFault;
import io.viewstamp.testkit.scenario.run.Agreement;
import io.viewstamp.testkit.scenario.run.ClusterObserver;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.status.Groups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rounds of overlapping faults. After each round the cluster must become healthy without any command.
 *
 * <p>The next round starts when every member of every group is normal and every node knows the latest epochs, so the
 * losses of state in different rounds do not add up.
 */
final class FaultRounds {
    private static final Logger LOG = LoggerFactory.getLogger(FaultRounds.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String PROBE_KEY = "probe";

    private final ScenarioRun run;
    private final DispatcherPool workers;
    private final StateLossPlanner stateLosses;
    private final ProcessFaults processFaults;
    private final NetworkFaults networkFaults;
    private final AdminFaults adminFaults;
    private final Map<String, Integer> faultCounts = new ConcurrentSkipListMap<>();
    private int roundCount;
    private double maxRecoveryMillis;

    FaultRounds(ScenarioRun run, DispatcherPool workers, StateLossPlanner stateLosses) {
        this.run = run;
        this.stateLosses = stateLosses;
        this.workers = workers;
        List<String> groups = new ArrayList<>(run.listNamespaces());
        groups.addAll(List.of(
                Dispatcher.PERMANENT_NAMESPACE,
                run.cluster.getStatus().getCatalog().getName()));
        processFaults = new ProcessFaults(run.cluster.getNodes());
        networkFaults = new NetworkFaults(run.cluster.getProxy(), run.listNodes(), workers.listWorkers());
        adminFaults = new AdminFaults(
                run.cluster.getAdmin(),
                run.listNodes(),
                groups,
                Dispatcher.TRANSIENT_NAMESPACE,
                stateLosses.getMinReplicaCount());
        for (FaultKind kind : FaultKind.values()) {
            faultCounts.put(kind.getReportName(), 0);
        }
    }

    void runRound(List<Fault> faults) throws InterruptedException {
        List<LocalNode> stateLossTargets = stateLosses.chooseTargets(run);
        LOG.info("round {}: {} faults; {} may lose state", ++roundCount, faults.size(), stateLossTargets);
        ScenarioRun.runConcurrently(faults, fault -> {
            Thread.sleep(fault.delay());
            injectFault(fault, stateLossTargets);
            faultCounts.merge(fault.kind().getReportName(), 1, Integer::sum);
        });
        long liftedNanos = System.nanoTime();
        waitUntilRecovered();
        double recoveryMillis = ScenarioRun.getMillisSince(liftedNanos);
        maxRecoveryMillis = Math.max(maxRecoveryMillis, recoveryMillis);
        LOG.info("round {}: healthy {} ms after the last fault", roundCount, Math.round(recoveryMillis));
        probeNamespaces();
        waitForAssignments();
    }

    /** Waits until a further load of every shard has been assigned. */
    void waitForAssignments() throws InterruptedException {
        Map<String, Integer> before = workers.countAssignedLoads();
        ClusterObserver.waitUntilNoProblems("the workers to assign loads", POLL_INTERVAL, () -> {
            // Repeated, because a deletion that timed out may still take effect.
            adminFaults.createTransientNamespace();
            return workers.countAssignedLoads().entrySet().stream()
                    .filter(shard -> shard.getValue().equals(before.get(shard.getKey())))
                    .map(shard -> "shard " + shard.getKey() + " has no active owner")
                    .toList();
        });
    }

    void reportFigures() {
        run.report
                .addField("round_count", roundCount)
                .addField(
                        "fault_count",
                        faultCounts.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum())
                .addField("fault_counts", new TreeMap<>(faultCounts))
                .addField("acknowledged_request_counts", adminFaults.getCompletedCounts())
                .addField(
                        "affected_disk_operation_count",
                        run.cluster.getNodes().stream()
                                .mapToLong(node -> node.getDisk().getAffectedOperationCount())
                                .sum())
                .addDecimal("max_recovery_ms", maxRecoveryMillis);
    }

    /** Returns once the fault has been lifted. */
    private void injectFault(Fault fault, List<LocalNode> stateLossTargets) throws InterruptedException {
        switch (fault.kind()) {
            case KILL, GRACEFUL_RESTART, REBOOT -> processFaults.restartNode(fault);
            case MULTIPLE_REBOOT -> processFaults.rebootMultipleNodes(fault);
            case PAUSE -> processFaults.pauseNode(fault);
            case WIPED_DISK, OLD_DISK, CORRUPT_FILE -> processFaults.destroyState(fault, stateLossTargets);
            case FULL_DISK -> processFaults.degradeDisk(fault, DiskFault.FULL);
            case STALLED_DISK -> processFaults.degradeDisk(fault, DiskFault.STALLED);
            case SYNC_ERROR -> processFaults.degradeDisk(fault, DiskFault.SYNC_ERROR);
            case ISOLATION -> networkFaults.isolateNode(fault, LinkFault.DROP);
            case PARTITION -> networkFaults.partitionNetwork(fault);
            case ONE_WAY_PARTITION -> networkFaults.partitionOneWay(fault);
            case BRIDGE_PARTITION -> networkFaults.partitionWithBridge(fault);
            case RING_PARTITION -> networkFaults.partitionIntoRing(fault);
            case PARTIAL_PARTITION -> networkFaults.dropRandomLinks(fault);
            case FLAPPING_PARTITION -> networkFaults.flapPartition(fault);
            case CONNECTION_RESET -> networkFaults.isolateNode(fault, LinkFault.RESET);
            case SLOW_LINK -> networkFaults.slowDownNode(fault);
            case WORKER_PAUSE -> workers.pauseWorker(fault);
            case WORKER_ISOLATION -> networkFaults.isolateWorker(fault);
            case GENERATOR_PAUSE -> pauseGenerator(fault);
            case MOVE -> adminFaults.moveGroup(fault);
            case RESIZE -> adminFaults.resizeGroup(fault);
            case PRIMARY_TRANSFER -> adminFaults.transferPrimary(fault);
            case NAMESPACE_DELETION -> adminFaults.recreateNamespace(fault);
        }
    }

    private void pauseGenerator(Fault fault) throws InterruptedException {
        List<GeneratorProcess> generators = run.load.getGenerators();
        int index = fault.random().nextInt(generators.size());
        fault.logInjection("generator-" + index);
        generators.get(index).pause();
        Thread.sleep(fault.duration());
        generators.get(index).resume();
    }

    /** Sends status requests only. */
    private void waitUntilRecovered() throws InterruptedException {
        ClusterObserver.waitUntilNoProblems("the cluster to recover by itself", POLL_INTERVAL, () -> {
            List<String> exits = run.cluster.getUnexpectedExits();
            if (!exits.isEmpty()) {
                throw new IllegalStateException(exits.size() + " node processes exited by themselves");
            }
            ClusterStatus survey =
                    run.observer.getAdmin(run.observer.findRunningNode()).getStatus();
            List<String> problems = new ArrayList<>(Agreement.findStaleReplicas(survey));
            Map<String, NamespaceStatus> groups = Groups.indexByName(survey);
            groups.values().stream()
                    .filter(group -> !Groups.isHealthy(group))
                    .forEach(group -> problems.add(Groups.describe(group)));
            listPermanentNamespaces().stream()
                    .filter(name -> !groups.containsKey(name))
                    .forEach(name -> problems.add(survey.getReportingNode() + " does not know " + name));
            return problems.isEmpty() ? findOutdatedNodes(survey) : problems;
        });
    }

    private List<String> findOutdatedNodes(ClusterStatus survey) {
        List<ClusterStatus> states = new ArrayList<>(List.of(survey));
        run.listNodes().forEach(node -> states.add(run.observer.getAdmin(node).getStatus(ClusterObserver.LOCAL_STATE)));
        Agreement agreement = new Agreement(states, _ -> false);
        List<String> problems = new ArrayList<>();
        for (ClusterStatus state : states) {
            problems.addAll(agreement.findDescriptorDifferences(state));
            problems.addAll(Agreement.findAbsentNodes(state, run.listNodes()));
        }
        return problems;
    }

    /** Confirms the status with writes and a read. The key is deleted, because the history does not contain it. */
    private void probeNamespaces() {
        ScenarioRun.runConcurrently(listPermanentNamespaces(), name -> {
            Namespace namespace = run.cluster.getClient().getNamespace(name);
            String expected = "round-" + roundCount;
            namespace.put(PROBE_KEY, expected);
            Optional<String> actual = namespace.get(PROBE_KEY).map(Entry::valueString);
            run.checks.check(
                    actual.equals(Optional.of(expected)),
                    name + " has " + PROBE_KEY + "=" + actual + ", expected " + expected);
            namespace.delete(PROBE_KEY);
        });
    }

    private List<String> listPermanentNamespaces() {
        List<String> names = new ArrayList<>(run.listNamespaces());
        names.add(Dispatcher.PERMANENT_NAMESPACE);
        return names;
    }
}
