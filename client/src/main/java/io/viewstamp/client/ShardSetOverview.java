package io.viewstamp.client;

/**
 * The counters of one shard set.
 *
 * @param unownedShardCount includes the reserved shards
 * @param releasingShardCount includes the stuck shards
 */
public record ShardSetOverview(
        String name,
        int shardCount,
        int memberCount,
        int unownedShardCount,
        int reservedShardCount,
        int releasingShardCount,
        int stuckShardCount,
        int stuckMemberCount) {}
