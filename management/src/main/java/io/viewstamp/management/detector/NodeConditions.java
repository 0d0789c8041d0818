package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.NodeCondition;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Measures this node's delays, and keeps those that its peers report in their heartbeats. A node is <em>impaired</em> if
 * it is reachable but would be a slow primary: a replica is loading or recovering, it cannot free its logs, or its loops
 * or syncs are slow.
 */
public final class NodeConditions {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(30);

    /** About the time that the JVM needs to compile the hot methods on a busy machine. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    /** A delay is slow if it exceeds this multiple of the reference by the margin. */
    private static final long SLOW_DELAY_RATIO = 2;

    private static final long SLOW_DELAY_MARGIN_MILLIS = 20;

    /** Loops that are later than this are saturated, whatever the delays of other nodes. */
    private static final long MAX_LOOP_DELAY_MILLIS = 200;

    private record Report(NodeCondition condition, long receivedNanos) {}

    private final String ownName;
    private final ManagerHost host;
    private final BooleanSupplier hasLoadingReplica;
    private final long startNanos;
    private final DelayWindow loopDelays = new DelayWindow();
    private final DelayWindow syncDelays = new DelayWindow();
    private final Map<String, Report> reports = new TreeMap<>();
    private Set<String> impairedNodes = Set.of();

    public NodeConditions(String ownName, ManagerHost host, BooleanSupplier hasLoadingReplica) {
        this.ownName = ownName;
        this.host = host;
        this.hasLoadingReplica = hasLoadingReplica;
        startNanos = host.getNanoTime();
    }

    public void start() {
        takeSample(host.getNanoTime());
    }

    /** Returns true if {@code node} is impaired, compared with the median node or with this one. */
    public boolean isImpaired(String node) {
        return impairedNodes.contains(node) || isImpairedAgainst(getCondition(node), getOwnCondition());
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

    private void takeSample(long dueNanos) {
        long nowNanos = host.getNanoTime();
        long timerDelayNanos = Math.clamp(nowNanos - dueNanos, 0, DelayWindow.SAMPLE_COUNT * SAMPLE_INTERVAL_NANOS);
        // A pause of the process also counts for each sample that it has prevented.
        for (long delayNanos = timerDelayNanos; delayNanos >= 0; delayNanos -= SAMPLE_INTERVAL_NANOS) {
            loopDelays.addSample(Math.max(delayNanos, host.getLoopDelayNanos()));
            syncDelays.addSample(host.getSyncStallNanos());
        }
        putReport(
                ownName,
                NodeCondition.newBuilder()
                        .setLoading(hasLoadingReplica.getAsBoolean() || host.cannotFreeLog())
                        .setWarmingUp(nowNanos - startNanos < WARM_UP_NANOS)
                        .setLoopDelayMillis(loopDelays.computePercentileMillis())
                        .setSyncDelayMillis(syncDelays.computePercentileMillis())
                        .build());
        reports.values().removeIf(report -> nowNanos - report.receivedNanos() > REPORT_LIFETIME_NANOS);
        updateImpairedNodes();
        host.schedule(SAMPLE_INTERVAL_NANOS, () -> takeSample(nowNanos + SAMPLE_INTERVAL_NANOS));
    }

    /** The reference is the median, so that the members of a group, the slow one included, reach the same verdict. */
    private void updateImpairedNodes() {
        NodeCondition median = NodeCondition.newBuilder()
                .setLoopDelayMillis(computeMedian(NodeCondition::getLoopDelayMillis))
                .setSyncDelayMillis(computeMedian(NodeCondition::getSyncDelayMillis))
                .build();
        Set<String> nodes = reports.keySet().stream()
                .filter(node -> isImpairedAgainst(getCondition(node), median))
                .collect(Collectors.toUnmodifiableSet());
        if (!nodes.equals(impairedNodes)) {
            impairedNodes = nodes;
            host.onImpairedNodesChanged(nodes);
        }
    }

    private int computeMedian(ToIntFunction<NodeCondition> metric) {
        int[] values = reports.values().stream()
                .map(Report::condition)
                .mapToInt(metric)
                .sorted()
                .toArray();
        return values[(values.length - 1) / 2];
    }

    private static boolean isImpairedAgainst(NodeCondition condition, NodeCondition reference) {
        return condition.getLoading()
                || condition.getLoopDelayMillis() > MAX_LOOP_DELAY_MILLIS
                || isSlow(condition.getLoopDelayMillis(), reference.getLoopDelayMillis())
                || isSlow(condition.getSyncDelayMillis(), reference.getSyncDelayMillis());
    }

    private static boolean isSlow(int delayMillis, int referenceMillis) {
        return delayMillis > SLOW_DELAY_RATIO * referenceMillis + SLOW_DELAY_MARGIN_MILLIS;
    }
}
