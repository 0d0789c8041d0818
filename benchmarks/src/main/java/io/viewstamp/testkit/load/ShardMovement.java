package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.util.Collection;

/** The grants in shard sets during a time window. */
public final class ShardMovement {
    private final long startNanos;
    private final long endNanos;
    private final long failureNanos;
    private final LatencyDistribution unownedTimes = new LatencyDistribution();
    private final LatencyDistribution unownedTimesInFailover = new LatencyDistribution();
    private int movedShardCount;

    private ShardMovement(long startNanos, long endNanos, long failureNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        this.failureNanos = failureNanos;
    }

    /** A node failed at {@code failureNanos}. */
    public static ShardMovement measure(CompactHistory history, long startNanos, long endNanos, long failureNanos) {
        ShardMovement movement = new ShardMovement(startNanos, endNanos, failureNanos);
        history.listNamespaces().parallelStream().forEach(namespace -> {
            GrantIntervals.collectByElection(history, namespace, startNanos, _ -> {})
                    .forEach((election, intervals) -> {
                        if (election.startsWith(NamespacePlan.SHARD_SET + "/")) {
                            movement.addShard(intervals.values());
                        }
                    });
        });
        return movement;
    }

    private synchronized void addShard(Collection<Operation> intervals) {
        Operation previous = null;
        boolean moved = false;
        for (Operation interval : intervals) {
            long grantNanos = interval.invokeNanos();
            if (grantNanos >= startNanos && grantNanos < endNanos) {
                long releaseNanos = previous == null ? startNanos : previous.completeNanos();
                boolean inFailover =
                        grantNanos >= failureNanos && releaseNanos < failureNanos + LatencyTimeline.WINDOW.toNanos();
                (inFailover ? unownedTimesInFailover : unownedTimes).recordLatency(grantNanos - releaseNanos);
                moved |= previous != null
                        && WorkerHandle.parseWorker(previous.client()) != WorkerHandle.parseWorker(interval.client());
            }
            previous = interval;
        }
        if (previous != null && previous.completeNanos() < endNanos) {
            unownedTimes.recordFailure();
        }
        movedShardCount += moved ? 1 : 0;
    }

    public long getGrantCount() {
        return unownedTimes.getCount() - unownedTimes.getFailedCount() + unownedTimesInFailover.getCount();
    }

    /** Returns how many shards were granted, at least once, to another instance than their previous owner's. */
    public int getMovedShardCount() {
        return movedShardCount;
    }

    /** Returns the times without an owner outside the failover window; infinite for a shard that stayed unowned. */
    public LatencyDistribution getUnownedTimes() {
        return unownedTimes;
    }

    public LatencyDistribution getUnownedTimesInFailover() {
        return unownedTimesInFailover;
    }
}
