package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin.GroupPosition;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.load.GrantIntervals;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.load.LatencyLog;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.ShardMovement;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.router.RouterDelays;
import io.viewstamp.testkit.router.RouterPool;
import io.viewstamp.testkit.stages.StageAttribution;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a prepared {@link LoadRun} at a fixed rate or by a capacity search. */
final class Benchmark {
    private static final Logger LOG = LoggerFactory.getLogger(Benchmark.class);
    private static final double CAPACITY_P99_LIMIT_MILLIS = 10;
    private static final Duration STEP_WARM_UP = Duration.ofSeconds(1);

    private static final int NO_STEP = 0;

    private record Measurement(WindowStatistics window, CpuTimes.Usage cpuUsage) {}

    private final Workload workload;
    private final LoadRun run;
    private final Driver.@Nullable Cluster cluster;
    private final RouterPool routers;
    private final Report report;
    private final RunOutcome outcome;

    /** {@code cluster} is null if the servers run elsewhere. */
    Benchmark(
            Workload workload,
            LoadRun run,
            Driver.@Nullable Cluster cluster,
            RouterPool routers,
            Report report,
            RunOutcome outcome) {
        this.workload = workload;
        this.run = run;
        this.cluster = cluster;
        this.routers = routers;
        this.report = report;
        this.outcome = outcome;
    }

    /** {@code stageReporter} is null unless the slowest operations are to be attributed. */
    void measureFixedRate(RateOptions options, FaultOptions faultOptions, @Nullable StageReporter stageReporter)
            throws IOException, InterruptedException {
        Map<String, GroupPosition> before;
        if (options.startTime == null) {
            run.startLoadWithWarmUp(toDuration(workload.warmUpSeconds()));
            before = getGroupPositions();
        } else {
            // A status request to a loaded cluster could delay the start.
            before = getGroupPositions();
            warmUpUntil(options.startTime);
        }
        Map<String, Driver.Placement> placements =
                stageReporter == null || cluster == null ? Map.of() : FaultSequence.readPlacements(run, cluster);
        LOG.info("measuring for {} s", workload.durationSeconds());
        Instant now = Instant.now();
        Instant windowStart = Objects.requireNonNullElse(options.startTime, now);
        long startNanos = System.nanoTime() + Duration.between(now, windowStart).toNanos();
        long endNanos = startNanos + getDurationNanos();
        CpuTimes.Usage cpuUsage =
                offerRates(startNanos, options.rateFactors, Objects.requireNonNullElse(options.deployStep, NO_STEP));
        if (options.deployStep != null) {
            outcome.runStep(run::waitUntilDeployed);
        }
        GroupChanges groupChanges = GroupChanges.countBetween(before, getGroupPositions());
        List<FaultSequence.Episode> episodes = new ArrayList<>();
        outcome.runStep(() -> runFaults(faultOptions, episodes));
        if (!outcome.runStep(run::stopLoad)) {
            run.killGenerators();
        }
        RouterDelays routerDelays =
                routers.stopAndReadDelays(run.getHistoryDirectory(), startNanos).orElse(null);

        if (options.latencyLog != null) {
            LatencyLog.writeFile(
                    options.latencyLog,
                    run.openHistory(),
                    new LatencyLog.Period(startNanos, endNanos, windowStart, options.latencyInterval));
        }
        WindowStatistics window = run.measureWindow(startNanos, endNanos, _ -> true);
        reportMeasurement(new Measurement(window, cpuUsage), groupChanges);
        if (workload.shardCount() > 0) {
            report.addLatencies("handoff", window.getHandoffs())
                    .addField("lost_grant_count", window.getLostGrantCount())
                    .addSummary(
                            "handoff p99=%s lost=%s",
                            window.getHandoffs().getPercentileMillis(99), window.getLostGrantCount());
        }
        if (workload.shardCount() * workload.shardSetFraction() > 0) {
            long unownedCount = countUnownedShards(endNanos);
            report.addField("unowned_shard_count", unownedCount).addSummary("unowned=%s", unownedCount);
        }
        if (routerDelays != null) {
            LatencyDistribution delays = routerDelays.getDelaysBetween(startNanos, endNanos);
            report.addLatencies("router_delay", delays).addSummary("routers=%s", formatPercentiles(delays));
        }
        if (stageReporter != null) {
            report.addSummary(
                    "slowest%s",
                    stageReporter.reportStages(
                            new StageAttribution.Selection(startNanos, endNanos, placements, false), report));
        }
        if (options.rateFactors.size() > 1) {
            reportSteps(startNanos, options.rateFactors.size(), routerDelays);
        }
        reportFaults(episodes, window.getReadsAndWrites().getPercentileMillis(99), stageReporter, routerDelays);
    }

    /** The steps locate the effects of faults that an operator injects into a cluster on other machines. */
    private void reportSteps(long startNanos, int stepCount, @Nullable RouterDelays routerDelays) {
        ShardMovement movement =
                ShardMovement.measure(run.openHistory(), startNanos, startNanos + getDurationNanos(), startNanos);
        for (int step = 0; step < stepCount; step++) {
            long fromNanos = startNanos + getDurationNanos() * step / stepCount;
            long untilNanos = startNanos + getDurationNanos() * (step + 1) / stepCount;
            WindowStatistics window = run.measureWindow(fromNanos, untilNanos, _ -> true);
            Report figures = new Report()
                    .addWindow(window)
                    .addField("lost_grant_count", window.getLostGrantCount())
                    .addLatencies("unowned", movement.getUnownedTimesBetween(fromNanos, untilNanos));
            if (routerDelays != null) {
                figures.addLatencies("router_delay", routerDelays.getDelaysBetween(fromNanos, untilNanos));
            }
            report.addReport("step_" + (step + 1), figures);
        }
    }

    /** Adds each completed fault to {@code episodes}, so that those before a collapse are reported. */
    private void runFaults(FaultOptions options, List<FaultSequence.Episode> episodes) throws InterruptedException {
        for (Fault fault : options.listFaults()) {
            episodes.add(new FaultSequence(run, Objects.requireNonNull(cluster), options, this::readCpuTimes)
                    .runFault(fault));
        }
    }

    /** Counts the shards in sets that have no owner at {@code nanos}. */
    private long countUnownedShards(long nanos) {
        CompactHistory history = run.openHistory();
        return run.getNamespaces().parallelStream()
                .filter(namespace -> namespace.shardSetSize() > 0)
                .mapToLong(namespace -> namespace.shardSetSize()
                        - GrantIntervals.collectByElection(history, namespace.name(), nanos, _ -> {})
                                .entrySet()
                                .stream()
                                .filter(entry -> NamespacePlan.isShardElection(entry.getKey())
                                        && entry.getValue()
                                                        .firstEntry()
                                                        .getValue()
                                                        .invokeNanos()
                                                <= nanos)
                                .count())
                .sum();
    }

    private CpuTimes readCpuTimes() {
        return CpuTimes.read(
                cluster == null ? Duration.ZERO : cluster.getCpuTime(),
                run.getGeneratorCpuTime().plus(routers.getCpuTime()));
    }

    /** A repeated fault gets a number: "kill", "kill_2". */
    private void reportFaults(
            List<FaultSequence.Episode> episodes,
            double steadyP99Millis,
            @Nullable StageReporter stageReporter,
            @Nullable RouterDelays routerDelays) {
        for (FaultSequence.Episode episode : episodes) {
            String name = report.chooseUnusedName(episode.fault().name().toLowerCase(Locale.ROOT));
            new FaultReport(run, episode, steadyP99Millis).addTo(report, name, stageReporter, routerDelays);
        }
    }

    private void warmUpUntil(Instant startTime) throws InterruptedException {
        Duration warmUp = toDuration(workload.warmUpSeconds());
        Thread.sleep(Duration.between(Instant.now(), startTime.minus(warmUp)));
        Duration remaining = Duration.between(Instant.now(), startTime);
        if (remaining.isNegative()) {
            throw new IllegalStateException(
                    "the set-up ended " + remaining.negated() + " after --start-at=" + startTime);
        }
        run.startLoadWithWarmUp(remaining);
    }

    /** Reports the figures of the highest rate that passed or, if none did, of the lowest rate tried. */
    void searchCapacity(int serverCoreCount) throws InterruptedException {
        LOG.info("warming up for {} s", workload.warmUpSeconds());
        run.startSaturatingLoad();
        Thread.sleep(toDuration(workload.warmUpSeconds()));
        Map<String, GroupPosition> before = getGroupPositions();
        Measurement saturated = measureAndStop();
        logMeasurement("saturated", saturated);
        double saturatedRate = saturated.window().getAchievedOpsPerSecond();

        Map<Double, Measurement> passedByRate = new HashMap<>();
        List<Measurement> failed = new ArrayList<>(List.of(saturated));
        double capacity = CapacitySearch.findCapacity(saturatedRate, rate -> {
            run.startLoad(rate / workload.opsPerSecond());
            Thread.sleep(STEP_WARM_UP);
            Measurement step = measureAndStop();
            boolean meetsLimit = !(step.window().getReads().getPercentileMillis(99) > CAPACITY_P99_LIMIT_MILLIS
                    || step.window().getWrites().getPercentileMillis(99) > CAPACITY_P99_LIMIT_MILLIS);
            logMeasurement(meetsLimit ? "passed" : "failed", step);
            if (meetsLimit) {
                passedByRate.put(rate, step);
            } else {
                failed.add(step);
            }
            return meetsLimit;
        });
        Measurement best = passedByRate.get(capacity);
        report.addField(
                        "capacity_ops_per_s",
                        best == null ? 0 : Math.round(best.window().getAchievedOpsPerSecond()))
                .addField("saturated_ops_per_s", Math.round(saturatedRate));
        if (serverCoreCount > 0) {
            report.addField("server_core_count", serverCoreCount)
                    .addField("saturated_ops_per_s_per_core", Math.round(saturatedRate / serverCoreCount));
        }
        // The best step has passed, so its own steal time hides a host that made the others fail.
        double failedStealCores = failed.stream()
                .mapToDouble(step -> step.cpuUsage().stealCores())
                .max()
                .orElseThrow();
        report.addDecimal("failed_step_max_steal_cores", failedStealCores)
                .addSummary("capacity=%s saturated=%s max_steal=%s", capacity, saturatedRate, failedStealCores);
        reportMeasurement(
                best == null ? failed.getLast() : best, GroupChanges.countBetween(before, getGroupPositions()));
    }

    private Measurement measureAndStop() throws InterruptedException {
        long startNanos = System.nanoTime();
        CpuTimes.Usage cpuUsage = offerRates(startNanos, List.of(1.0), NO_STEP);
        run.stopLoad();
        return new Measurement(run.measureWindow(startNanos, startNanos + getDurationNanos(), _ -> true), cpuUsage);
    }

    /** Divides the measured time into one step for each of {@code rateFactors}. The load already runs at factor 1. */
    private CpuTimes.Usage offerRates(long startNanos, List<Double> rateFactors, int deployStep)
            throws InterruptedException {
        CpuTimes cpuStart = readCpuTimes();
        double currentFactor = 1;
        for (int step = 0; step < rateFactors.size(); step++) {
            if (rateFactors.get(step) != currentFactor) {
                currentFactor = rateFactors.get(step);
                run.changeRate(currentFactor);
            }
            if (step + 1 == deployStep) {
                run.startDeploy();
            }
            Thread.sleep(Duration.ofNanos(
                    startNanos + getDurationNanos() * (step + 1) / rateFactors.size() - System.nanoTime()));
        }
        return readCpuTimes().getUsageSince(cpuStart);
    }

    private long getDurationNanos() {
        return toDuration(workload.durationSeconds()).toNanos();
    }

    private void reportMeasurement(Measurement measurement, GroupChanges groupChanges) {
        WindowStatistics window = measurement.window();
        CpuTimes.Usage cpuUsage = measurement.cpuUsage();
        double sendDelayMillis = window.getSendDelays().getPercentileMillis(99);
        report.addWindow(window).addDecimal("send_delay_p99_ms", sendDelayMillis);
        cpuUsage.addTo(report);
        groupChanges.addTo(report);
        report.addSummary(
                        "steady ops=%s read=%s write=%s failed=%s views=%s",
                        window.getAchievedOpsPerSecond(),
                        formatPercentiles(window.getReads()),
                        formatPercentiles(window.getWrites()),
                        window.getFailedCount(),
                        groupChanges.viewChangeCount())
                .addSummary(
                        "cores servers=%s generators=%s steal=%s send_delay=%s",
                        cpuUsage.serverCores(), cpuUsage.generatorCores(), cpuUsage.stealCores(), sendDelayMillis);
    }

    private static String formatPercentiles(LatencyDistribution latencies) {
        return Stream.of(50.0, 99.0, 99.9)
                .map(percentile -> Report.formatShort(latencies.getPercentileMillis(percentile)))
                .collect(Collectors.joining("/"));
    }

    /** Leaves out the namespaces of other runs on the same cluster, so that the counts of all parts add up. */
    private Map<String, GroupPosition> getGroupPositions() throws InterruptedException {
        Map<String, GroupPosition> positions = new HashMap<>();
        outcome.runStep(() -> positions.putAll(run.getAdmin().getGroupPositions()));
        if (workload.partCount() > 1) {
            positions
                    .keySet()
                    .retainAll(run.getNamespaces().stream()
                            .map(NamespacePlan::name)
                            .collect(Collectors.toSet()));
        }
        return positions;
    }

    private static void logMeasurement(String label, Measurement measurement) {
        WindowStatistics window = measurement.window();
        LOG.info(
                "%s: %.0f ops/s, %d errors, p99 %.2f ms for reads and %.2f ms for writes, %.1f server, %.1f generator and %.1f stolen cores"
                        .formatted(
                                label,
                                window.getOfferedOpsPerSecond(),
                                window.getFailedCount(),
                                window.getReads().getPercentileMillis(99),
                                window.getWrites().getPercentileMillis(99),
                                measurement.cpuUsage().serverCores(),
                                measurement.cpuUsage().generatorCores(),
                                measurement.cpuUsage().stealCores()));
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofNanos(Math.round(seconds * 1e9));
    }
}
