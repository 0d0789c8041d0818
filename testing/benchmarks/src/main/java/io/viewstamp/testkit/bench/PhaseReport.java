package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.ownership.ServiceTimeline;
import io.viewstamp.testkit.router.RouterDelays;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import java.util.Locale;

/** Computes the figures of the phases of {@code bench ownership}, after the run. */
record PhaseReport(ServiceTimeline timeline, RouterDelays routerDelays, OwnershipWorkload workload) {
    /** Returns whether every shard was served at the end of {@code episode}. */
    boolean addEpisode(Report report, String name, PhaseSequence.Episode episode) {
        double[] shardLoads = workload.computeLoads();
        long startNanos = episode.startNanos();
        long endNanos = episode.endNanos();
        ServiceTimeline.Gaps gaps = timeline.measureUnserved(startNanos, endNanos);
        LatencyDistribution unserved = gaps.lengths();
        LatencyDistribution delays = routerDelays.getDelaysBetween(startNanos, endNanos);
        long grantCount = timeline.countGrants(startNanos, endNanos);
        double movesPerShard = (double) grantCount / shardLoads.length;
        long lostGrantCount = timeline.countLostGrants(startNanos, endNanos);
        double loadRatio = timeline.computeLoadRatio(endNanos, shardLoads, episode.workerCount());
        double movesEndSeconds = episode.settled()
                ? (timeline.findLastGrantNanos(startNanos, endNanos) - startNanos) / 1e9
                : Double.POSITIVE_INFINITY;
        Report figures = new Report()
                .addLatencies("unserved", unserved)
                .addField("never_served_count", unserved.getFailedCount())
                .addDecimal("unserved_shard_seconds", gaps.shardSeconds())
                .addLatencies(
                        "unowned", timeline.measureUnowned(startNanos, endNanos).lengths())
                .addField("grant_count", grantCount)
                .addDecimal("moves_per_shard", movesPerShard)
                .addField("lost_grant_count", lostGrantCount)
                .addDecimal("max_load_ratio", loadRatio)
                .addDecimal("event_duration_s", (episode.eventEndNanos() - startNanos) / 1e9)
                .addDecimal("time_to_last_move_s", movesEndSeconds)
                .addLatencies("router_delay", delays);
        episode.groupChanges().addTo(figures);
        episode.cpuUsage().addTo(figures);
        report.addReport(name, figures)
                .addSummary(
                        "%s unserved=%s/%s/%s moves=%s lost=%s load=%s last_move_s=%s routers=%s generators=%s steal=%s",
                        name,
                        unserved.getPercentileMillis(50),
                        unserved.getPercentileMillis(99),
                        unserved.getPercentileMillis(100),
                        formatRatio(movesPerShard),
                        lostGrantCount,
                        formatRatio(loadRatio),
                        movesEndSeconds,
                        delays.getPercentileMillis(99),
                        episode.cpuUsage().generatorCores(),
                        episode.cpuUsage().stealCores());
        return unserved.getFailedCount() == 0;
    }

    private static String formatRatio(double ratio) {
        return String.format(Locale.ROOT, "%.2f", ratio);
    }
}
