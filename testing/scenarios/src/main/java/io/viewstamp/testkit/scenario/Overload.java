package io.viewstamp.testkit.scenario;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.driver.DriverAdmin.GroupPosition;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the peak goodput of nodes that have one core each, and then offers over three times as much: first to all
 * namespaces, then to one. Goodput is the rate of operations that succeed within their timeout.
 */
final class Overload implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(Overload.class);
    private static final double OVERLOAD_FACTOR = 3;
    /** Keeps the load at the overload factor if the goodput under it exceeds the measured peak a little. */
    private static final double LOAD_MARGIN_FACTOR = 1.15;

    private static final double PEAK_PROBE_FACTOR = 1.5;
    private static final int MAX_PEAK_PROBE_COUNT = 7;
    private static final double MIN_GOODPUT_FRACTION = 0.8;
    /** The load beside the hot namespace and after the overload, as a fraction of the peak. */
    private static final double NORMAL_LOAD_FRACTION = 0.25;

    private static final double MIN_SUCCESS_FRACTION = 0.99;
    /** Above this, the generators and not the cluster have shed the load. */
    private static final double MAX_UNSENT_FRACTION = 0.05;

    private static final int HEAP_MEGABYTES = 512;
    private static final int MAX_RESIDENT_MEGABYTES = HEAP_MEGABYTES + 384;
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    private double workloadOpsPerSecond;
    private long maxResidentBytes;

    private record Window(long startNanos, long endNanos) {
        WindowStatistics measure(ScenarioRun run, Predicate<String> namespaces) {
            return run.load.measureWindow(startNanos, endNanos, namespaces);
        }
    }

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        Workload full = Workloads.loadWorkload("overload");
        Workload chosen = size.choose(
                full,
                full.withField("server_core_count", 0)
                        .withField("data_bytes", 1_000_000)
                        .withField("ops_per_second", 1000)
                        .withField("warm_up_seconds", 1)
                        .withField("session_ttl_millis", 30_000));
        workloadOpsPerSecond = chosen.opsPerSecond();
        return chosen;
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        options.setHeapMegabytes(HEAP_MEGABYTES);
    }

    @Override
    public void arrangeGroups(ScenarioRun run) {
        // A transfer by the balancer is a view change too.
        run.cluster.getAdmin().setBalancerPaused(true);
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        Map<String, GroupPosition> positions = run.load.getAdmin().getGroupPositions();
        double peakRate = measurePeakRate(run);
        overloadAllNamespaces(run, peakRate);
        overloadOneNamespace(run, peakRate);

        LOG.info("normal load");
        run.load.changeRate(NORMAL_LOAD_FRACTION * peakRate / workloadOpsPerSecond);
        Window recovered = holdLoad(run, Duration.ofSeconds(3), Duration.ofSeconds(2));
        run.evaluateAfterLoad(() -> checkSuccess(run, "after_overload", recovered.measure(run, _ -> true)));

        long changedCount = run.load.getAdmin().getGroupPositions().entrySet().stream()
                .filter(entry -> !entry.getValue().equals(positions.get(entry.getKey())))
                .count();
        long residentMegabytes = maxResidentBytes >> 20;
        run.report.addField("changed_group_count", changedCount).addField("max_resident_mb", residentMegabytes);
        run.checks.checkTiming(changedCount == 0, changedCount + " groups changed their view or epoch");
        run.checks.check(
                residentMegabytes <= MAX_RESIDENT_MEGABYTES,
                "max_resident_mb=" + residentMegabytes + " exceeds the limit of " + MAX_RESIDENT_MEGABYTES);
        run.expectNoLostSession(startNanos);
    }

    private double measurePeakRate(ScenarioRun run) throws InterruptedException {
        LOG.info("saturating load");
        run.load.stopLoad();
        run.load.startSaturatingLoad();
        // The JIT compiler shares the node's single core, and takes a part of it for about half a minute.
        double peakRate = measureRateAndStop(run, run.size.choose(Duration.ofSeconds(25), Duration.ZERO));
        // Goodput keeps rising after the first failures, as batches grow and the less busy nodes saturate too. So the
        // probes cover the whole range up to the overload.
        double offeredRate = peakRate;
        for (int step = run.size.choose(MAX_PEAK_PROBE_COUNT, 1);
                step > 0 && offeredRate < OVERLOAD_FACTOR * peakRate;
                step--) {
            offeredRate = Math.min(PEAK_PROBE_FACTOR * offeredRate, getOverloadRate(peakRate));
            run.load.startLoad(offeredRate / workloadOpsPerSecond);
            double achievedRate = measureRateAndStop(run, run.size.choose(Duration.ofSeconds(3), Duration.ZERO));
            LOG.info("{} of {} operations/s succeeded", Math.round(achievedRate), Math.round(offeredRate));
            peakRate = Math.max(peakRate, achievedRate);
        }
        run.report.addField("peak_goodput_ops_per_s", Math.round(peakRate));
        if (peakRate == 0) {
            throw new IllegalStateException("no operation succeeded under the saturating load");
        }
        return peakRate;
    }

    private static double getOverloadRate(double peakRate) {
        return LOAD_MARGIN_FACTOR * OVERLOAD_FACTOR * peakRate;
    }

    private double measureRateAndStop(ScenarioRun run, Duration warmUp) throws InterruptedException {
        Window window = holdLoad(run, warmUp, run.size.choose(Duration.ofSeconds(4), Duration.ofSeconds(1)));
        run.load.stopLoad();
        WindowStatistics statistics = window.measure(run, _ -> true);
        LOG.info("writes were {}% of the successes", Math.round(100 * getWriteShare(statistics)));
        return statistics.getAchievedOpsPerSecond();
    }

    /** A write costs several reads, so goodputs are comparable only at similar shares. */
    private static double getWriteShare(WindowStatistics window) {
        double successCount = window.getReadsAndWrites().getCount() - window.getFailedCount();
        return (window.getWrites().getCount() - window.getWrites().getFailedCount()) / successCount;
    }

    private void overloadAllNamespaces(ScenarioRun run, double peakRate) throws InterruptedException {
        LOG.info("overload of all namespaces");
        run.load.startLoad(getOverloadRate(peakRate) / workloadOpsPerSecond);
        Window window = holdOverload(run);
        run.evaluateAfterLoad(() -> checkGoodput(run, window.measure(run, _ -> true), peakRate));
    }

    private void overloadOneNamespace(ScenarioRun run, double peakRate) throws InterruptedException {
        String hot = run.listNamespaces().getFirst();
        LOG.info("overload of {}", hot);
        run.load.changeRate(NORMAL_LOAD_FRACTION * peakRate / workloadOpsPerSecond);
        run.load.changeNamespaceRate(
                hot,
                getOverloadRate(peakRate) / run.load.getNamespaces().getFirst().opsPerSecond());
        Window window = holdOverload(run);
        run.evaluateAfterLoad(() -> {
            WindowStatistics hotWindow = window.measure(run, hot::equals);
            reportOverload(run, "hot", hotWindow);
            run.checks.checkTiming(
                    hotWindow.getOfferedOpsPerSecond() >= OVERLOAD_FACTOR * peakRate,
                    hot + " was offered less than " + OVERLOAD_FACTOR + " times the peak");
            run.checks.checkTiming(hotWindow.getAchievedOpsPerSecond() > 0, hot + " served no operation");
            checkSuccess(run, "beside_hot", window.measure(run, namespace -> !namespace.equals(hot)));
        });
    }

    /** The measured part follows the first timeouts, and lasts longer than two session TTLs. */
    private Window holdOverload(ScenarioRun run) throws InterruptedException {
        return holdLoad(run, Duration.ofSeconds(3), run.size.choose(Duration.ofSeconds(12), Duration.ofSeconds(1)));
    }

    private Window holdLoad(ScenarioRun run, Duration warmUp, Duration duration) throws InterruptedException {
        sampleMemory(run, warmUp);
        long startNanos = System.nanoTime();
        sampleMemory(run, duration);
        return new Window(startNanos, System.nanoTime());
    }

    private void sampleMemory(ScenarioRun run, Duration duration) throws InterruptedException {
        for (long remaining = duration.dividedBy(SAMPLE_INTERVAL); remaining > 0; remaining--) {
            Thread.sleep(SAMPLE_INTERVAL);
            for (LocalNode node : run.cluster.getNodes()) {
                maxResidentBytes = Math.max(maxResidentBytes, node.getResidentBytes());
            }
        }
    }

    private static void checkGoodput(ScenarioRun run, WindowStatistics window, double peakRate) {
        reportOverload(run, "overload", window);
        double fraction = window.getAchievedOpsPerSecond() / peakRate;
        double loadFactor = window.getOfferedOpsPerSecond() / Math.max(peakRate, window.getAchievedOpsPerSecond());
        run.report.addDecimal("overload_goodput_fraction", fraction).addDecimal("overload_load_factor", loadFactor);
        run.checks.checkTiming(
                loadFactor >= OVERLOAD_FACTOR,
                "overload_load_factor=%.2f is below %.0f".formatted(loadFactor, OVERLOAD_FACTOR));
        run.checks.checkTiming(
                fraction >= MIN_GOODPUT_FRACTION,
                "overload_goodput_fraction=%.2f is below %.2f".formatted(fraction, MIN_GOODPUT_FRACTION));
    }

    private static void reportOverload(ScenarioRun run, String prefix, WindowStatistics window) {
        double unsentFraction =
                (double) window.getUnsentCount() / window.getReadsAndWrites().getCount();
        run.report
                .addField(prefix + "_offered_ops_per_s", Math.round(window.getOfferedOpsPerSecond()))
                .addDecimal(prefix + "_write_share", getWriteShare(window))
                .addField(prefix + "_goodput_ops_per_s", Math.round(window.getAchievedOpsPerSecond()))
                .addField(prefix + "_errors", window.getErrorCounts());
        run.checks.checkTiming(
                unsentFraction <= MAX_UNSENT_FRACTION,
                "the generators did not send a fraction of %.2f in the phase %s".formatted(unsentFraction, prefix));
    }

    private static void checkSuccess(ScenarioRun run, String prefix, WindowStatistics window) {
        double fraction = window.getAchievedOpsPerSecond() / window.getOfferedOpsPerSecond();
        run.report
                .addField(prefix + "_offered_ops_per_s", Math.round(window.getOfferedOpsPerSecond()))
                .addDecimal(prefix + "_success_percent", 100 * fraction)
                .addField(prefix + "_errors", window.getErrorCounts())
                .addDecimal(prefix + "_p99_ms", window.getReadsAndWrites().getPercentileMillis(99));
        run.checks.checkTiming(
                fraction >= MIN_SUCCESS_FRACTION,
                "%s_success_percent=%.2f is below %.0f".formatted(prefix, 100 * fraction, 100 * MIN_SUCCESS_FRACTION));
    }
}
