package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The grants in shard sets during a time window. */
public final class ShardMovement {
    private final long startNanos;
    private final long endNanos;
    private final long failureNanos;
    private final LatencyDistribution unownedTimes = new LatencyDistribution();
    private final LatencyDistribution unownedTimesInFailover = new LatencyDistribution();
    private final List<Operation> handoffs = new ArrayList<>();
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
                        if (NamespacePlan.isShardElection(election)) {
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
                if (!inFailover) {
                    handoffs.add(toHandoff(releaseNanos, interval));
                }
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

    /** A handoff is one write, the resignation, whose result reaches the next owner. */
    private static Operation toHandoff(long releaseNanos, Operation grant) {
        return Operation.invoke(
                        grant.client(),
                        grant.namespace(),
                        0,
                        Call.put(grant.call().election(), ""),
                        releaseNanos,
                        releaseNanos)
                .complete(Outcome.OK, grant.result(), Math.max(releaseNanos, grant.invokeNanos()));
    }

    private static long getUnownedNanos(Operation handoff) {
        return handoff.completeNanos() - handoff.invokeNanos();
    }

    /** Returns the slowest 1% of the handoffs outside the failover window. */
    public List<Operation> listSlowestHandoffs() {
        return handoffs.stream()
                .sorted(Comparator.comparingLong(ShardMovement::getUnownedNanos).reversed())
                .limit(Math.ceilDiv(handoffs.size(), 100))
                .toList();
    }

    /** Returns the times of the completed handoffs outside the failover window that began in an interval. */
    public LatencyDistribution getUnownedTimesBetween(long fromNanos, long untilNanos) {
        LatencyDistribution times = new LatencyDistribution();
        handoffs.stream()
                .filter(handoff -> handoff.invokeNanos() >= fromNanos && handoff.invokeNanos() < untilNanos)
                .forEach(handoff -> times.recordLatency(getUnownedNanos(handoff)));
        return times;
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
