package io.viewstamp.client;

/** The application's part of {@link Namespace#runWorker}. The calls for one shard never overlap. */
@FunctionalInterface
public interface ShardHandler {
    /**
     * Works on {@code shard} until it is lost, on a thread of its own. The shard moves when this has returned, or at the
     * release timeout after the loss. If it returns or throws before the loss, another worker gets the shard. It must not
     * close the client, which waits for it.
     */
    void serveShard(OwnedShard shard) throws Exception;

    /** As {@link ShardListener#onPrepare}. A worker prepares only if it overrides this method. */
    default void prepareShard(int shard) {}

    /** As {@link ShardListener#onDiscard}. */
    default void discardShard(int shard) {}
}
