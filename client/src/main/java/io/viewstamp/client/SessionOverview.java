package io.viewstamp.client;

import java.time.Duration;
import java.util.List;

/**
 * A session of any client, or a lease of the etcd API.
 *
 * @param holder its worker name in its first shard set, or else its value in its first election, or else empty
 * @param electionCount the elections and shards that it leads or waits for
 * @param shardSets the first 16 sets of which it is a member
 */
public record SessionOverview(long id, Duration ttl, String holder, int electionCount, List<String> shardSets) {}
