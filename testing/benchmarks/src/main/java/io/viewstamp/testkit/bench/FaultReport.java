package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.load.LatencyTimeline;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.ShardMovement;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.router.RouterDelays;
import io.viewstamp.testkit.stages.StageAttribution;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes the figures of one {@link FaultSequence.Episode}, after the load has stopped. */
final class FaultReport {
    private static final double MIN_STEADY_LIMIT_MILLIS = 20;
    private static final double RECOVERED_LIMIT_MILLIS = 25;
    private static final double GOODPUT_LIMIT_MILLIS = 1000;

    private final LoadRun run;
    private final FaultSequence.Episode episode;
    private final FaultSequence.Times times;
    private final double steadyLimitMillis;
    private final Report figures = new Report();
    private final StringBuilder summary = new StringBuilder();

    FaultReport(LoadRun run, FaultSequence.Episode episode, double steadyP99Millis) {
        this.run = run;
        this.episode = episode;
        times = episode.times();
        steadyLimitMillis = Math.max(MIN_STEADY_LIMIT_MILLIS, 2 * steadyP99Millis);
    }

    /** {@code routerDelays} is null if the run has no routers. */
    void addTo(Report report, String name, @Nullable StageReporter stageReporter, @Nullable RouterDelays routerDelays) {
        switch (episode.fault()) {
            case KILL, PAUSE, PARTITION -> addFailover(stageReporter);
            case SICK_NODE, LOSSY_LINK, ONE_WAY_LINK -> {
                addFailover(stageReporter);
                addFigure(
                        "time_to_recover_s",
                        "recover_s",
                        LatencyTimeline.measure(run.openHistory(), times.faultNanos(), times.returnNanos(), _ -> true)
                                .getSecondsUntilStepsWithin(Math.max(RECOVERED_LIMIT_MILLIS, steadyLimitMillis)));
            }
            case OVERLOAD -> {
                WindowStatistics overload = run.measureWindow(times.faultNanos(), times.returnNanos(), _ -> true);
                addCount("offered_ops_per_s", "offered", Math.round(overload.getOfferedOpsPerSecond()));
                addCount("achieved_ops_per_s", "ops", Math.round(overload.getAchievedOpsPerSecond()));
                addFigure("overload_p99_ms", "p99", overload.getReadsAndWrites().getPercentileMillis(99));
            }
            case DEPLOY -> {
                addShardMovement(stageReporter);
                addFailover(stageReporter);
            }
            case ROLLING_RESTART, RESTART_ALL -> {}
        }
        addReturn();
        addCount("expired_session_count", "expired", episode.expiredSessionCount());
        WindowStatistics whole = run.measureWindow(times.startNanos(), episode.endNanos(), _ -> true);
        addCount("lost_grant_count", "lost", whole.getLostGrantCount());
        if (routerDelays != null) {
            addFigure(
                    "router_delay_p99_ms",
                    "routers",
                    routerDelays
                            .getDelaysBetween(times.startNanos(), episode.endNanos())
                            .getPercentileMillis(99));
        }
        addCount("failed_count", "failed", whole.getFailedCount());
        addCount("view_change_count", "views", episode.groupChanges().viewChangeCount());
        episode.groupChanges().addTo(figures);
        addFigure("steal_cores", "steal", episode.cpuUsage().stealCores());
        figures.addDecimal("generator_cpu_cores", episode.cpuUsage().generatorCores())
                .addField("errors", whole.getErrorCounts());
        report.addReport(name, figures).addSummary("%s%s", name, summary);
    }

    private void addShardMovement(@Nullable StageReporter stageReporter) {
        ShardMovement movement =
                ShardMovement.measure(run.openHistory(), times.startNanos(), episode.endNanos(), times.faultNanos());
        addCount(
                "shard_count",
                "shards",
                run.getNamespaces().stream()
                        .mapToInt(NamespacePlan::shardSetSize)
                        .sum());
        addCount("grant_count", "grants", movement.getGrantCount());
        addCount("moved_shard_count", "moved", movement.getMovedShardCount());
        addFigure("unowned_p99_ms", "unowned", movement.getUnownedTimes().getPercentileMillis(99));
        figures.addLatencies("unowned", movement.getUnownedTimes());
        if (stageReporter != null) {
            summary.append(stageReporter.reportHandoffStages(
                    new StageAttribution.Selection(times.startNanos(), episode.endNanos(), episode.placements(), false),
                    movement.listSlowestHandoffs(),
                    figures));
        }
        addFigure(
                "unowned_before_failure_p99_ms",
                "before",
                movement.getUnownedTimesBetween(times.startNanos(), times.faultNanos())
                        .getPercentileMillis(99));
        addFigure(
                "unowned_in_return_p99_ms",
                "in_return",
                movement.getUnownedTimesBetween(times.returnNanos(), times.healthyNanos())
                        .getPercentileMillis(99));
        addFigure(
                "unowned_after_return_p99_ms",
                "after",
                movement.getUnownedTimesBetween(times.healthyNanos(), episode.endNanos())
                        .getPercentileMillis(99));
        addFigure(
                "failover_unowned_max_ms",
                "unowned_in_failover",
                movement.getUnownedTimesInFailover().getPercentileMillis(100));
    }

    private void addFailover(@Nullable StageReporter stageReporter) {
        Map<String, Driver.Placement> led =
                selectNamespaces(placement -> placement.primary().equals(episode.target()));
        Map<String, Driver.Placement> backed =
                selectNamespaces(placement -> placement.backups().contains(episode.target()));
        long endNanos = times.faultNanos() + LatencyTimeline.WINDOW.toNanos();
        WindowStatistics failover = run.measureWindow(times.faultNanos(), endNanos, led::containsKey);
        figures.addField("node", episode.target().getName())
                .addField(
                        "time",
                        Instant.now()
                                .minusNanos(System.nanoTime() - times.faultNanos())
                                .toString())
                .addField("led_namespace_count", led.size());
        addFigure("failover_p99_ms", "p99", failover.getReadsAndWrites().getPercentileMillis(99));
        figures.addDecimal("failover_read_p99_ms", failover.getReads().getPercentileMillis(99))
                .addDecimal("failover_write_p99_ms", failover.getWrites().getPercentileMillis(99));
        if (stageReporter != null) {
            summary.append(stageReporter.reportStages(
                    new StageAttribution.Selection(times.faultNanos(), endNanos, led, true), figures));
        }
        addFigure(
                "backup_only_p99_ms",
                "backup",
                run.measureWindow(times.faultNanos(), endNanos, backed::containsKey)
                        .getReadsAndWrites()
                        .getPercentileMillis(99));
        figures.addTimeline(
                "outage_timeline_p99_ms",
                LatencyTimeline.measure(run.openHistory(), times.faultNanos(), times.returnNanos(), led::containsKey));
    }

    private void addReturn() {
        LatencyTimeline timeline =
                LatencyTimeline.measure(run.openHistory(), times.returnNanos(), episode.endNanos(), _ -> true);
        if (episode.fault() == Fault.RESTART_ALL) {
            addFigure("time_to_goodput_s", "goodput_s", timeline.getSecondsUntilStepsWithin(GOODPUT_LIMIT_MILLIS));
        } else {
            addFigure("return_p99_ms", "return", timeline.getWorstWindowP99Millis());
        }
        addFigure("time_to_healthy_s", "healthy_s", (times.healthyNanos() - times.returnNanos()) / 1e9);
        addFigure("time_to_steady_s", "steady_s", timeline.getSecondsUntilWindowsWithin(steadyLimitMillis));
        figures.addTimeline("return_timeline_p99_ms", timeline);
    }

    private Map<String, Driver.Placement> selectNamespaces(Predicate<Driver.Placement> condition) {
        Map<String, Driver.Placement> selected = new HashMap<>(episode.placements());
        selected.values().removeIf(condition.negate());
        return selected;
    }

    private void addFigure(String field, String label, double value) {
        figures.addDecimal(field, value);
        summary.append(' ').append(label).append('=').append(Report.formatShort(value));
    }

    private void addCount(String field, String label, long count) {
        figures.addField(field, count);
        summary.append(' ').append(label).append('=').append(count);
    }
}
