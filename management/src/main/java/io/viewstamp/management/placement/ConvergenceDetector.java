package io.viewstamp.management.placement;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.MemberEntry;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Ends the balancing of request rates until the load really changes. Some transfer is always just short of a threshold,
 * so noise would otherwise start one every few minutes.
 */
final class ConvergenceDetector {
    private static final long CONVERGENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Relative to a node's earlier rate, or to the mean rate if that is higher. */
    private static final double MAX_RATE_NOISE = 0.25;

    /** When the load of the whole cluster changes, the primaries publish their new rates over this time. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record NodeState(
            int primaryCount, long requestRate, boolean impaired, boolean needsRelief, boolean warmingUp) {}

    private final ManagerHost host;
    private final ClusterView cluster;
    private Map<String, NodeState> referenceStates = Map.of();
    private long referenceNanos;
    private boolean converged;
    private double settledMeanRate;
    private long settlingEndNanos;

    ConvergenceDetector(ManagerHost host, ClusterView cluster) {
        this.host = host;
        this.cluster = cluster;
        settlingEndNanos = host.getNanoTime();
    }

    /** Returns true while some of the known rates may precede a change of the load, and others follow it. */
    boolean isSettling() {
        return host.getNanoTime() - settlingEndNanos < 0;
    }

    /** Returns true unless balancing has converged and no node has changed since, or the rates are settling. */
    boolean checkSearchNeeded(double meanRate) {
        if (cluster.membership().getEntries().stream().anyMatch(entry -> hasChanged(entry.getName(), meanRate))) {
            resetReference();
        }
        if (Math.abs(meanRate - settledMeanRate) > MAX_RATE_NOISE * settledMeanRate) {
            settledMeanRate = meanRate;
            settlingEndNanos = host.getNanoTime() + SETTLING_NANOS;
        }
        return !converged && !isSettling();
    }

    void recordSearch(boolean transferFound) {
        if (transferFound) {
            resetReference();
        } else {
            converged = host.getNanoTime() - referenceNanos >= CONVERGENCE_NANOS;
        }
    }

    private void resetReference() {
        referenceStates = cluster.membership().getEntries().stream()
                .collect(Collectors.toMap(MemberEntry::getName, entry -> getState(entry.getName())));
        referenceNanos = host.getNanoTime();
        converged = false;
    }

    private boolean hasChanged(String node, double meanRate) {
        NodeState reference = referenceStates.get(node);
        NodeState state = getState(node);
        return reference == null
                || state.primaryCount() != reference.primaryCount()
                || state.impaired() != reference.impaired()
                || state.warmingUp() != reference.warmingUp()
                || state.needsRelief() != reference.needsRelief()
                || Math.abs(state.requestRate() - reference.requestRate())
                        > MAX_RATE_NOISE * Math.max((double) reference.requestRate(), meanRate);
    }

    private NodeState getState(String node) {
        return new NodeState(
                cluster.getLoad(node).getPrimaryCount(),
                cluster.getLoad(node).getRequestRate(),
                cluster.health().isImpaired(node),
                cluster.health().needsRelief(node),
                cluster.conditions().isWarmingUp(node));
    }
}
