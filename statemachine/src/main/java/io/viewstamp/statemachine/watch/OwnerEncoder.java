package io.viewstamp.statemachine.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.PackedShardOwners;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the entries of one {@link ShardOwnersUpdate}, which must be added in ascending order of their shards. */
final class OwnerEncoder {
    private static final int MAX_UNPACKED_BYTES = 256 * 1024;

    /** Each part names its workers again, so one part holds the largest set unless its workers have few shards each. */
    private static final int MAX_PACKED_BYTES = 1024 * 1024;

    /** An estimate for the three numbers of an entry. */
    private static final int PACKED_ENTRY_BYTES = 7;

    private record WorkerKey(long sessionId, ByteString value) {}

    private final @Nullable ShardSet shardSet;
    private final boolean isPacked;
    private final ShardOwnersUpdate.Builder update = ShardOwnersUpdate.newBuilder();
    private final Map<WorkerKey, Integer> workerNumbers = new HashMap<>();
    private int previousShard;
    private long previousToken;
    private int sizeBytes;

    /** Clients of release 0.3.0 and earlier read only the format that is not {@code isPacked}. */
    OwnerEncoder(@Nullable ShardSet shardSet, boolean isPacked) {
        this.shardSet = shardSet;
        this.isPacked = isPacked;
    }

    boolean isFull() {
        return sizeBytes >= (isPacked ? MAX_PACKED_BYTES : MAX_UNPACKED_BYTES);
    }

    /** Adds the current owner of {@code shard}, or with {@code includesUnowned} that it has none. */
    void addShard(int shard, boolean includesUnowned) {
        Election election =
                shardSet == null || shard >= shardSet.elections.size() ? null : shardSet.elections.get(shard);
        if (shardSet == null || election == null || election.leader == null) {
            if (includesUnowned) {
                addEntry(shard, 0, 0, ByteString.EMPTY, "");
            }
        } else {
            addEntry(
                    shard,
                    election.token,
                    election.leader.id,
                    election.leaderValue,
                    shardSet.getInstanceId(election.leader));
        }
    }

    private void addEntry(int shard, long token, long sessionId, ByteString value, String instanceId) {
        if (!isPacked) {
            ShardOwnersUpdate.Owner owner = ShardOwnersUpdate.Owner.newBuilder()
                    .setShard(shard)
                    .setToken(token)
                    .setSessionId(sessionId)
                    .setValue(value)
                    .setInstanceId(instanceId)
                    .build();
            update.addOwners(owner);
            sizeBytes += owner.getSerializedSize();
            return;
        }
        PackedShardOwners.Builder packed = update.getPackedOwnersBuilder().addShardDeltas(shard - previousShard);
        previousShard = shard;
        sizeBytes += PACKED_ENTRY_BYTES;
        if (token == 0) {
            packed.addWorkerNumbers(0).addTokenDeltas(0);
        } else {
            packed.addWorkerNumbers(workerNumbers.computeIfAbsent(
                            new WorkerKey(sessionId, value), key -> addWorker(key, instanceId)))
                    .addTokenDeltas(token - previousToken);
            previousToken = token;
        }
    }

    private int addWorker(WorkerKey key, String instanceId) {
        PackedShardOwners.Worker worker = PackedShardOwners.Worker.newBuilder()
                .setSessionId(key.sessionId())
                .setValue(key.value())
                .setInstanceId(instanceId)
                .build();
        sizeBytes += worker.getSerializedSize();
        return update.getPackedOwnersBuilder().addWorkers(worker).getWorkersCount();
    }

    byte[] toByteArray() {
        return update.build().toByteArray();
    }
}
