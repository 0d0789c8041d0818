package io.viewstamp.management.gossip;

import io.viewstamp.management.transport.RecordWriter;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.StoredRecord;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of every gossiped item. Merging is commutative and idempotent, so nodes that have seen the same
 * entries hold the same state and have the same hashes. The hashes are maintained incrementally.
 */
public final class EntryStore {
    static final int BUCKET_COUNT = 256;

    /** Receives each entry that became the latest version of its item. */
    public interface Listener {
        /** {@code source} is the node that sent the entry, or null if it is local. */
        void onEntryChanged(Entry entry, @Nullable String source, boolean restored);
    }

    record HashedEntry(Entry entry, long hash) {}

    private final RecordWriter records;
    private final Listener listener;
    private final MessageDigest digest = EntryRules.createDigest();
    private final List<Map<String, HashedEntry>> buckets = new ArrayList<>();
    private final long[] bucketHashes = new long[BUCKET_COUNT];
    private long rootHash;

    public EntryStore(RecordWriter records, Listener listener) {
        this.records = records;
        this.listener = listener;
        for (int index = 0; index < BUCKET_COUNT; index++) {
            buckets.add(new LinkedHashMap<>());
        }
    }

    public void publishEntry(Entry.Builder entry) {
        putEntry(entry.build(), null, false);
    }

    public void mergeEntry(Entry entry, String source) {
        putEntry(entry, source, false);
    }

    public void restoreEntry(Entry entry) {
        putEntry(entry, null, true);
    }

    /** Returns a hash of the whole state. */
    public long getRootHash() {
        return rootHash;
    }

    long getBucketHash(int bucketIndex) {
        return bucketHashes[bucketIndex];
    }

    Collection<HashedEntry> getBucket(int bucketIndex) {
        if (bucketIndex < 0 || bucketIndex >= BUCKET_COUNT) {
            throw new IllegalArgumentException("bucketIndex=" + bucketIndex + " is outside 0.." + (BUCKET_COUNT - 1));
        }
        return buckets.get(bucketIndex).values();
    }

    private void putEntry(Entry received, @Nullable String source, boolean restored) {
        String key = EntryRules.getKey(received);
        int bucketIndex = Math.floorMod(key.hashCode(), BUCKET_COUNT);
        HashedEntry previous = buckets.get(bucketIndex).get(key);
        Entry entry = previous == null ? received : EntryRules.combineEntries(previous.entry(), received);
        int order = previous == null ? 1 : EntryRules.compareVersions(entry, previous.entry());
        if (order < 0 || (order == 0 && previous != null && entry.equals(previous.entry()))) {
            return;
        }
        EntryRules.validateEntry(entry);
        long hash = ByteBuffer.wrap(digest.digest(entry.toByteArray())).getLong();
        // Different entries of equal version are ordered by hash, so that all nodes keep the same one.
        if (order == 0 && previous != null && hash <= previous.hash()) {
            return;
        }
        long hashChange = previous == null ? hash : hash ^ previous.hash();
        bucketHashes[bucketIndex] ^= hashChange;
        rootHash ^= hashChange;
        buckets.get(bucketIndex).put(key, new HashedEntry(entry, hash));
        if (!restored && EntryRules.requiresStorage(previous == null ? null : previous.entry(), entry)) {
            records.storeRecord(key, StoredRecord.newBuilder().setEntry(entry));
        }
        // The source lacks a combined entry too.
        listener.onEntryChanged(entry, entry.equals(received) ? source : null, restored);
    }
}
