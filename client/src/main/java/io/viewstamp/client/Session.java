package io.viewstamp.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * A lease that the client renews, and that owns candidacies, shards and ephemeral keys. It ends when it is closed,
 * when the cluster reports its end, or when the cluster keeps refusing its stream of grants or a resignation. So
 * it survives an outage longer than its TTL if the cluster still has it.
 */
public interface Session extends AutoCloseable {
    long getId();

    Duration getTtl();

    /** True until the session is closed or known to have ended. */
    boolean isOpen();

    /**
     * Returns the {@link System#nanoTime} at which this session's grants are lost unless a renewal extends it. Unlike
     * {@link Leadership#getDeadlineNanos}, it also applies during a handoff.
     */
    long getDeadlineNanos();

    /** Completes normally after a close, and with a {@link SessionEndedException} after any other end. */
    CompletableFuture<Void> whenEnded();

    /**
     * Joins the election's FIFO queue and completes when this session leads. No timeout applies. Cancelling the
     * future withdraws the candidacy. A session has at most one campaign or leadership per election.
     */
    CompletableFuture<Leadership> campaignAsync(String election, ByteString value);

    default CompletableFuture<Leadership> campaignAsync(String election, String value) {
        return campaignAsync(election, Utf8.encodeString(value));
    }

    default CompletableFuture<Leadership> campaignAsync(String election, byte[] value) {
        return campaignAsync(election, ByteString.copyFrom(value));
    }

    /** Blocks until this session leads. An interrupt withdraws the candidacy. */
    default Leadership campaign(String election, String value) {
        return Blocking.call(() -> campaignAsync(election, value));
    }

    /** Campaigns, but withdraws and returns an empty result after {@code timeout}. */
    CompletableFuture<Optional<Leadership>> tryCampaignAsync(String election, ByteString value, Duration timeout);

    default CompletableFuture<Optional<Leadership>> tryCampaignAsync(String election, String value, Duration timeout) {
        return tryCampaignAsync(election, Utf8.encodeString(value), timeout);
    }

    default CompletableFuture<Optional<Leadership>> tryCampaignAsync(String election, byte[] value, Duration timeout) {
        return tryCampaignAsync(election, ByteString.copyFrom(value), timeout);
    }

    default Optional<Leadership> tryCampaign(String election, String value, Duration timeout) {
        return Blocking.call(() -> tryCampaignAsync(election, Utf8.encodeString(value), timeout));
    }

    /**
     * Joins a set of {@code shardCount} shards. {@code listener} may run before the future completes. By default its
     * callbacks for different shards run in parallel.
     */
    CompletableFuture<ShardMembership> joinShardSetAsync(
            String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener);

    default ShardMembership joinShardSet(
            String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener) {
        return Blocking.call(() -> joinShardSetAsync(shardSet, shardCount, workerName, options, listener));
    }

    /**
     * Joins with the default options, except that the callbacks of {@code listener} run one at a time, and that it gets
     * only shards below {@code shardCount}, also after a resize.
     */
    default CompletableFuture<ShardMembership> joinShardSetAsync(
            String shardSet, int shardCount, String workerName, ShardListener listener) {
        return joinShardSetAsync(
                shardSet,
                shardCount,
                workerName,
                ShardOptions.defaults().withParallelCallbacks(false).withResizeAccepted(false),
                listener);
    }

    default ShardMembership joinShardSet(String shardSet, int shardCount, String workerName, ShardListener listener) {
        return Blocking.call(() -> joinShardSetAsync(shardSet, shardCount, workerName, listener));
    }

    /**
     * Stops leading, waits for {@link ShardListener#onReleased} of each shard, then ends the session. It waits for the
     * callbacks also if the session has already ended. The client's timeout starts after them. If a callback hangs and keeps
     * shards, the future fails with an unknown outcome, and the close continues when that callback returns.
     */
    CompletableFuture<Void> closeAsync();

    /** Like {@link #closeAsync}, but ignores an unreachable cluster, where the session expires by itself. */
    @Override
    default void close() {
        try {
            Blocking.call(this::closeAsync);
        } catch (ViewstampException e) {
            LoggerFactory.getLogger(Session.class)
                    .warn("close of session {} is unconfirmed: {}", getId(), e.getMessage());
        }
    }
}
