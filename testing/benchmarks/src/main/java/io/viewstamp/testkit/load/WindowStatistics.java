package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Figures for the operations that were scheduled, and the grants that ended, in one time window. */
public final class WindowStatistics {
    private final long startNanos;
    private final long endNanos;
    private final LatencyDistribution reads = new LatencyDistribution();
    private final LatencyDistribution writes = new LatencyDistribution();
    private final LatencyDistribution handoffs = new LatencyDistribution();
    private final LatencyDistribution sendDelays = new LatencyDistribution();
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private long lostGrantCount;

    private WindowStatistics(long startNanos, long endNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
    }

    static WindowStatistics measure(
            CompactHistory history, long startNanos, long endNanos, Predicate<String> namespaces) {
        WindowStatistics total = new WindowStatistics(startNanos, endNanos);
        history.listNamespaces().parallelStream().filter(namespaces).forEach(namespace -> {
            WindowStatistics part = new WindowStatistics(startNanos, endNanos);
            part.addNamespace(history, namespace);
            total.addAll(part);
        });
        return total;
    }

    private void addNamespace(CompactHistory history, String namespace) {
        GrantIntervals.collectByElection(history, namespace, startNanos, this::addOperation)
                .values()
                .forEach(this::addIntervals);
    }

    private void addOperation(Operation operation) {
        if (!operation.kind().isKeyAccess() || operation.scheduledNanos() >= endNanos) {
            return;
        }
        sendDelays.recordLatency(operation.invokeNanos() - operation.scheduledNanos());
        LatencyDistribution distribution = operation.kind().isWrite() ? writes : reads;
        if (operation.isOk()) {
            distribution.recordLatency(operation.completeNanos() - operation.scheduledNanos());
        } else {
            distribution.recordFailure();
            String error = operation.result().error();
            errorCounts.merge(error.isEmpty() ? "NO_ANSWER" : error, 1L, Long::sum);
        }
    }

    private void addIntervals(NavigableMap<Long, Operation> intervalsByToken) {
        intervalsByToken.forEach((token, interval) -> {
            String reason =
                    interval.completeNanos() < endNanos ? interval.result().error() : "";
            if (reason.equals(GrantRecorder.LOST)) {
                lostGrantCount++;
            } else if (reason.equals(GrantRecorder.RESIGNED)) {
                Map.Entry<Long, Operation> successor = intervalsByToken.higherEntry(token);
                if (successor == null) {
                    handoffs.recordFailure();
                } else {
                    handoffs.recordLatency(successor.getValue().invokeNanos() - interval.completeNanos());
                }
            }
        });
    }

    private synchronized void addAll(WindowStatistics part) {
        reads.addAll(part.reads);
        writes.addAll(part.writes);
        sendDelays.addAll(part.sendDelays);
        handoffs.addAll(part.handoffs);
        part.errorCounts.forEach((error, count) -> errorCounts.merge(error, count, Long::sum));
        lostGrantCount += part.lostGrantCount;
    }

    public LatencyDistribution getReads() {
        return reads;
    }

    public LatencyDistribution getWrites() {
        return writes;
    }

    public LatencyDistribution getReadsAndWrites() {
        LatencyDistribution all = new LatencyDistribution();
        all.addAll(reads);
        all.addAll(writes);
        return all;
    }

    /** Returns how long after their scheduled times the generators passed the operations to a client. */
    public LatencyDistribution getSendDelays() {
        return sendDelays;
    }

    /** Returns the times from a resignation until the next owner knew of its grant. */
    public LatencyDistribution getHandoffs() {
        return handoffs;
    }

    /** Returns how many grants ended without a resignation in a process that was alive. */
    public long getLostGrantCount() {
        return lostGrantCount;
    }

    public Map<String, Long> getErrorCounts() {
        return Collections.unmodifiableMap(errorCounts);
    }

    public long getFailedCount() {
        return reads.getFailedCount() + writes.getFailedCount();
    }

    /** Returns how many of the failed operations the generators never passed to a client. */
    public long getUnsentCount() {
        return errorCounts.getOrDefault(Scheduler.TOO_MANY_PENDING, 0L)
                + errorCounts.getOrDefault(Scheduler.GENERATOR_LATE, 0L);
    }

    public double getOfferedOpsPerSecond() {
        return (reads.getCount() + writes.getCount()) * 1e9 / (endNanos - startNanos);
    }

    public double getAchievedOpsPerSecond() {
        return (reads.getCount() + writes.getCount() - getFailedCount()) * 1e9 / (endNanos - startNanos);
    }
}
