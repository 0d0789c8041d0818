package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.cluster.ServerProcess;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.load.LoadRun;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects one {@link Fault} at a time into a cluster under load, and removes it again. */
final class FaultSequence {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSequence.class);

    /** When an episode, its fault and the removal of that began, and when all groups were healthy again. */
    record Times(long startNanos, long faultNanos, long returnNanos, long healthyNanos) {}

    /**
     * One completed fault.
     *
     * @param target the primary of the busiest namespace, as in {@code placements}, before the fault
     */
    record Episode(
            Fault fault,
            ServerProcess target,
            Map<String, Driver.Placement> placements,
            Times times,
            long endNanos,
            long expiredSessionCount,
            GroupChanges groupChanges,
            CpuTimes.Usage cpuUsage) {}

    private final LoadRun run;
    private final Driver.Cluster cluster;
    private final FaultOptions options;
    private final Supplier<CpuTimes> cpuReader;

    FaultSequence(LoadRun run, Driver.Cluster cluster, FaultOptions options, Supplier<CpuTimes> cpuReader) {
        this.run = run;
        this.cluster = cluster;
        this.options = options;
        this.cpuReader = cpuReader;
    }

    /** Waits until the cluster is healthy, and returns the placements of the used namespaces from the busiest namespace down. */
    static Map<String, Driver.Placement> readPlacements(LoadRun run, Driver.Cluster cluster) {
        Function<String, Driver.Placement> locator = cluster.waitUntilHealthy();
        Map<String, Driver.Placement> placements = new LinkedHashMap<>();
        run.getNamespaces().stream()
                .filter(namespace -> !namespace.users().isEmpty())
                .forEach(namespace -> placements.put(namespace.name(), locator.apply(namespace.name())));
        return placements;
    }

    Episode runFault(Fault fault) throws InterruptedException {
        run.refreshCounts();
        long expiredBefore = run.getExpiredSessionCount();
        Map<String, DriverAdmin.GroupPosition> positionsBefore = run.getAdmin().getGroupPositions();
        CpuTimes cpuBefore = cpuReader.get();
        Map<String, Driver.Placement> placements = readPlacements(run, cluster);
        ServerProcess target = placements.values().iterator().next().primary();
        LOG.info("{}; {} leads the busiest namespace", fault.getOptionName(), target.getName());
        Times times = switch (fault) {
            case KILL, PAUSE, PARTITION, SICK_NODE, LOSSY_LINK, ONE_WAY_LINK -> failTemporarily(fault, target);
            case ROLLING_RESTART -> restartOneByOne();
            case RESTART_ALL -> restartAll();
            case OVERLOAD -> overloadCluster();
            case DEPLOY -> deployWorkers(target);
        };
        Thread.sleep(options.recovery);
        run.refreshCounts();
        return new Episode(
                fault,
                target,
                placements,
                times,
                System.nanoTime(),
                run.getExpiredSessionCount() - expiredBefore,
                GroupChanges.countBetween(positionsBefore, run.getAdmin().getGroupPositions()),
                cpuReader.get().getUsageSince(cpuBefore));
    }

    private Times failTemporarily(Fault fault, ServerProcess target) throws InterruptedException {
        long faultNanos = System.nanoTime();
        Runnable remove = fault.injectInto(target);
        Thread.sleep(options.outage);
        LOG.info("the node returns");
        long returnNanos = System.nanoTime();
        remove.run();
        return waitUntilHealthy(faultNanos, returnNanos);
    }

    private Times overloadCluster() throws InterruptedException {
        long faultNanos = System.nanoTime();
        run.changeRate(options.overloadFactor);
        Thread.sleep(options.outage);
        long returnNanos = System.nanoTime();
        run.changeRate(1);
        return waitUntilHealthy(faultNanos, returnNanos);
    }

    private Times deployWorkers(ServerProcess target) throws InterruptedException {
        long startNanos = System.nanoTime();
        run.startDeploy();
        Thread.sleep(Math.round(1000 * run.getWorkload().deploySeconds() / 3));
        Times kill = failTemporarily(Fault.KILL, target);
        run.waitUntilDeployed();
        return new Times(startNanos, kill.faultNanos(), kill.returnNanos(), kill.healthyNanos());
    }

    private Times restartOneByOne() {
        long startNanos = System.nanoTime();
        for (ServerProcess server : cluster.getServers()) {
            cluster.waitUntilHealthy();
            server.terminate();
            server.launch();
        }
        return waitUntilHealthy(startNanos, startNanos);
    }

    /** As in a power loss, except that the page cache survives and the kernel resets the clients' connections. */
    private Times restartAll() {
        long faultNanos = System.nanoTime();
        cluster.getServers().forEach(ServerProcess::pause);
        ProcessFaultInjector.killForReboot(cluster.getServers());
        long launchNanos = System.nanoTime();
        cluster.getServers().forEach(ServerProcess::launch);
        return waitUntilHealthy(faultNanos, launchNanos);
    }

    private Times waitUntilHealthy(long faultNanos, long returnNanos) {
        cluster.waitUntilHealthy();
        LOG.info("all groups are healthy");
        return new Times(faultNanos, faultNanos, returnNanos, System.nanoTime());
    }
}
