package io.viewstamp.statemachine.keys;

import static java.util.Objects.requireNonNull;

import io.viewstamp.collections.LongDeque;
import io.viewstamp.collections.PackedDeque;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes of keys since the compaction revision, oldest first. It is the event log of watches, the undo log of
 * reads at a past revision, and the undo log of a failed transaction. A change stores only the state that it replaced:
 * its result is the current record, or what the key's next change replaced.
 */
public final class History {
    /** Three longs in rings that are partly empty, and the {@link HistoryIndex}. */
    public static final int CHANGE_OVERHEAD_BYTES = 40;

    /** A deletion subtracts from this the number of deletions that directly precede it in its revision. */
    private static final long RESULT_IS_TOMBSTONE = -(1L << 40);

    /** The next 2^32 lower values mean the same, and carry a hash of the key; see {@link #tagCurrentResult}. */
    private static final long RESULT_IS_CURRENT = -2;

    /** One change of one key; valid until the next change. */
    public static final class Change {
        public final long revision;
        /** A tombstone for a deletion. */
        public final byte[] record;

        public final byte @Nullable [] previous;

        private Change(byte[] record, byte @Nullable [] previous) {
            this.revision = Records.getModRevision(record);
            this.record = record;
            this.previous = previous;
        }
    }

    /** The revisions and replaced states at one moment, by sequence number. Any thread may read them. */
    public record Capture(LongDeque revisions, PackedDeque.Snapshot replacedRecords) {}

    private final KeyTree tree;

    // Parallel deques. Their index is a change's sequence number, which a compaction does not alter.
    private final LongDeque revisions = new LongDeque(0);
    private final PackedDeque replacedRecords = new PackedDeque(0);
    /** The sequence number of the change that replaced the result, or one of the two constants. */
    private final LongDeque successors = new LongDeque(0);

    // Each revision from this one on has exactly one change, so its sequence number needs no search.
    private long firstDenseRevision = Long.MAX_VALUE;
    private long firstDenseSequence;

    /** Creates an empty history; {@code tree} holds the result of each key's last change. */
    History(KeyTree tree) {
        this.tree = tree;
    }

    public int getChangeCount() {
        return revisions.getSize();
    }

    public long getRevision(int index) {
        return revisions.get(toSequence(index));
    }

    /** Returns a record with the key of a change, without the cost of copying a value. Its other fields are arbitrary. */
    public byte[] getKeyRecord(int index) {
        long sequence = toSequence(index);
        return replacedRecords.getPrefix(
                sequence, Records.getKeyEnd(replacedRecords.getPrefix(sequence, Records.HEADER_BYTES)));
    }

    /** Returns the state before a change; a tombstone if the key was absent. */
    byte[] getReplacedRecord(int index) {
        return replacedRecords.get(toSequence(index));
    }

    boolean isDeletion(int index) {
        return successors.get(toSequence(index)) <= RESULT_IS_TOMBSTONE;
    }

    public Change getChange(int index) {
        long sequence = toSequence(index);
        return createChange(sequence, replacedRecords.get(sequence));
    }

    private Change createChange(long sequence, byte[] replaced) {
        long successor = successors.get(sequence);
        byte[] result;
        if (successor <= RESULT_IS_TOMBSTONE) {
            result = Records.encodeTombstone(replaced, revisions.get(sequence));
        } else if (successor <= RESULT_IS_CURRENT) {
            result = requireNonNull(tree.get(Records.copyKey(replaced)));
        } else {
            result = replacedRecords.get(successor);
        }
        return new Change(result, Records.isTombstone(replaced) ? null : replaced);
    }

    /** Returns the memory of the changes from {@code index} on. */
    public long getBytesFrom(int index) {
        return replacedRecords.getBytesFrom(toSequence(index))
                + (long) CHANGE_OVERHEAD_BYTES * (getChangeCount() - index);
    }

    /** Returns the memory of the compacted changes that open snapshots still have. */
    long getRetainedBytes() {
        return replacedRecords.getRetainedBytes();
    }

    /** Appends a change. {@code replaced} is copied, and is a tombstone with revision 0 if the key was absent. */
    public void append(long revision, byte[] replaced, boolean isDeletion) {
        append(revision, replaced, isDeletion, false);
    }

    /** Appends a change. With {@code isShared}, a snapshot keeps {@code replaced} in memory, so it is not copied. */
    void append(long revision, byte[] replaced, boolean isDeletion, boolean isShared) {
        if (!Records.isTombstone(replaced)) {
            replaceSuccessor(replaced, RESULT_IS_CURRENT, revisions.getEndIndex());
        }
        boolean isFirstOfRevision = getChangeCount() == 0 || getRevision(getChangeCount() - 1) != revision;
        if (!isFirstOfRevision) {
            firstDenseRevision = Long.MAX_VALUE;
        } else if (revision - firstDenseRevision != revisions.getEndIndex() - firstDenseSequence) {
            firstDenseRevision = revision;
            firstDenseSequence = revisions.getEndIndex();
        }
        revisions.addLast(revision);
        if (isShared) {
            replacedRecords.addLastByReference(replaced);
        } else {
            replacedRecords.addLast(replaced);
        }
        if (isDeletion) {
            long preceding = isFirstOfRevision ? RESULT_IS_CURRENT : successors.get(successors.getEndIndex() - 1);
            successors.addLast(Math.min(RESULT_IS_TOMBSTONE, preceding - 1));
        } else {
            successors.addLast(isFirstOfRevision ? RESULT_IS_CURRENT : tagCurrentResult(replaced));
        }
    }

    /** Lets a search within a revision skip other keys without copying them. Its first change needs no tag. */
    private static long tagCurrentResult(byte[] record) {
        return RESULT_IS_CURRENT
                - 1
                - Integer.toUnsignedLong(Records.getKey(record).hashCode());
    }

    /** Removes the last change, which the tree must still contain. A record that a snapshot shares is not copied. */
    Change removeLast() {
        long sequence = revisions.getEndIndex() - 1;
        Change change = createChange(sequence, replacedRecords.getOriginal(sequence));
        firstDenseRevision = Long.MAX_VALUE;
        revisions.removeFrom(sequence);
        replacedRecords.removeLast();
        successors.removeFrom(sequence);
        if (change.previous != null) {
            replaceSuccessor(change.previous, sequence, tagCurrentResult(change.previous));
        }
        return change;
    }

    /** Updates the change that resulted in {@code record}, unless that change is compacted. */
    private void replaceSuccessor(byte[] record, long oldSuccessor, long newSuccessor) {
        long revision = Records.getModRevision(record);
        if (revision >= firstDenseRevision) {
            long sequence = firstDenseSequence + (revision - firstDenseRevision);
            if (sequence >= revisions.getFirstIndex() && sequence < revisions.getEndIndex()) {
                successors.set(sequence, newSuccessor);
            }
            return;
        }
        long expected = oldSuccessor;
        int index = findRevision(revision + 1) - 1;
        while (index >= 0 && getRevision(index) == revision) {
            long successor = successors.get(toSequence(index));
            if (successor <= RESULT_IS_TOMBSTONE) {
                index -= (int) (RESULT_IS_TOMBSTONE - successor) + 1;
                continue;
            }
            // A compaction removes whole revisions, so the first change of a revision is the last candidate.
            boolean isLastCandidate = index == 0 || getRevision(index - 1) != revision;
            if (!isLastCandidate && expected == RESULT_IS_CURRENT) {
                expected = tagCurrentResult(record);
            }
            if (isLastCandidate || (successor == expected && Records.compareKeys(getKeyRecord(index), record) == 0)) {
                successors.set(toSequence(index), newSuccessor);
                return;
            }
            index--;
        }
    }

    void removeBefore(long revision) {
        long sequence = toSequence(findRevision(revision));
        revisions.removeBefore(sequence);
        replacedRecords.removeBefore(sequence);
        successors.removeBefore(sequence);
    }

    int toIndex(long sequence) {
        return (int) (sequence - revisions.getFirstIndex());
    }

    long toSequence(int index) {
        return revisions.getFirstIndex() + index;
    }

    /** Returns the index of the first change at or after {@code revision}, or the change count. */
    public int findRevision(long revision) {
        int count = getChangeCount();
        if (count == 0 || revision <= getRevision(0)) {
            return 0;
        }
        // Exact if each later revision has one change.
        int estimate = Math.clamp(count - 1 - (getRevision(count - 1) - revision), 1, count);
        if (getRevision(estimate - 1) < revision && (estimate == count || getRevision(estimate) >= revision)) {
            return estimate;
        }
        return findFirst(count, index -> getRevision(index) >= revision);
    }

    /** Returns the lowest index from which the changes take at most {@code maxBytes}. */
    public int findSuffix(long maxBytes) {
        return findFirst(getChangeCount(), index -> getBytesFrom(index) <= maxBytes);
    }

    /** Returns the lowest index below {@code count} for which the condition holds, or {@code count}. */
    public static int findFirst(int count, IntPredicate monotonicCondition) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (monotonicCondition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    public Capture takeSnapshot() {
        return new Capture(revisions.copy(), replacedRecords.takeSnapshot());
    }
}
