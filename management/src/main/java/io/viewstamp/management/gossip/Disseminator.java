package io.viewstamp.management.gossip;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.gossip.EntryStore.HashedEntry;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.wire.BucketHashes;
import io.viewstamp.management.wire.Entries;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.EntryHashes;
import io.viewstamp.management.wire.Envelope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads entries. A new entry is flooded to the overlay neighbors. What flooding loses, anti-entropy finds: two nodes
 * compare root hashes, then bucket hashes, then the entry hashes of the buckets that differ.
 */
public final class Disseminator {
    private static final long FLOOD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MAX_ENTRIES_PER_MESSAGE = 500;

    /** A larger batch consists mostly of entries that the peers already have, so it is left to anti-entropy. */
    private static final int MAX_QUEUED_ENTRIES = 256;

    /** Every peer would send a starting node the same entries, so its pings start one exchange per this timeout. */
    private static final long FIRST_EXCHANGE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** Limits duplicate entries from the peers that connect after a split. Below {@link Prober}'s tick. */
    private static final long EXCHANGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record QueuedEntry(Entry entry, @Nullable String source) {}

    private final ManagerHost host;
    private final Messenger messenger;
    private final EntryStore store;
    private final Membership membership;
    private final Runnable onExchangeCompleted;
    private final Map<String, QueuedEntry> queue = new LinkedHashMap<>();

    /** True once this node has held everything that some peer held. */
    private boolean exchangeCompleted;

    private long nextExchangeNanos;

    public Disseminator(
            ManagerHost host,
            Messenger messenger,
            EntryStore store,
            Membership membership,
            Runnable onExchangeCompleted) {
        this.onExchangeCompleted = onExchangeCompleted;
        this.host = host;
        this.messenger = messenger;
        this.store = store;
        this.membership = membership;
        nextExchangeNanos = host.getNanoTime();
    }

    public void floodEntry(Entry entry, @Nullable String source) {
        if (queue.isEmpty()) {
            host.schedule(FLOOD_DELAY_NANOS, this::flushQueue);
        }
        if (queue.size() < MAX_QUEUED_ENTRIES) {
            queue.put(EntryRules.getKey(entry), new QueuedEntry(entry, source));
        }
    }

    public void onRootHash(String sender, long rootHash) {
        if (rootHash == store.getRootHash()) {
            completeExchange();
        } else if (host.getNanoTime() - nextExchangeNanos >= 0) {
            nextExchangeNanos =
                    host.getNanoTime() + (exchangeCompleted ? EXCHANGE_INTERVAL_NANOS : FIRST_EXCHANGE_TIMEOUT_NANOS);
            sendBucketHashes(List.of(sender));
        }
    }

    /** Returns all entries of the buckets that differ from {@code hashes}. */
    public Entries listDifferences(BucketHashes hashes) {
        checkBucketCount(hashes);
        Entries.Builder entries = Entries.newBuilder();
        for (int index = 0; index < EntryStore.BUCKET_COUNT; index++) {
            if (hashes.getHashes(index) != store.getBucketHash(index)) {
                store.getBucket(index).forEach(item -> entries.addEntries(item.entry()));
            }
        }
        return entries.build();
    }

    private static void checkBucketCount(BucketHashes hashes) {
        if (hashes.getHashesCount() != EntryStore.BUCKET_COUNT) {
            throw new IllegalArgumentException(
                    "bucket hash count=" + hashes.getHashesCount() + " must be " + EntryStore.BUCKET_COUNT);
        }
    }

    public void onBucketHashes(String sender, BucketHashes hashes) {
        checkBucketCount(hashes);
        if (Collections.frequency(hashes.getHashesList(), 0L) > EntryStore.BUCKET_COUNT / 2) {
            sendEntries(sender, listStartEntries(sender, hashes));
        }
        EntryHashes.Builder offer = EntryHashes.newBuilder();
        for (int index = 0; index < EntryStore.BUCKET_COUNT; index++) {
            if (hashes.getHashes(index) != store.getBucketHash(index)) {
                offer.addBuckets(index);
                store.getBucket(index).forEach(item -> offer.addHashes(item.hash()));
            }
        }
        messenger.send(sender, Envelope.newBuilder().setEntryOffer(offer));
    }

    /** Returns what a node with an empty disk needs to start its recovery, of the entries in its empty buckets. */
    private List<Entry> listStartEntries(String node, BucketHashes hashes) {
        return IntStream.range(0, EntryStore.BUCKET_COUNT)
                .filter(index -> hashes.getHashes(index) == 0)
                .mapToObj(store::getBucket)
                .flatMap(Collection::stream)
                .map(HashedEntry::entry)
                .filter(entry ->
                        entry.hasMember() || entry.getGroup().getMembersList().contains(node))
                .toList();
    }

    public void onEntryOffer(String sender, EntryHashes offer) {
        Set<Long> missingHashes = new LinkedHashSet<>(offer.getHashesList());
        List<Entry> notOffered = new ArrayList<>();
        for (HashedEntry item : listEntries(offer)) {
            if (!missingHashes.remove(item.hash())) {
                notOffered.add(item.entry());
            }
        }
        sendEntries(sender, notOffered);
        if (missingHashes.isEmpty()) {
            completeExchange();
        } else {
            EntryHashes.Builder request = offer.toBuilder().clearHashes().addAllHashes(missingHashes);
            messenger.send(sender, Envelope.newBuilder().setEntryRequest(request));
        }
    }

    public void onEntryRequest(String sender, EntryHashes request) {
        Set<Long> requestedHashes = new HashSet<>(request.getHashesList());
        List<Entry> entries = listEntries(request).stream()
                .filter(item -> requestedHashes.contains(item.hash()))
                .map(HashedEntry::entry)
                .toList();
        sendEntries(sender, entries);
        messenger.send(
                sender, Envelope.newBuilder().setEntries(Entries.newBuilder().setCompletesExchange(true)));
    }

    public void onEntries(String sender, Entries entries) {
        for (Entry entry : entries.getEntriesList()) {
            store.mergeEntry(entry, sender);
        }
        if (entries.getCompletesExchange()) {
            completeExchange();
        }
    }

    private void completeExchange() {
        exchangeCompleted = true;
        onExchangeCompleted.run();
    }

    public void sendEntries(String node, List<Entry> entries) {
        for (int start = 0; start < entries.size(); start += MAX_ENTRIES_PER_MESSAGE) {
            List<Entry> batch = entries.subList(start, Math.min(entries.size(), start + MAX_ENTRIES_PER_MESSAGE));
            messenger.send(
                    node, Envelope.newBuilder().setEntries(Entries.newBuilder().addAllEntries(batch)));
        }
    }

    private List<HashedEntry> listEntries(EntryHashes selection) {
        return selection.getBucketsList().stream()
                .distinct()
                .flatMap(index -> store.getBucket(index).stream())
                .toList();
    }

    private void flushQueue() {
        List<QueuedEntry> batch = List.copyOf(queue.values());
        queue.clear();
        if (batch.size() == MAX_QUEUED_ENTRIES) {
            sendBucketHashes(membership.getNeighbors());
            return;
        }
        for (String neighbor : membership.getNeighbors()) {
            List<Entry> entries = batch.stream()
                    .filter(item -> !neighbor.equals(item.source()))
                    .map(QueuedEntry::entry)
                    .toList();
            sendEntries(neighbor, entries);
        }
    }

    private void sendBucketHashes(List<String> nodes) {
        messenger.sendToAll(nodes, Envelope.newBuilder().setBucketHashes(createBucketHashes()));
    }

    public BucketHashes createBucketHashes() {
        BucketHashes.Builder hashes = BucketHashes.newBuilder();
        for (int index = 0; index < EntryStore.BUCKET_COUNT; index++) {
            hashes.addHashes(store.getBucketHash(index));
        }
        return hashes.build();
    }
}
