package io.viewstamp.testkit.router;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.load.GrantIntervals;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.workload.NamespacePlan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each grant and each router that records its shard, the time until that router knew of it or of a later one. The
 * time counts from when the first process knew: the owner or a router. It is infinite if the router never learned.
 */
public final class RouterDelays {
    private static final long NEVER = Long.MAX_VALUE;

    private record Change(long firstKnownNanos, LongArrayList routerKnownNanos) {}

    private final List<Change> changes = new ArrayList<>();

    private RouterDelays() {}

    /** Reads the grants in {@link NamespacePlan#SHARD_SET} that last until {@code startNanos} or later. */
    public static RouterDelays readHistory(CompactHistory history, String namespace, int routerCount, long startNanos) {
        Map<String, List<Operation>> recordsByElection = new HashMap<>();
        RouterDelays delays = new RouterDelays();
        String prefix = NamespacePlan.SHARD_SET + "/";
        GrantIntervals.collectByElection(history, namespace, startNanos, operation -> {
                    if (operation.kind() == OperationKind.GET_LEADER) {
                        recordsByElection
                                .computeIfAbsent(operation.call().election(), _ -> new ArrayList<>())
                                .add(operation);
                    }
                })
                .forEach((election, grants) -> {
                    if (election.startsWith(prefix)) {
                        delays.addShard(
                                Integer.parseInt(election.substring(prefix.length())),
                                routerCount,
                                grants.values(),
                                repeatUnchangedNames(
                                        recordsByElection.getOrDefault(election, List.of()), grants.values()));
                    }
                });
        return delays;
    }

    private void addShard(int shard, int routerCount, Collection<Operation> grants, List<Operation> records) {
        int stride = RouterLog.getStride(routerCount);
        long[] tokens =
                records.stream().mapToLong(entry -> getToken(entry, grants)).toArray();
        for (Operation grant : grants) {
            Map<String, Long> knownNanosByRouter = new HashMap<>();
            for (int i = 0; i < tokens.length; i++) {
                if (tokens[i] >= grant.call().token()) {
                    knownNanosByRouter.merge(
                            records.get(i).client(), records.get(i).completeNanos(), Math::min);
                }
            }
            LongArrayList knownNanos = new LongArrayList();
            for (int router = shard % stride; router < routerCount; router += stride) {
                knownNanos.add((long) knownNanosByRouter.getOrDefault(RouterLog.formatRouterName(router), NEVER));
            }
            changes.add(new Change(knownNanos.longStream().reduce(grant.invokeNanos(), Math::min), knownNanos));
        }
    }

    /**
     * A table without tokens may never change when a shard leaves a worker and returns. This adds a record at each
     * grant to the worker that a router's table named at that time. Each router's records are in the order of time.
     */
    private static List<Operation> repeatUnchangedNames(List<Operation> records, Collection<Operation> grants) {
        List<Operation> completed = new ArrayList<>(records);
        for (Operation grant : grants) {
            Map<String, Operation> latestByRouter = new HashMap<>();
            records.stream()
                    .filter(entry -> !entry.isOk() && entry.completeNanos() < grant.invokeNanos())
                    .forEach(entry -> latestByRouter.put(entry.client(), entry));
            latestByRouter.values().stream()
                    .filter(entry -> grant.client().equals(entry.result().value()))
                    .forEach(entry ->
                            completed.add(entry.complete(entry.outcome(), entry.result(), grant.invokeNanos())));
        }
        return completed;
    }

    /** A record that names a worker stands for that worker's latest grant at the time. */
    private static long getToken(Operation routerRecord, Collection<Operation> grants) {
        return routerRecord.isOk()
                ? routerRecord.result().token()
                : grants.stream()
                        .filter(grant ->
                                grant.client().equals(routerRecord.result().value())
                                        && grant.invokeNanos() <= routerRecord.completeNanos())
                        .mapToLong(grant -> grant.call().token())
                        .max()
                        .orElse(0);
    }

    /** Returns the delays of the grants that began in a time window. */
    public LatencyDistribution getDelaysBetween(long startNanos, long endNanos) {
        LatencyDistribution delays = new LatencyDistribution();
        for (Change change : changes) {
            if (change.firstKnownNanos() >= startNanos && change.firstKnownNanos() < endNanos) {
                change.routerKnownNanos().forEach(knownNanos -> {
                    if (knownNanos == NEVER) {
                        delays.recordFailure();
                    } else {
                        delays.recordLatency(knownNanos - change.firstKnownNanos());
                    }
                });
            }
        }
        return delays;
    }
}
