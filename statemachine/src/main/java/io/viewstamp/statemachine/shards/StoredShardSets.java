package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.shards.ShardRequestValidator.checkCount;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.StoredShardSet;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.elections.ElectionRequestValidator;
import io.viewstamp.statemachine.format.MemberSettings;
import io.viewstamp.statemachine.format.ShardSettingsState;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Exports what operators have configured in shard sets, and imports it into a new namespace as sets whose workers are all absent. */
public final class StoredShardSets {
    /** After a disaster, the workers can need much longer to return than after a deploy. */
    private static final long RESTORED_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(24);

    private StoredShardSets() {}

    public static List<StoredShardSet> exportSets(ShardSets table) {
        TreeMap<String, StoredShardSet.Builder> setsByName = new TreeMap<>();
        for (ShardSettingsState state : table.settings.encodeState()) {
            setsByName.put(state.getShardSet(), StoredShardSet.newBuilder().setSettings(state.getSettings()));
        }
        for (ManagedShardSet shardSet : table.getManagedSets()) {
            List<StoredShardSet.Worker> workers = shardSet.workers.getWorkers().stream()
                    .filter(Worker::hasOperatorSettings)
                    .map(StoredShardSets::exportWorker)
                    .toList();
            if (!workers.isEmpty() || !shardSet.formerShardCounts.isEmpty()) {
                setsByName
                        .computeIfAbsent(shardSet.name, _ -> StoredShardSet.newBuilder())
                        .setShardCount(shardSet.getShardCount())
                        .addAllFormerShardCounts(shardSet.formerShardCounts)
                        .setHashesKeys(shardSet.hashesKeys)
                        .addAllWorkers(workers);
            }
        }
        return setsByName.entrySet().stream()
                .map(entry -> entry.getValue().setShardSet(entry.getKey()).build())
                .toList();
    }

    private static StoredShardSet.Worker exportWorker(Worker worker) {
        return StoredShardSet.Worker.newBuilder()
                .setInstanceId(worker.instanceId)
                .setValue(worker.value)
                .setDrained(worker.isDrained)
                .addAllPinnedShards(worker.pinnedShards)
                .build();
    }

    public static void validateSet(StoredShardSet stored) {
        ShardRequestValidator.validateName(stored.getShardSet());
        ShardRequestValidator.validateSettings(stored.getSettings());
        checkBounds("workers count", stored.getWorkersCount(), 0, stored.getShardCount() == 0 ? 0 : 1);
        checkBounds("shard_count", stored.getShardCount(), 0, Limits.MAX_SHARD_COUNT);
        checkBounds("former_shard_counts count", stored.getFormerShardCountsCount(), 0, Limits.MAX_SHARD_COUNT);
        stored.getFormerShardCountsList()
                .forEach(count -> checkCount("former_shard_counts", count, Limits.MAX_SHARD_COUNT));
        for (StoredShardSet.Worker worker : stored.getWorkersList()) {
            checkBounds("instance_id length", worker.getInstanceId().length(), 0, Limits.MAX_INSTANCE_ID_CHARS);
            ElectionRequestValidator.validateCandidateValue(worker.getValue());
            worker.getPinnedShardsList()
                    .forEach(shard -> checkBounds("pinned_shards", shard, 0, stored.getShardCount() - 1));
        }
    }

    /** Idempotent. Workers with one name and no instance id become one. A new worker's id is {@code opNumber}, as in a join. */
    public static void importSet(ShardSets table, StoredShardSet stored, long opNumber) {
        String name = stored.getShardSet();
        ManagedShardSet shardSet = (ManagedShardSet) table.findShardSet(name);
        if (shardSet != null && shardSet.getShardCount() != stored.getShardCount()) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "shard_count=" + stored.getShardCount() + " differs from an earlier import of shard_set=" + name);
        }
        long addedBytes = table.settings.computeAddedBytes(name, stored.getSettings(), stored.getShardCount())
                + (shardSet == null
                        ? stored.getShardCount() * ElectionBudget.getEntryBytes(name, ByteString.EMPTY)
                        : 0);
        for (StoredShardSet.Worker worker : stored.getWorkersList()) {
            addedBytes += ElectionBudget.getEntryBytes(worker.getInstanceId(), worker.getValue());
        }
        table.budget.checkCapacity(addedBytes);
        table.settings.changeSettings(name, stored.getSettings(), stored.getShardCount());
        if (stored.getShardCount() == 0) {
            return;
        }
        if (shardSet == null) {
            shardSet = (ManagedShardSet) table.addShardSet(name, stored.getShardCount());
            shardSet.formerShardCounts.addAll(stored.getFormerShardCountsList());
            shardSet.hashesKeys = stored.getHashesKeys();
            shardSet.isAbandoned = true;
            shardSet.startRetentionTimer(RESTORED_RETENTION_MILLIS);
        }
        if (stored.getWorkersCount() > 0) {
            importWorker(shardSet, stored.getWorkers(0), opNumber);
        }
        shardSet.markDirty();
    }

    private static void importWorker(ManagedShardSet shardSet, StoredShardSet.Worker stored, long opNumber) {
        Worker worker = shardSet.workers.findWorker(stored.getInstanceId(), stored.getValue());
        if (worker == null) {
            MemberSettings settings = MemberSettings.newBuilder()
                    .setId(opNumber)
                    .setInstanceId(stored.getInstanceId())
                    .setValue(stored.getValue())
                    .build();
            worker = shardSet.workers.createWorker(
                    settings, new Worker.Capacity(1, Limits.MAX_SHARD_COUNT, Limits.MAX_SHARD_COUNT), opNumber);
        }
        worker.isDrained |= stored.getDrained();
        shardSet.workers.markAbsent(worker);
        for (int shard : stored.getPinnedShardsList()) {
            shardSet.assignment.setPinnedWorker(shardSet.assignment.shards.get(shard), worker);
        }
    }
}
