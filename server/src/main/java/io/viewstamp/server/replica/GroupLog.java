package io.viewstamp.server.replica;

import io.viewstamp.replication.ReplicaStorage;
import io.viewstamp.replication.StoredReplica;
import io.viewstamp.replication.StoredReplica.Condition;
import io.viewstamp.storage.GroupStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The WAL records of one group. It keeps references to the immutable entries that it has written, so a failed replica
 * can be rebuilt from exactly what the disk holds without replaying the WAL that all groups share.
 */
public final class GroupLog implements ReplicaStorage {
    private final GroupStorage storage;
    private final DurabilityQueue durability;
    private final LongConsumer onDurable;
    private long lastWriteSequence;
    private boolean rewriteRequested;

    private Condition condition = Condition.CURRENT;
    private byte @Nullable [] metadata;
    private long checkpointOpNumber;
    private long commitNumber;

    // The log after the checkpoint: packedEntries up to packedOpNumber, then entries.
    private @Nullable LongFunction<byte[]> packedEntries;
    private long packedOpNumber;
    private List<byte[]> entries = new ArrayList<>();

    public GroupLog(GroupStorage storage, DurabilityQueue durability, LongConsumer onDurable) {
        this.storage = storage;
        this.durability = durability;
        this.onDurable = onDurable;
    }

    public void setStoredState(StoredReplica stored) {
        condition = stored.condition();
        metadata = stored.metadata();
        checkpointOpNumber = stored.checkpointOpNumber();
        packedEntries = null;
        packedOpNumber = checkpointOpNumber;
        entries = new ArrayList<>(stored.entries());
        commitNumber = stored.commitNumber();
    }

    /** Returns what a restart would find once all writes are durable, or null if nothing was ever written. */
    @Nullable
    public StoredReplica getStoredState() {
        if (metadata == null) {
            return null;
        }
        List<byte[]> allEntries = new ArrayList<>();
        for (long opNumber = checkpointOpNumber + 1; opNumber <= packedOpNumber; opNumber++) {
            allEntries.add(Objects.requireNonNull(packedEntries).apply(opNumber));
        }
        allEntries.addAll(entries);
        return new StoredReplica(condition, metadata, checkpointOpNumber, allEntries, commitNumber);
    }

    /** Keeps only the metadata, so that the next replica starts as one with a corrupt disk. */
    public void discardState() {
        setStoredState(new StoredReplica(Condition.CORRUPT, Objects.requireNonNull(metadata), 0, List.of(), 0));
    }

    long getCheckpointOpNumber() {
        return checkpointOpNumber;
    }

    /** Returns true from the WAL's request to free old segments until the next rewrite. */
    boolean isRewriteRequested() {
        return rewriteRequested;
    }

    public void requestRewrite() {
        rewriteRequested = true;
    }

    /** Runs {@code action} later, once all writes so far are durable. */
    public void awaitDurable(Runnable action) {
        durability.await(lastWriteSequence, _ -> action.run());
    }

    @Override
    public long append(byte @Nullable [] newMetadata, long firstOpNumber, List<byte[]> newEntries, long newCommit) {
        long keptCount = firstOpNumber - packedOpNumber - 1;
        if (keptCount < 0 || keptCount > entries.size()) {
            throw new IllegalArgumentException("firstOpNumber=" + firstOpNumber + " is outside the log of "
                    + entries.size() + " entries after packedOpNumber=" + packedOpNumber);
        }
        long sequence = storage.append(newMetadata, firstOpNumber, newEntries, newCommit);
        if (keptCount < entries.size()) {
            entries.subList((int) keptCount, entries.size()).clear();
        }
        entries.addAll(newEntries);
        commitNumber = newCommit;
        if (newMetadata != null) {
            metadata = newMetadata;
            condition = condition == Condition.CORRUPT ? Condition.CORRUPT : Condition.CURRENT;
        }
        return trackWrite(sequence);
    }

    @Override
    public long rewrite(byte[] newMetadata, long newCheckpointOpNumber, List<byte[]> newEntries, long newCommit) {
        long sequence = storage.rewrite(newMetadata, newCheckpointOpNumber, newEntries, newCommit);
        setStoredState(new StoredReplica(Condition.CURRENT, newMetadata, newCheckpointOpNumber, newEntries, newCommit));
        rewriteRequested = false;
        return trackWrite(sequence);
    }

    @Override
    public void onEntriesPacked(long lastOpNumber, LongFunction<byte[]> reader) {
        if (lastOpNumber > packedOpNumber) {
            entries.subList(0, (int) (lastOpNumber - packedOpNumber)).clear();
            packedEntries = reader;
            packedOpNumber = lastOpNumber;
        }
    }

    private long trackWrite(long sequence) {
        lastWriteSequence = sequence;
        durability.await(sequence, onDurable);
        return sequence;
    }
}
