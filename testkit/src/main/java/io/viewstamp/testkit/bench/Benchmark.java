package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin.GroupPosition;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a prepared {@link LoadRun} at a fixed rate or by a capacity search. */
final class Benchmark {
    private static final Logger LOG = LoggerFactory.getLogger(Benchmark.class);
    private static final double CAPACITY_P99_LIMIT_MILLIS = 10;
    private static final Duration STEP_WARM_UP = Duration.ofSeconds(1);

    private record Measurement(WindowStatistics window, double serverCores, double generatorCores) {}

    private final Workload workload;
    private final LoadRun run;
    private final Driver.@Nullable Cluster cluster;
    private final Report report;

    /** {@code cluster} is null if the servers run elsewhere. */
    Benchmark(Workload workload, LoadRun run, Driver.@Nullable Cluster cluster, Report report) {
        this.workload = workload;
        this.run = run;
        this.cluster = cluster;
        this.report = report;
    }

    /** {@code startTime} is null to begin the warm-up at once. */
    void measureFixedRate(@Nullable Instant startTime, List<Double> rateFactors, @Nullable Path latencyLog)
            throws IOException, InterruptedException {
        Map<String, GroupPosition> before;
        if (startTime == null) {
            run.startLoadWithWarmUp(toDuration(workload.warmUpSeconds()));
            before = getGroupPositions();
        } else {
            // A status request to a loaded cluster could delay the start.
            before = getGroupPositions();
            warmUpUntil(startTime);
        }
        LOG.info("measuring for {} s", workload.durationSeconds());
        Instant now = Instant.now();
        Instant windowStart = Objects.requireNonNullElse(startTime, now);
        long startNanos = System.nanoTime() + Duration.between(now, windowStart).toNanos();
        Measurement measurement = measureAndStop(startNanos, rateFactors);
        if (latencyLog != null) {
            long endNanos = startNanos + toDuration(workload.durationSeconds()).toNanos();
            run.writeLatencyLog(latencyLog, startNanos, endNanos, windowStart);
        }
        reportMeasurement(measurement);
        if (workload.shardCount() > 0) {
            report.addLatencies("handoff", measurement.window().getHandoffs())
                    .addField("lost_grant_count", measurement.window().getLostGrantCount());
        }
        reportGroupChanges(before);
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
        reportMeasurement(best == null ? failed.getLast() : best);
        reportGroupChanges(before);
    }

    private Measurement measureAndStop() throws InterruptedException {
        return measureAndStop(System.nanoTime(), List.of(1.0));
    }

    /** Divides the measured time into one step for each of {@code rateFactors}. The load already runs at factor 1. */
    private Measurement measureAndStop(long startNanos, List<Double> rateFactors) throws InterruptedException {
        Duration serverStart = getServerCpuTime();
        Duration generatorStart = run.getGeneratorCpuTime();
        long cpuStartNanos = System.nanoTime();
        long durationNanos = toDuration(workload.durationSeconds()).toNanos();
        double currentFactor = 1;
        for (int step = 0; step < rateFactors.size(); step++) {
            if (rateFactors.get(step) != currentFactor) {
                currentFactor = rateFactors.get(step);
                run.changeRate(currentFactor);
            }
            Thread.sleep(
                    Duration.ofNanos(startNanos + durationNanos * (step + 1) / rateFactors.size() - System.nanoTime()));
        }
        long endNanos = startNanos + durationNanos;
        double elapsedNanos = (double) (System.nanoTime() - cpuStartNanos);
        double serverCores = getServerCpuTime().minus(serverStart).toNanos() / elapsedNanos;
        double generatorCores = run.getGeneratorCpuTime().minus(generatorStart).toNanos() / elapsedNanos;
        run.stopLoad();
        return new Measurement(
                run.measureWindow(startNanos, endNanos, _ -> true),
                cluster == null ? Double.NaN : serverCores,
                generatorCores);
    }

    private Duration getServerCpuTime() {
        return cluster == null ? Duration.ZERO : cluster.getCpuTime();
    }

    private void reportMeasurement(Measurement measurement) {
        report.addWindow(measurement.window())
                .addDecimal("server_cpu_cores", measurement.serverCores())
                .addDecimal("generator_cpu_cores", measurement.generatorCores());
    }

    /** Leaves out the namespaces of other runs on the same cluster, so that the counts of all parts add up. */
    private Map<String, GroupPosition> getGroupPositions() {
        Map<String, GroupPosition> positions = new HashMap<>(run.getAdmin().getGroupPositions());
        if (workload.partCount() > 1) {
            positions
                    .keySet()
                    .retainAll(run.getNamespaces().stream()
                            .map(NamespacePlan::name)
                            .collect(Collectors.toSet()));
        }
        return positions;
    }

    /** A view change may skip view numbers, so their increase is an upper bound that is exact at 0. */
    private void reportGroupChanges(Map<String, GroupPosition> before) {
        Map<String, GroupPosition> after = getGroupPositions();
        long viewChangeCount = 0;
        long reconfigurationCount = 0;
        for (Map.Entry<String, GroupPosition> entry : after.entrySet()) {
            GroupPosition end = entry.getValue();
            GroupPosition start = Objects.requireNonNullElse(before.get(entry.getKey()), end);
            reconfigurationCount += end.epoch() - start.epoch();
            viewChangeCount += end.epoch() == start.epoch() ? end.view() - start.view() : end.view();
        }
        report.addField("view_change_count", viewChangeCount).addField("reconfiguration_count", reconfigurationCount);
    }

    private static void logMeasurement(String label, Measurement measurement) {
        WindowStatistics window = measurement.window();
        LOG.info(
                "%s: %.0f ops/s, %d errors, p99 %.2f ms for reads and %.2f ms for writes, %.1f server and %.1f generator cores"
                        .formatted(
                                label,
                                window.getOfferedOpsPerSecond(),
                                window.getFailedCount(),
                                window.getReads().getPercentileMillis(99),
                                window.getWrites().getPercentileMillis(99),
                                measurement.serverCores(),
                                measurement.generatorCores()));
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofNanos(Math.round(seconds * 1e9));
    }
}
