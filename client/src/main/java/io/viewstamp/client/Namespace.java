package io.viewstamp.client;

import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.ShardSetInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One replica group's keys, sessions and elections. Immutable; the {@code with} methods return cheap views. */
public interface Namespace extends KeyValueStore {
    String getName();

    /** Returns a view whose operations fail after {@code timeout}, retries included. */
    Namespace withTimeout(Duration timeout);

    /** Returns a view whose writes fail with {@link FencedException} unless {@code token} is the current grant. */
    Namespace withFence(FencingToken token);

    /** Returns a view whose puts create ephemeral keys, which are deleted when {@code session} ends. */
    Namespace withSession(Session session);

    /** Returns a view whose get, getRange and list read at {@code revision}; 0 is the current revision. */
    Namespace atRevision(long revision);

    /** Returns the protocol-level API, with this view's timeout and fence. Its messages name their own session and revision. */
    RawNamespace getRaw();

    /** Opens a session that the client renews until it is closed. */
    CompletableFuture<Session> openSessionAsync(Duration ttl);

    default Session openSession(Duration ttl) {
        return Blocking.call(() -> openSessionAsync(ttl));
    }

    /**
     * Opens a session with {@code ttl}, joins a shard set, and runs {@code handler} for each grant. If the session ends, it
     * joins with a new one. It returns when the client is closed, and when a later process has taken over the instance id. An
     * interrupt hands the shards over. It fails if its first join does, or if a later one is refused.
     */
    void runWorker(
            String shardSet,
            int shardCount,
            String workerName,
            Duration ttl,
            ShardOptions options,
            ShardHandler handler)
            throws InterruptedException;

    /** Returns the sessions of all clients, oldest first. It includes those that exist throughout the call. */
    CompletableFuture<List<SessionOverview>> listSessionsAsync();

    default List<SessionOverview> listSessions() {
        return Blocking.call(this::listSessionsAsync);
    }

    /** Ends any client's session. Successors of its grants wait for the rest of its TTL. Returns the revision. */
    CompletableFuture<Long> revokeSessionAsync(long sessionId);

    default long revokeSession(long sessionId) {
        return Blocking.call(() -> revokeSessionAsync(sessionId));
    }

    CompletableFuture<Optional<Leader>> getLeaderAsync(String election);

    default Optional<Leader> getLeader(String election) {
        return Blocking.call(() -> getLeaderAsync(election));
    }

    /** Reports the current leader, then changes in order. Changes during a failover may be skipped. */
    CompletableFuture<Subscription> observeLeaderAsync(String election, Consumer<Optional<Leader>> listener);

    default Subscription observeLeader(String election, Consumer<Optional<Leader>> listener) {
        return Blocking.call(() -> observeLeaderAsync(election, listener));
    }

    /** Returns the shard sets in the order of their names. */
    CompletableFuture<List<ShardSetOverview>> listShardSetsAsync();

    default List<ShardSetOverview> listShardSets() {
        return Blocking.call(this::listShardSetsAsync);
    }

    /** Reads the workers and shards of a set. Fails with the code NOT_FOUND if it does not exist. */
    CompletableFuture<ShardSetStatus> getShardSetStatusAsync(String shardSet);

    default ShardSetStatus getShardSetStatus(String shardSet) {
        return Blocking.call(() -> getShardSetStatusAsync(shardSet));
    }

    /**
     * Reports the current owners of a set, which need not exist, and then a table after each change. Changes may be
     * merged during a failover and for a slow listener.
     */
    CompletableFuture<Subscription> observeShardSetAsync(String shardSet, StreamListener<ShardOwners> listener);

    default Subscription observeShardSet(String shardSet, StreamListener<ShardOwners> listener) {
        return Blocking.call(() -> observeShardSetAsync(shardSet, listener));
    }

    /** Returns a handle without contacting the cluster. */
    ShardSetAdmin getShardSetAdmin(String shardSet);

    /** Like {@link #getShardSetStatusAsync}, but returns the wire message. */
    CompletableFuture<ShardSetInfo> getShardSetAsync(String shardSet);

    default ShardSetInfo getShardSet(String shardSet) {
        return Blocking.call(() -> getShardSetAsync(shardSet));
    }

    /**
     * Delivers every change in {@code range} from {@code startRevision} on (0 for changes after now), in order and
     * once, across failovers. Completes when the watch is established.
     */
    CompletableFuture<Watch> watchAsync(KeyRange range, long startRevision, WatchListener listener);

    default Watch watch(KeyRange range, long startRevision, WatchListener listener) {
        return Blocking.call(() -> watchAsync(range, startRevision, listener));
    }

    default Watch watch(String prefix, WatchListener listener) {
        return watch(KeyRange.prefix(prefix), 0, listener);
    }

    /** Loads {@code range} into a local cache that a watch keeps current. */
    CompletableFuture<PrefixCache> openCacheAsync(KeyRange range);

    default PrefixCache openCache(String prefix) {
        return Blocking.call(() -> openCacheAsync(KeyRange.prefix(prefix)));
    }

    default CompletableFuture<NamespaceUsage> getUsageAsync() {
        return getInfoAsync()
                .thenApply(info -> new NamespaceUsage(
                        info.getRevision(),
                        info.getKeyCount(),
                        info.getSessionCount(),
                        info.getStoredBytes(),
                        info.getQuotaBytes()));
    }

    default NamespaceUsage getUsage() {
        return Blocking.call(this::getUsageAsync);
    }

    CompletableFuture<NamespaceInfo> getInfoAsync();

    default NamespaceInfo getInfo() {
        return Blocking.call(this::getInfoAsync);
    }
}
