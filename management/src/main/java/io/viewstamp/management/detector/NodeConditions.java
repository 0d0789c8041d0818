package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.NodeCondition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Keeps what this node and its peers report about themselves in their heartbeats: whether they load, warm up or have stalled. */
public final class NodeConditions {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(30);

    /** About the time that the JVM needs to compile the hot methods on a busy machine. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    /** Half of the stall at which a node counts as failed. */
    private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(500);

    private static final long STALL_REPORT_NANOS = SECONDS.toNanos(5);

    private record Report(NodeCondition condition, long receivedNanos) {}

    private final String ownName;
    private final ManagerHost host;
    private final BooleanSupplier hasLoadingReplica;
    private final long startNanos;
    private final Map<String, Report> reports = new TreeMap<>();
    private long stallReportEndNanos;

    public NodeConditions(String ownName, ManagerHost host, BooleanSupplier hasLoadingReplica) {
        this.ownName = ownName;
        this.host = host;
        this.hasLoadingReplica = hasLoadingReplica;
        startNanos = host.getNanoTime();
        stallReportEndNanos = startNanos;
    }

    public void start() {
        takeSample();
    }

    /** Returns the nodes that have a loading or recovering replica, cannot free their logs, or have stalled recently. */
    public List<String> listImpairedNodes() {
        return reports.keySet().stream()
                .filter(node ->
                        getCondition(node).getLoading() || getCondition(node).getRecentlyStalled())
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
        if (host.getLoopStallNanos() >= MIN_STALL_NANOS) {
            stallReportEndNanos = nowNanos + STALL_REPORT_NANOS;
        }
        putReport(
                ownName,
                NodeCondition.newBuilder()
                        .setLoading(hasLoadingReplica.getAsBoolean() || host.cannotFreeLog())
                        .setWarmingUp(nowNanos - startNanos < WARM_UP_NANOS)
                        .setRecentlyStalled(stallReportEndNanos - nowNanos > 0)
                        .build());
        reports.values().removeIf(report -> nowNanos - report.receivedNanos() > REPORT_LIFETIME_NANOS);
        host.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
    }
}
