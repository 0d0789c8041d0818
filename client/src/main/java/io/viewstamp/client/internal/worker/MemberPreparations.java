package io.viewstamp.client.internal.worker;

import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.ReportPreparationsRequest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the preparations that the set asks of one membership, and reports their results. Confined to the loop. */
final class MemberPreparations {
    private final DefaultShardMembership membership;
    private final Map<Integer, ShardPreparation> preparations = new LinkedHashMap<>(0);

    /** With serial callbacks, one preparation is queued at a time, so that a release or a grant waits for at most one. */
    private final Set<ShardPreparation> unstartedPreparations = new LinkedHashSet<>(0);

    /** The results that wait for the answer to the last report, by shard. */
    private final Map<Integer, ReportPreparationsRequest.Result> unsentResults = new LinkedHashMap<>(0);

    private boolean isSerialCallbackQueued;
    private boolean isReporting;
    private long lastPreparedNanos = Long.MIN_VALUE;

    MemberPreparations(DefaultShardMembership membership) {
        this.membership = membership;
    }

    @Nullable
    ShardPreparation findPreparation(int shard) {
        return preparations.get(shard);
    }

    long getLastPreparedNanos() {
        return lastPreparedNanos;
    }

    /** With {@code isComplete}, also ends the preparations that {@code list} lacks. */
    void applyList(PreparationList list, boolean isComplete) {
        if (isComplete) {
            Set<Integer> listedShards = new HashSet<>(list.getShardsList());
            List.copyOf(preparations.keySet()).stream()
                    .filter(shard -> !listedShards.contains(shard))
                    .forEach(this::endPreparation);
        }
        for (int position = 0; position < Math.min(list.getShardsCount(), list.getIdsCount()); position++) {
            int shard = list.getShards(position);
            long id = list.getIds(position);
            ShardPreparation current = preparations.get(shard);
            if (current != null && current.id == id) {
                continue;
            }
            endPreparation(shard);
            if (id != 0 && shard >= 0 && shard < Limits.MAX_SHARD_COUNT) {
                addPreparation(shard, id);
            }
        }
    }

    /** Ends {@code preparation}, if it is current, and repeats it after the grant that another membership of the worker has received. */
    void restartPreparation(ShardPreparation preparation) {
        if (isCurrent(preparation)) {
            endPreparation(preparation.shard);
            addPreparation(preparation.shard, preparation.id);
        }
    }

    private void addPreparation(int shard, long id) {
        ShardPreparation preparation = new ShardPreparation(membership, shard, id);
        preparations.put(shard, preparation);
        ShardRegistry.Predecessors predecessors = membership.getRegistry().addPreparation(preparation);
        // The worker has the state of a shard that it serves, and the set ends that grant only after this result.
        if (predecessors.holders().stream()
                .anyMatch(holder -> holder.getOwnership().isLeader())) {
            addResult(preparation, true);
        }
        Signal.allOf(Stream.concat(predecessors.holders().stream(), predecessors.preparations().stream())
                        .map(ShardCallbackQueue.Owner::getFinished)
                        .toList())
                .addListener(failure -> {
                    if (isCurrent(preparation)) {
                        unstartedPreparations.add(preparation);
                        startPreparations();
                    }
                });
    }

    private boolean isCurrent(ShardPreparation preparation) {
        return preparation.equals(preparations.get(preparation.shard));
    }

    void endPreparations() {
        List.copyOf(preparations.keySet()).forEach(this::endPreparation);
    }

    private void endPreparation(int shard) {
        ShardPreparation preparation = preparations.remove(shard);
        if (preparation != null) {
            unstartedPreparations.remove(preparation);
            unsentResults.remove(shard);
            preparation.end();
        }
    }

    private void startPreparations() {
        while (!unstartedPreparations.isEmpty() && !isSerialCallbackQueued) {
            ShardPreparation preparation = unstartedPreparations.iterator().next();
            unstartedPreparations.remove(preparation);
            isSerialCallbackQueued = !membership.getOptions().hasParallelCallbacks();
            preparation.start(this::onCallbackReturned, isPrepared -> addResult(preparation, isPrepared));
        }
    }

    private void onCallbackReturned() {
        isSerialCallbackQueued = false;
        startPreparations();
    }

    private void addResult(ShardPreparation preparation, boolean isPrepared) {
        if (isPrepared) {
            lastPreparedNanos = membership.getSession().getContext().getNowNanos();
        }
        if (isCurrent(preparation)) {
            unsentResults.put(
                    preparation.shard,
                    ReportPreparationsRequest.Result.newBuilder()
                            .setShard(preparation.shard)
                            .setId(preparation.id)
                            .setFailed(!isPrepared)
                            .build());
            sendResults();
        }
    }

    private void sendResults() {
        if (isReporting || unsentResults.isEmpty()) {
            return;
        }
        isReporting = true;
        ReportPreparationsRequest.Builder request = ReportPreparationsRequest.newBuilder()
                .setShardSet(membership.getSetId().shardSet())
                .setSession(membership.getSession().getReference())
                .addAllResults(unsentResults.values());
        unsentResults.clear();
        // After a refusal the preparations time out, and their owners keep the shards.
        membership
                .getSession()
                .executeUntilResponse(
                        Command.newBuilder().setReportPreparations(request).build(),
                        result -> onReportEnded(),
                        failure -> onReportEnded());
    }

    private void onReportEnded() {
        isReporting = false;
        sendResults();
    }
}
