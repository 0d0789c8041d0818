package io.viewstamp.testkit.ownership;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.load.GrantIntervals;
import io.viewstamp.testkit.load.GrantRecorder;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Who owned and who served each shard at each moment of a run, from the workers' records. */
public final class ServiceTimeline {
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * One grant.
     *
     * @param servedNanos when the owner had warmed up and read the checkpoint; {@link #NEVER} if it did not
     * @param lost whether a worker that neither failed nor left had to stop without a handoff
     */
    private record Tenure(String worker, long grantNanos, long servedNanos, long endNanos, boolean lost) {}

    /** The interruptions of a window: the length of each, and the sum of their parts within the window. */
    public record Gaps(LatencyDistribution lengths, double shardSeconds) {}

    private final Map<String, Long> failureNanosByName;
    private final Map<String, Long> exitNanosByName;
    private final List<List<Tenure>> tenuresByShard = new ArrayList<>();
    private long rejectedWriteCount;

    /** The maps are those of {@link WorkerFleet}. */
    public ServiceTimeline(
            CompactHistory history,
            int shardCount,
            Map<String, Long> failureNanosByName,
            Map<String, Long> exitNanosByName) {
        this.failureNanosByName = failureNanosByName;
        this.exitNanosByName = exitNanosByName;
        Map<String, List<Operation>> readsByKey = new HashMap<>();
        Map<String, NavigableMap<Long, Operation>> grantsByElection =
                GrantIntervals.collectByElection(history, OwnershipWorkload.NAMESPACE, Long.MIN_VALUE, operation -> {
                    if (operation.kind() == OperationKind.GET && operation.isOk()) {
                        readsByKey
                                .computeIfAbsent(operation.call().key(), _ -> new ArrayList<>())
                                .add(operation);
                    } else if (operation.result().error().equals(Result.FENCED)) {
                        rejectedWriteCount++;
                    }
                });
        for (int shard = 0; shard < shardCount; shard++) {
            List<Operation> reads = readsByKey.getOrDefault(OwnershipWorkload.formatCheckpointKey(shard), List.of());
            tenuresByShard.add(
                    grantsByElection
                            .getOrDefault(NamespacePlan.formatShardElection(shard), Collections.emptyNavigableMap())
                            .values()
                            .stream()
                            .map(grant -> toTenure(grant, reads))
                            .toList());
        }
    }

    private Tenure toTenure(Operation grant, List<Operation> reads) {
        String worker = grant.client();
        String reason = grant.result().error();
        long failureNanos = failureNanosByName.getOrDefault(worker, NEVER);
        long endNanos;
        boolean lost;
        if (reason.equals(GrantRecorder.OPEN) || grant.scheduledNanos() >= failureNanos) {
            // The worker still held the grant when it failed or exited, or when the run ended.
            endNanos = exitNanosByName.getOrDefault(worker, failureNanos);
            lost = exitNanosByName.containsKey(worker);
        } else {
            endNanos = grant.completeNanos();
            lost = reason.equals(GrantRecorder.LOST);
        }
        long servedNanos = reads.stream()
                .filter(read -> read.client().equals(worker)
                        && read.invokeNanos() >= grant.invokeNanos()
                        && read.completeNanos() < endNanos)
                .mapToLong(Operation::completeNanos)
                .min()
                .orElse(NEVER);
        return new Tenure(worker, grant.invokeNanos(), servedNanos, endNanos, lost);
    }

    /** Returns the times from an owner's release or failure until the next owner served. */
    public Gaps measureUnserved(long startNanos, long endNanos) {
        return measureGaps(startNanos, endNanos, Tenure::servedNanos);
    }

    /** Returns the times from an owner's release or failure until the next owner knew of its grant. */
    public Gaps measureUnowned(long startNanos, long endNanos) {
        return measureGaps(startNanos, endNanos, Tenure::grantNanos);
    }

    /** A gap that is open at {@code endNanos} is infinite. One that is open at {@code startNanos} counts from then. */
    private Gaps measureGaps(long startNanos, long endNanos, ToLongFunction<Tenure> getBeginNanos) {
        LatencyDistribution lengths = new LatencyDistribution();
        double totalNanos = 0;
        for (List<Tenure> tenures : tenuresByShard) {
            long coveredUntilNanos = startNanos;
            for (Tenure tenure : tenures) {
                long beginNanos = getBeginNanos.applyAsLong(tenure);
                if (beginNanos < Math.min(endNanos, tenure.endNanos())) {
                    if (beginNanos >= startNanos) {
                        long gapNanos = beginNanos - Math.min(beginNanos, coveredUntilNanos);
                        lengths.recordLatency(gapNanos);
                        totalNanos += (double) gapNanos;
                    }
                    coveredUntilNanos = Math.max(startNanos, tenure.endNanos());
                }
            }
            if (coveredUntilNanos < endNanos) {
                lengths.recordFailure();
                totalNanos += (double) (endNanos - coveredUntilNanos);
            }
        }
        return new Gaps(lengths, totalNanos / 1e9);
    }

    public long countGrants(long startNanos, long endNanos) {
        return streamTenures()
                .filter(tenure -> tenure.grantNanos() >= startNanos && tenure.grantNanos() < endNanos)
                .count();
    }

    public long countLostGrants(long startNanos, long endNanos) {
        return streamTenures()
                .filter(tenure -> tenure.lost() && tenure.endNanos() >= startNanos && tenure.endNanos() < endNanos)
                .count();
    }

    /** Returns how many writes with a stale token the service rejected in the whole run. */
    public long getRejectedWriteCount() {
        return rejectedWriteCount;
    }

    /** Returns the time of the last grant in a window, or {@code startNanos} if it had none. */
    public long findLastGrantNanos(long startNanos, long endNanos) {
        return streamTenures()
                .mapToLong(Tenure::grantNanos)
                .filter(grantNanos -> grantNanos < endNanos)
                .reduce(startNanos, Math::max);
    }

    /** Returns the load of the busiest worker at a moment, divided by the mean of {@code workerCount} workers. */
    public double computeLoadRatio(long nanos, double[] shardLoads, int workerCount) {
        Map<String, Double> loadByWorker = new HashMap<>();
        for (int shard = 0; shard < shardLoads.length; shard++) {
            for (Tenure tenure : tenuresByShard.get(shard)) {
                if (tenure.grantNanos() <= nanos && nanos < tenure.endNanos()) {
                    loadByWorker.merge(tenure.worker(), shardLoads[shard], Double::sum);
                }
            }
        }
        return loadByWorker.values().stream().max(Double::compare).orElse(Double.NaN)
                / (Arrays.stream(shardLoads).sum() / workerCount);
    }

    private Stream<Tenure> streamTenures() {
        return tenuresByShard.stream().flatMap(List::stream);
    }
}
