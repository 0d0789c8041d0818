package io.viewstamp.monitoring;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;

/** The metrics of shard sets. None has a label, so their number does not grow with sets, workers or shards. */
final class ShardMetrics {
    private static final String SCOPE = ", of the groups whose primary is on this node.";

    /** By group id, as of the last scrape. A plain sum would fall when a primary leaves, which a counter must not. */
    private Map<Long, ShardStatistics> lastStatistics = Map.of();

    private long unservedMillis;
    private long loadMoveCount;

    synchronized List<MetricSnapshot> createMetrics(List<HostedReplica> replicas) {
        updateCounters(replicas);
        List<MetricSnapshot> metrics = new ArrayList<>(createShardGauges(replicas));
        metrics.add(MetricsExporter.createGauge(
                "viewstamp_shards_oversized",
                "Shards whose load alone exceeds their worker's share" + SCOPE,
                lastStatistics.values().stream()
                        .mapToInt(ShardStatistics::getOversizedShardCount)
                        .sum()));
        metrics.add(createMaximumGauge(
                "viewstamp_shard_load_ratio",
                "The highest load of a worker divided by its share, without oversized shards",
                ShardStatistics::getLoadRatio));
        metrics.add(createMaximumGauge(
                "viewstamp_shard_longest_unserved_seconds",
                "The longest time for which a shard has been unserved now",
                statistics -> statistics.getMaxUnservedMillis() / 1000.0));
        metrics.add(createCounter(
                "viewstamp_shard_unserved_seconds",
                "The time for which shards were unserved",
                unservedMillis / 1000.0));
        metrics.add(createCounter("viewstamp_shard_load_moves", "Moves of shards for load", (double) loadMoveCount));
        return metrics;
    }

    private void updateCounters(List<HostedReplica> replicas) {
        Map<Long, ShardStatistics> statisticsByGroupId = new HashMap<>();
        for (HostedReplica replica : replicas) {
            if (replica.info().hasShardStatistics()) {
                ShardStatistics statistics = replica.info().getShardStatistics();
                ShardStatistics last =
                        lastStatistics.getOrDefault(replica.groupId(), ShardStatistics.getDefaultInstance());
                unservedMillis += computeIncrease(last.getUnservedMillis(), statistics.getUnservedMillis());
                loadMoveCount += computeIncrease(last.getLoadMoveCount(), statistics.getLoadMoveCount());
                statisticsByGroupId.put(replica.groupId(), statistics);
            }
        }
        lastStatistics = statisticsByGroupId;
    }

    /** A lower value belongs to a new period as primary, which counts from 0. */
    private static long computeIncrease(long lastValue, long value) {
        return value < lastValue ? value : value - lastValue;
    }

    private GaugeSnapshot createMaximumGauge(String name, String subject, ToDoubleFunction<ShardStatistics> value) {
        return MetricsExporter.createGauge(
                name,
                subject + SCOPE,
                lastStatistics.values().stream().mapToDouble(value).max().orElse(0));
    }

    private static CounterSnapshot createCounter(String name, String subject, double value) {
        return CounterSnapshot.builder()
                .name(name)
                .help(subject + SCOPE)
                .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static List<MetricSnapshot> createShardGauges(List<HostedReplica> replicas) {
        List<ShardSetSummary> totals = replicas.stream()
                .filter(replica -> replica.report().serving())
                .map(replica -> replica.info().getShardTotals())
                .toList();
        return List.of(
                createShardGauge("viewstamp_shards", "Shards", totals, ShardSetSummary::getShardCount),
                createShardGauge(
                        "viewstamp_shards_unowned",
                        "Shards without an owner, also reserved ones",
                        totals,
                        ShardSetSummary::getUnownedShardCount),
                createShardGauge(
                        "viewstamp_shards_reserved",
                        "Shards reserved for an absent worker",
                        totals,
                        ShardSetSummary::getReservedShardCount),
                createShardGauge(
                        "viewstamp_shards_releasing",
                        "Shards with a release request, also stuck ones",
                        totals,
                        ShardSetSummary::getReleasingShardCount),
                createShardGauge(
                        "viewstamp_shards_stuck",
                        "Shards not released within their release timeout",
                        totals,
                        ShardSetSummary::getStuckShardCount),
                createShardGauge(
                        "viewstamp_shard_members", "Members of shard sets", totals, ShardSetSummary::getMemberCount),
                createShardGauge(
                        "viewstamp_shard_members_stuck",
                        "Members with a release that has timed out",
                        totals,
                        ShardSetSummary::getStuckMemberCount),
                createShardGauge(
                        "viewstamp_shards_preparing",
                        "Shards that a worker is preparing",
                        totals,
                        ShardSetSummary::getPreparingShardCount),
                createShardGauge(
                        "viewstamp_shards_missing_standby",
                        "Shards with fewer standbys than configured",
                        totals,
                        ShardSetSummary::getMissingStandbyShardCount));
    }

    private static GaugeSnapshot createShardGauge(
            String name, String subject, List<ShardSetSummary> totals, ToIntFunction<ShardSetSummary> count) {
        return MetricsExporter.createGauge(
                name, subject + SCOPE, totals.stream().mapToInt(count).sum());
    }
}
