package io.viewstamp.statemachine.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.RangeRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders the keys NAME/LEASE of long etcd lock queues by create revision, so that a waiter finds its predecessor without a
 * scan. A queue is indexed at its first such read. The index never influences a result.
 */
public final class QueueIndex {
    private static final int MIN_QUEUE_LENGTH = 64;

    /** An index is built in one step. A longer queue has one only if it has grown since. */
    private static final int MAX_INITIAL_QUEUE_LENGTH = 16_384;

    /** The second tells whether the limit has cut the result. */
    private static final int RESULT_COUNT = 2;

    private static final Comparator<byte[]> CREATION_ORDER =
            Comparator.comparingLong(Records::getCreateRevision).thenComparing(Records::compareKeys);

    private final KeyTree tree;

    /** The ephemeral records by their key up to and including its last slash. */
    private final Map<ByteString, NavigableSet<byte[]>> queuesByPrefix = new HashMap<>();

    QueueIndex(KeyTree tree) {
        this.tree = tree;
    }

    void addEphemeralRecord(byte[] record) {
        NavigableSet<byte[]> queue = findQueue(record);
        if (queue != null) {
            queue.add(record);
        }
    }

    void removeEphemeralRecord(byte[] record) {
        NavigableSet<byte[]> queue = findQueue(record);
        if (queue != null && queue.remove(record) && queue.size() < MIN_QUEUE_LENGTH / 2) {
            queuesByPrefix.remove(getPrefix(record));
        }
    }

    private @Nullable NavigableSet<byte[]> findQueue(byte[] record) {
        return queuesByPrefix.isEmpty() ? null : queuesByPrefix.get(getPrefix(record));
    }

    /** Returns the first two current records of {@code request}, or null if it needs a scan. */
    @Nullable
    List<byte[]> findFirstRecords(RangeRequest request) {
        if (!isQueueRead(request)) {
            return null;
        }

        NavigableSet<byte[]> queue = indexQueue(request);
        if (queue == null) {
            return null;
        }
        long minRevision = request.getMinCreateRevision();
        long lastRevision = Records.getCreateRevision(queue.last());
        long maxRevision = request.getMaxCreateRevision() == 0
                ? lastRevision
                : Math.min(lastRevision, request.getMaxCreateRevision());
        List<byte[]> records = new ArrayList<>();
        while (records.size() < RESULT_COUNT && minRevision <= maxRevision) {
            NavigableSet<byte[]> remaining =
                    queue.subSet(createBound(minRevision), true, createBound(maxRevision + 1), false);
            // Ties are in key order also in a descending result, so that takes one revision at a time.
            long revision = request.getDescending() && !remaining.isEmpty()
                    ? Records.getCreateRevision(remaining.last())
                    : minRevision;
            for (byte[] record = remaining.ceiling(createBound(revision));
                    record != null && records.size() < RESULT_COUNT;
                    record = remaining.higher(record)) {
                records.add(record);
            }
            if (revision == minRevision) {
                break;
            }
            maxRevision = revision - 1;
        }
        return records;
    }

    /** Returns true if no key of the queue of {@code record} is older. Returns false for a long queue that cannot be indexed. */
    public boolean isKnownFirst(byte[] record) {
        ByteString prefix = getPrefix(record);
        if (prefix.isEmpty()) {
            return false;
        }
        ByteString end = prefix.substring(0, prefix.size() - 1).concat(ByteString.copyFrom(new byte[] {'/' + 1}));
        long revision = Records.getCreateRevision(record);
        NavigableSet<byte[]> queue = indexQueue(
                RangeRequest.newBuilder().setKey(prefix).setRangeEnd(end).build());
        if (queue != null) {
            return Records.getCreateRevision(queue.first()) >= revision;
        }
        KeyRange range = KeyRange.of(prefix, end);
        return tree.countRecords(range) < MIN_QUEUE_LENGTH
                && tree.scan(range, false, other -> Records.getCreateRevision(other) >= revision);
    }

    private static boolean isQueueRead(RangeRequest request) {
        ByteString start = request.getKey();
        ByteString end = request.getRangeEnd();
        int lastIndex = start.size() - 1;
        return request.getSortTarget() == RangeRequest.SortTarget.CREATE_REVISION
                && request.getLimit() == 1
                && request.getRevision() == 0
                && request.getMinModRevision() == 0
                && request.getMaxModRevision() == 0
                && lastIndex >= 0
                && end.size() == start.size()
                && start.byteAt(lastIndex) == '/'
                && end.byteAt(lastIndex) == '/' + 1
                && end.startsWith(start.substring(0, lastIndex));
    }

    /** Returns null unless the range is a long queue and has no other keys. */
    private @Nullable NavigableSet<byte[]> indexQueue(RangeRequest request) {
        ByteString prefix = request.getKey();
        KeyRange range = KeyRange.of(prefix, request.getRangeEnd());
        int recordCount = tree.countRecords(range);
        if (!queuesByPrefix.containsKey(prefix)
                && recordCount >= MIN_QUEUE_LENGTH
                && recordCount <= MAX_INITIAL_QUEUE_LENGTH
                && tree.scan(
                        range,
                        false,
                        record -> Records.getSessionId(record) != 0
                                && getPrefix(record).size() == prefix.size())) {
            NavigableSet<byte[]> built = new TreeSet<>(CREATION_ORDER);
            tree.scan(range, false, built::add);
            queuesByPrefix.put(ByteString.copyFrom(range.start), built);
        }
        NavigableSet<byte[]> queue = queuesByPrefix.get(prefix);
        return queue != null && queue.size() == recordCount ? queue : null;
    }

    /** Returns a record that precedes all that were created at {@code revision}. */
    private static byte[] createBound(long revision) {
        return Records.encode(new byte[0], ByteString.EMPTY, revision, 0, 0, 0);
    }

    private static ByteString getPrefix(byte[] record) {
        ByteString key = Records.getKey(record);
        int length = key.size();
        while (length > 0 && key.byteAt(length - 1) != '/') {
            length--;
        }
        return key.substring(0, length);
    }
}
