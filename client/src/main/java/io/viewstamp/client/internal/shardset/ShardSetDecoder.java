package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.ShardSetOverview;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.client.ShardSetStatus.Shard;
import io.viewstamp.client.ShardSetStatus.ShardState;
import io.viewstamp.client.ShardSetStatus.Worker;
import io.viewstamp.client.ShardSetStatus.WorkerState;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.protocol.ShardStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;

/** Converts the wire messages that describe shard sets, and derives what feature level 1 does not send. */
public final class ShardSetDecoder {
    private ShardSetDecoder() {}

    public static ShardSetOverview toOverview(ShardSetSummary summary) {
        return new ShardSetOverview(
                summary.getShardSet(),
                summary.getShardCount(),
                summary.getMemberCount(),
                summary.getUnownedShardCount(),
                summary.getReservedShardCount(),
                summary.getReleasingShardCount(),
                summary.getStuckShardCount(),
                summary.getStuckMemberCount(),
                summary.getPreparingShardCount(),
                summary.getMissingStandbyShardCount());
    }

    public static ShardSetStatus toStatus(ShardSetInfo info) {
        Map<Long, Integer> ownedCounts = new HashMap<>();
        info.getShardsList().forEach(shard -> ownedCounts.merge(shard.getSessionId(), 1, Integer::sum));
        List<Worker> workers = new ArrayList<>();
        Map<Long, Worker> workersBySession = new HashMap<>();
        for (ShardSetInfo.Member member : info.getMembersList()) {
            Worker worker = toWorker(member, ownedCounts.getOrDefault(member.getSessionId(), 0));
            workers.add(worker);
            workersBySession.put(worker.sessionId(), worker);
        }
        info.getAbsentWorkersList().forEach(member -> workers.add(toWorker(member, 0)));
        List<Shard> shards = new ArrayList<>();
        for (ShardSetInfo.Shard shard : info.getShardsList()) {
            shards.add(new Shard(
                    shards.size(),
                    toShardState(shard),
                    shard.getToken(),
                    Optional.ofNullable(workersBySession.get(shard.getSessionId())),
                    shard.hasAssignedWorkerIndex()
                            ? Optional.of(workers.get(shard.getAssignedWorkerIndex()))
                            : Optional.empty(),
                    shard.hasPinnedWorkerIndex()
                            ? Optional.of(workers.get(shard.getPinnedWorkerIndex()))
                            : Optional.empty(),
                    listStandbys(shard, workers),
                    shard.hasLoad() ? OptionalDouble.of(shard.getLoad()) : OptionalDouble.empty(),
                    shard.getOversized(),
                    Duration.ofMillis(shard.getUnservedMillis())));
        }
        int shardCount = info.getShardCount() == 0 ? shards.size() : info.getShardCount();
        return new ShardSetStatus(
                info.getRevision(),
                shardCount,
                List.copyOf(workers),
                List.copyOf(shards),
                info.getHashesKeys(),
                info.getSettings().getStandbyCount(),
                toStatistics(info.getStatistics()));
    }

    private static List<Worker> listStandbys(ShardSetInfo.Shard shard, List<Worker> workers) {
        return shard.getPreparationsList().stream()
                .filter(ShardSetInfo.Shard.Preparation::getComplete)
                .map(ShardSetInfo.Shard.Preparation::getWorkerIndex)
                .filter(index -> !shard.hasAssignedWorkerIndex() || index != shard.getAssignedWorkerIndex())
                .map(workers::get)
                .toList();
    }

    private static ShardSetStatus.Statistics toStatistics(ShardStatistics statistics) {
        return new ShardSetStatus.Statistics(
                statistics.getLoadRatio() == 0 ? OptionalDouble.empty() : OptionalDouble.of(statistics.getLoadRatio()),
                statistics.getLoadMoveCount(),
                Duration.ofMillis(statistics.getUnservedMillis()));
    }

    private static Worker toWorker(ShardSetInfo.Member member, int ownedCount) {
        boolean hasDetails = member.getWeight() != 0;
        return new Worker(
                member.getValue().toStringUtf8(),
                member.getInstanceId(),
                member.getSessionId(),
                toWorkerState(member.getState()),
                hasDetails ? member.getWeight() : 1,
                member.getMaxShards() == 0 ? OptionalInt.empty() : OptionalInt.of(member.getMaxShards()),
                Duration.ofMillis(member.getRejoinTimeoutMillis()),
                ownedCount,
                hasDetails ? member.getAssignedShardCount() : ownedCount,
                member.getDrained(),
                member.getZone(),
                member.getVersion(),
                member.hasLoad() ? OptionalDouble.of(member.getLoad()) : OptionalDouble.empty(),
                member.getStandbyShardCount(),
                member.getPreparingShardCount());
    }

    private static WorkerState toWorkerState(ShardSetInfo.Member.State state) {
        return switch (state) {
            case ACTIVE -> WorkerState.ACTIVE;
            case DRAINED -> WorkerState.DRAINED;
            case BACKING_OFF -> WorkerState.BACKING_OFF;
            case STUCK -> WorkerState.STUCK;
            case LEAVING -> WorkerState.LEAVING;
            case REPLACED -> WorkerState.REPLACED;
            case ABSENT -> WorkerState.ABSENT;
            case UNRECOGNIZED -> WorkerState.UNKNOWN;
        };
    }

    private static ShardState toShardState(ShardSetInfo.Shard shard) {
        return switch (shard.getState()) {
            case STUCK -> ShardState.STUCK;
            case RESERVED -> ShardState.RESERVED;
            case WAITING -> ShardState.WAITING;
            default -> {
                if (shard.getToken() == 0) {
                    yield ShardState.UNOWNED;
                }
                yield shard.getReleaseRequested() ? ShardState.RELEASING : ShardState.OWNED;
            }
        };
    }
}
