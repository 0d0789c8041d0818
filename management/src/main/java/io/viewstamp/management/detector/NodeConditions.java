package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.NodeCondition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Keeps what this node and its peers report about themselves in their heartbeats: whether they load or warm up. */
public final class NodeConditions {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(30);

    /** About the time that the JVM needs to compile the hot methods on a busy machine. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    private record Report(NodeCondition condition, long receivedNanos) {}

    private final String ownName;
    private final ManagerHost host;
    private final BooleanSupplier hasLoadingReplica;
    private final long startNanos;
    private final Map<String, Report> reports = new TreeMap<>();

    public NodeConditions(String ownName, ManagerHost host, BooleanSupplier hasLoadingReplica) {
        this.ownName = ownName;
        this.host = host;
        this.hasLoadingReplica = hasLoadingReplica;
        startNanos = host.getNanoTime();
    }

    public void start() {
        takeSample();
    }

    /** Returns the nodes that have a loading or recovering replica, or cannot free their logs. */
    public List<String> listLoadingNodes() {
        return reports.keySet().stream()
                .filter(node -> getCondition(node).getLoading())
                .toList();
    }

    public boolean isWarmingUp(String node) {
        return getCondition(node).getWarmingUp();
    }

    /** Returns false until {@code node} has reported its condition, before which its request rates are unknown too. */
    public boolean hasReport(String node) {
        return reports.containsKey(node);
    }

    NodeCondition getOwnCondition() {
        return getCondition(ownName);
    }

    void putReport(String node, NodeCondition condition) {
        reports.put(node, new Report(condition, host.getNanoTime()));
    }

    private NodeCondition getCondition(String node) {
        Report report = reports.get(node);
        return report == null ? NodeCondition.getDefaultInstance() : report.condition();
    }

    private void takeSample() {
        long nowNanos = host.getNanoTime();
        putReport(
                ownName,
                NodeCondition.newBuilder()
                        .setLoading(hasLoadingReplica.getAsBoolean() || host.cannotFreeLog())
                        .setWarmingUp(nowNanos - startNanos < WARM_UP_NANOS)
                        .build());
        reports.values().removeIf(report -> nowNanos - report.receivedNanos() > REPORT_LIFETIME_NANOS);
        host.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
    }
}
