package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.cluster.ServerProcess;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.ownership.WorkerFleet;
import io.viewstamp.testkit.ownership.WorkerFleet.Failure;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the phases of {@code bench ownership}. Each begins with a healthy cluster and the usual number of workers. */
final class PhaseSequence {
    private static final Logger LOG = LoggerFactory.getLogger(PhaseSequence.class);

    /**
     * One completed phase.
     *
     * @param eventEndNanos when the last worker had been started, stopped or failed
     * @param settled false if the phase ended at the settle timeout
     * @param workerCount the live workers at its end
     */
    record Episode(
            String name,
            long startNanos,
            long eventEndNanos,
            long endNanos,
            boolean settled,
            int workerCount,
            GroupChanges groupChanges,
            CpuTimes.Usage cpuUsage) {}

    private interface Action {
        void run() throws InterruptedException;
    }

    private final OwnershipOptions options;
    private final Driver.Cluster cluster;
    private final DriverAdmin admin;
    private final WorkerFleet fleet;
    private final Supplier<CpuTimes> cpuReader;
    private final List<Episode> episodes = new ArrayList<>();

    /** Completes when the current phase's node fault has been removed. */
    private CompletableFuture<Void> nodeReturn = CompletableFuture.completedFuture(null);

    PhaseSequence(
            OwnershipOptions options,
            Driver.Cluster cluster,
            DriverAdmin admin,
            WorkerFleet fleet,
            Supplier<CpuTimes> cpuReader) {
        this.options = options;
        this.cluster = cluster;
        this.admin = admin;
        this.fleet = fleet;
        this.cpuReader = cpuReader;
    }

    /** Returns the phases that have completed, also after {@link #runPhases} has thrown. */
    List<Episode> getEpisodes() {
        return List.copyOf(episodes);
    }

    void runPhases() throws InterruptedException {
        measure("start", options.getStartQuietTime(), () -> fleet.startWorkers(options.getWorkerCount()));
        for (Phase phase : options.listPhases()) {
            if (fleet.getLiveCount() != options.getWorkerCount()) {
                LOG.info("returning to {} workers", options.getWorkerCount());
                fleet.restoreWorkers(options.getWorkerCount());
                fleet.waitUntilSettled(options.getQuietTime(), options.settleTimeout);
            }
            ServerProcess primary = cluster.waitUntilHealthy()
                    .apply(OwnershipWorkload.NAMESPACE)
                    .primary();
            measure(phase.getName(), options.getQuietTime(), () -> runEvent(phase, primary));
        }
        fleet.resumeSilentWorkers();
        cluster.waitUntilHealthy();
    }

    private void measure(String name, Duration quietTime, Action event) throws InterruptedException {
        LOG.info("phase {}", name);
        Map<String, DriverAdmin.GroupPosition> positionsBefore = admin.getGroupPositions();
        CpuTimes cpuBefore = cpuReader.get();
        long startNanos = System.nanoTime();
        long eventEndNanos;
        try {
            event.run();
            eventEndNanos = System.nanoTime();
        } finally {
            nodeReturn.join();
        }
        boolean settled = fleet.waitUntilSettled(quietTime, options.settleTimeout);
        long endNanos = System.nanoTime();
        CpuTimes.Usage cpuUsage = cpuReader.get().getUsageSince(cpuBefore);
        episodes.add(new Episode(
                name,
                startNanos,
                eventEndNanos,
                endNanos,
                settled,
                fleet.getLiveCount(),
                GroupChanges.countBetween(positionsBefore, admin.getGroupPositions()),
                cpuUsage));
    }

    /** The node fails when that is likely to delay the shards most. */
    private void runEvent(Phase phase, ServerProcess primary) throws InterruptedException {
        int batchSize = options.getDeployBatchSize();
        switch (phase.event()) {
            case DEPLOY -> {
                fleet.incrementVersion();
                int stepCount = Math.ceilDiv(options.getWorkerCount(), batchSize);
                for (int step = 0; step < stepCount; step++) {
                    fleet.replaceOutdatedWorkers(
                            batchSize,
                            step == stepCount / 3 ? () -> failNode(phase, primary, Duration.ZERO) : () -> {});
                }
            }
            case SCALE_OUT -> {
                fleet.startWorkers(batchSize);
                failNode(phase, primary, Duration.ZERO);
            }
            case KILL, KILL_ALL, CRASH -> {
                failNode(phase, primary, Duration.ZERO);
                fleet.failWorkers(
                        options.getFailureCount(), Failure.valueOf(phase.event().name()));
            }
            case SILENT -> {
                fleet.failWorkers(options.getFailureCount(), Failure.SILENCE);
                failNode(phase, primary, options.ttl.dividedBy(2));
            }
        }
    }

    /** Returns at once, so that the workers' event goes on. */
    private void failNode(Phase phase, ServerProcess primary, Duration delay) {
        Fault fault = phase.nodeFault();
        if (fault != null) {
            nodeReturn = CompletableFuture.supplyAsync(
                            () -> fault.injectInto(primary),
                            CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS))
                    .thenAcceptAsync(
                            Runnable::run,
                            CompletableFuture.delayedExecutor(
                                    options.getOutage().toMillis(), TimeUnit.MILLISECONDS));
        }
    }
}
