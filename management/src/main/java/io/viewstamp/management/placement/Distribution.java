package io.viewstamp.management.placement;

import io.viewstamp.management.wire.MemberEntry;
import java.util.DoubleSummaryStatistics;
import java.util.function.ToDoubleFunction;

/** A measure of load, over the nodes that accept replicas. */
record Distribution(double min, double mean, double max) {
    /** In replicas or primaries; it admits the mean and one more or fewer. */
    private static final double MAX_TOLERATED_DEVIATION = 1.5;

    /** Among hundreds, a few more cost nothing, and leave room for the transfers that balance the rates. */
    private static final double MIN_TOLERATED_FRACTION = 0.02;

    static Distribution measureNodes(ClusterView cluster, ToDoubleFunction<String> metric) {
        DoubleSummaryStatistics values = cluster.membership().getEntries().stream()
                .map(MemberEntry::getName)
                .filter(cluster::acceptsReplicas)
                .mapToDouble(metric)
                .summaryStatistics();
        return new Distribution(values.getMin(), values.getAverage(), values.getMax());
    }

    boolean isNearMean(double count) {
        return Math.abs(count - mean)
                < Math.max(Math.min(MAX_TOLERATED_DEVIATION, mean / 3), MIN_TOLERATED_FRACTION * mean);
    }

    /**
     * Within the tolerance a move gains less than its epoch or view change costs. The test covers all nodes, because a
     * primary may reach a distant node only through a chain of transfers between nodes that are near the mean.
     */
    boolean areAllNearMean() {
        return isNearMean(min) && isNearMean(max);
    }
}
