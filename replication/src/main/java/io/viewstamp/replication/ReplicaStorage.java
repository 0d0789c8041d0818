package io.viewstamp.replication;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one replica: opaque metadata, a checkpoint, the log after it and a commit number. Each write
 * is atomic, and writes become durable in call order. Each returns a positive, increasing write sequence for
 * {@link Replica#onDurable}. Neither side modifies an array or list after the call.
 */
public interface ReplicaStorage {
    /**
     * Replaces the log from {@code firstOpNumber} on with {@code entries}, which may be empty, as may each entry.
     *
     * @param metadata replaces the stored metadata unless null
     * @param firstOpNumber above the checkpoint's op-number, and at most one above the last stored op-number
     */
    long append(byte @Nullable [] metadata, long firstOpNumber, List<byte[]> entries, long commitNumber);

    /**
     * Replaces everything; a new replica's first write. Other checkpoints up to the previous one are obsolete once
     * this write is durable, and all of them if {@code checkpointOpNumber} is 0.
     *
     * @param checkpointOpNumber names a durable checkpoint, or is 0 for the initial state
     * @param entries the log from {@code checkpointOpNumber + 1} on
     */
    long rewrite(byte[] metadata, long checkpointOpNumber, List<byte[]> entries, long commitNumber);

    /**
     * Offers a compact copy to an implementation that keeps its entries in memory. {@code reader} returns each stored
     * entry up to {@code lastOpNumber}, until the next {@link #rewrite}; no {@link #append} replaces one of them.
     */
    default void onEntriesPacked(long lastOpNumber, LongFunction<byte[]> reader) {}
}
