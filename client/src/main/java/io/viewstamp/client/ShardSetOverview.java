package io.viewstamp.client;

/**
 * The counters of one shard set.
 *
 * @param unownedShardCount includes the reserved shards
 * @param releasingShardCount includes the stuck shards
 * @param missingStandbyShardCount the shards with fewer standbys than configured
 */
public record ShardSetOverview(
        String name,
        int shardCount,
        int memberCount,
        int unownedShardCount,
        int reservedShardCount,
        int releasingShardCount,
        int stuckShardCount,
        int stuckMemberCount,
        int preparingShardCount,
        int missingStandbyShardCount) {}
