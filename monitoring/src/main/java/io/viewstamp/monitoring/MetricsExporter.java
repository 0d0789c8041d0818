package io.viewstamp.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.ResourceUsage;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.NodeHealth;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a scrape with the node's counters, the gauges of its health, and the JVM's metrics. */
final class MetricsExporter {
    private static final int MAX_NAMESPACE_SERIES_COUNT = 5;
    private static final List<String> NODE_STATES = List.of("alive", "suspect", "dead", "draining", "removed");

    private final EventMetrics events;
    private final ShardMetrics shardMetrics = new ShardMetrics();
    private final @Nullable NodeSecurity security;

    /** Loaded by the first scrape, because the JVM's management classes would delay the node's start. */
    private static final class JvmMetrics {
        static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

        static {
            JvmMemoryMetrics.builder().register(REGISTRY);
            JvmGarbageCollectorMetrics.builder().register(REGISTRY);
            ProcessMetrics.builder().register(REGISTRY);
        }
    }

    MetricsExporter(EventMetrics events, @Nullable NodeSecurity security) {
        this.events = events;
        this.security = security;
    }

    /** Without {@code health} its gauges are omitted, because a 0 would be false. */
    Reply createReply(@Nullable NodeHealth health) {
        List<MetricSnapshot> snapshots = new ArrayList<>();
        events.getRegistry().scrape().forEach(snapshots::add);
        snapshots.addAll(events.getRequestRecorder().createMetrics());
        JvmMetrics.REGISTRY.scrape().forEach(snapshots::add);
        snapshots.add(
                createGauge("viewstamp_ready", "1 if /ready succeeds.", health != null && health.isReady() ? 1 : 0));
        if (security != null) {
            snapshots.add(createGauge(
                    "viewstamp_certificate_expiry_timestamp_seconds",
                    "End of the validity of the node's certificate.",
                    (double) security.getCertificateExpiry().getEpochSecond()));
        }
        if (health != null) {
            snapshots.addAll(createClusterGauges(health));
            snapshots.add(createResourceGauge(
                    "viewstamp_resource_used", "Use of a budget of this node.", health, ResourceUsage::getUsed));
            snapshots.add(createResourceGauge(
                    "viewstamp_resource_limit", "Limit of a budget of this node.", health, ResourceUsage::getLimit));
            snapshots.addAll(createReplicaGauges(health.replicas()));
            snapshots.add(createRequestRateGauge(health.requestRates()));
            snapshots.addAll(shardMetrics.createMetrics(health.replicas()));
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Reply(HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toString(UTF_8));
    }

    private static List<MetricSnapshot> createClusterGauges(NodeHealth health) {
        return List.of(
                createCountGauge("viewstamp_nodes", "Nodes of the cluster.", "state", NODE_STATES, health.nodeStates()),
                createGauge(
                        "viewstamp_sick", "1 if most peers find this node slow or unreliable.", health.sick() ? 1 : 0),
                createGauge("viewstamp_nodes_sick", "Sick nodes of the cluster.", health.sickNodeCount()),
                createGauge("viewstamp_faulty_links", "Slow or cut links of this node.", health.faultyLinkCount()),
                createGauge(
                        "viewstamp_groups_not_serving",
                        "Groups without a serving primary, of those that this node is a member of.",
                        health.notServingGroupCount()),
                createGauge(
                        "viewstamp_groups_degraded",
                        "Groups of the cluster with an unreachable member.",
                        health.degradedGroupCount()),
                createGauge(
                        "viewstamp_groups_without_majority",
                        "Groups of the cluster without a reachable majority.",
                        health.noMajorityGroupCount()));
    }

    private static List<MetricSnapshot> createReplicaGauges(List<HostedReplica> replicas) {
        List<NamespaceInfo> primaries = replicas.stream()
                .filter(replica -> replica.report().serving())
                .map(HostedReplica::info)
                .toList();
        return List.of(
                createCountGauge(
                        "viewstamp_replicas",
                        "Replicas on this node.",
                        "status",
                        Stream.of(ReplicaStatus.values())
                                .map(EventMetrics::formatLabel)
                                .toList(),
                        replicas.stream()
                                .map(replica -> EventMetrics.formatLabel(
                                        replica.report().status()))
                                .toList()),
                createGauge("viewstamp_primaries", "Serving primaries on this node.", primaries.size()),
                createGauge(
                        "viewstamp_sessions",
                        "Sessions of the groups whose primary is on this node.",
                        primaries.stream()
                                .mapToDouble(NamespaceInfo::getSessionCount)
                                .sum()),
                createGauge(
                        "viewstamp_stored_bytes",
                        "Size of the keys and values of all replicas on this node.",
                        replicas.stream()
                                .mapToDouble(replica -> (double) replica.info().getStoredBytes())
                                .sum()),
                createGauge(
                        "viewstamp_lock_waits_unstated",
                        "Groups whose primary is on this node, and that refuse leased keys until an operator states a wait.",
                        countLockWaits(primaries, LockWaitInfo.State.UNSTATED)),
                createGauge(
                        "viewstamp_lock_waits_running",
                        "Groups whose primary is on this node, and that refuse leased keys until their wait has passed.",
                        countLockWaits(primaries, LockWaitInfo.State.RUNNING)),
                createGauge(
                        "viewstamp_max_quota_usage_ratio",
                        "Highest used fraction of a quota, of the groups whose primary is on this node.",
                        primaries.stream()
                                .filter(info -> info.getQuotaBytes() > 0)
                                .mapToDouble(info -> (double) info.getStoredBytes() / info.getQuotaBytes())
                                .max()
                                .orElse(0)));
    }

    private static double countLockWaits(List<NamespaceInfo> groups, LockWaitInfo.State state) {
        return (double) groups.stream()
                .filter(info -> info.getLifecycle() == NamespaceInfo.Lifecycle.ACTIVE
                        && info.getLockWait().getState() == state)
                .count();
    }

    private static GaugeSnapshot createRequestRateGauge(Map<String, Long> requestRates) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("viewstamp_namespace_requests_per_second")
                .help("Request rate of the busiest namespaces whose primary is on this node.");
        requestRates.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_NAMESPACE_SERIES_COUNT)
                .forEach(entry -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("name", entry.getKey()))
                        .value(entry.getValue().doubleValue())
                        .build()));
        return gauge.build();
    }

    private static GaugeSnapshot createResourceGauge(
            String name, String help, NodeHealth health, ToLongFunction<ResourceUsage> value) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        for (ResourceUsage usage : health.resources()) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("resource", usage.getResource()))
                    .value((double) value.applyAsLong(usage))
                    .build());
        }
        return gauge.build();
    }

    static GaugeSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    /** Reports how often each of {@code labelValues} occurs in {@code items}. */
    private static GaugeSnapshot createCountGauge(
            String name, String help, String label, List<String> labelValues, List<String> items) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        for (String labelValue : labelValues) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, labelValue))
                    .value(Collections.frequency(items, labelValue))
                    .build());
        }
        return gauge.build();
    }
}
