package io.viewstamp.testkit.driver;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A session that its client keeps alive. */
public interface DriverSession {
    /** One grant of an election. */
    interface Grant {
        long getToken();

        /** Returns the {@link System#nanoTime} until which the client considers, or considered, itself the leader. */
        long getDeadlineNanos();

        /** Runs {@code callback} when the leadership ends: with true after a resignation or a handoff. */
        void onLost(Consumer<Boolean> callback);

        CompletableFuture<Void> resign();
    }

    /** Completes when this session leads. */
    CompletableFuture<Grant> campaign(String election);

    /**
     * Joins {@code shardSet}. {@code onAcquired} receives the name of each shard's election, and its grant. {@code
     * onReplaced} runs when a successor with the same {@code instanceId} has taken over. An empty {@code instanceId}
     * joins without options.
     */
    default CompletableFuture<?> joinShardSet(
            String shardSet,
            int shardCount,
            String instanceId,
            BiConsumer<String, Grant> onAcquired,
            Runnable onReplaced) {
        throw new UnsupportedOperationException("this system has no shard sets; use shard_set_fraction=0");
    }

    /** Completes exceptionally if the session expires, and normally if it is closed. */
    CompletableFuture<Void> whenEnded();
}
