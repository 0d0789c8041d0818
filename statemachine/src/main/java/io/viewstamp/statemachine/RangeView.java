package io.viewstamp.statemachine;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.SequencedCollection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a range at one revision; valid until the next change.
 *
 * @param pastRecords in key order, the state at that revision of each key that has changed since; a tombstone if absent
 * @param countCorrections add up to the range's key count at that revision minus its current one
 */
record RangeView(
        KeyTree tree, KeyRange range, SequencedCollection<byte[]> pastRecords, Collection<Integer> countCorrections) {
    static RangeView ofCurrentRecords(KeyTree tree, KeyRange range) {
        return new RangeView(tree, range, List.of(), List.of());
    }

    int countRecords() {
        int count = tree.countRecords(range);
        for (int correction : countCorrections) {
            count += correction;
        }
        return count;
    }

    /** Visits records in key order until {@code visitor} returns false, in which case the result is false. */
    boolean scan(boolean descending, Predicate<byte[]> visitor) {
        if (pastRecords.isEmpty()) {
            return tree.scan(range, descending, visitor);
        }
        Merger merger = new Merger((descending ? pastRecords.reversed() : pastRecords).iterator(), descending, visitor);
        return tree.scan(range, descending, merger::visitUpTo) && merger.visitUpTo(null);
    }

    /** Merges the past records into a scan of the current ones, which they replace. */
    private static final class Merger {
        private final Iterator<byte[]> pastRecords;
        private final boolean descending;
        private final Predicate<byte[]> visitor;
        private byte @Nullable [] nextPastRecord;

        Merger(Iterator<byte[]> pastRecords, boolean descending, Predicate<byte[]> visitor) {
            this.pastRecords = pastRecords;
            this.descending = descending;
            this.visitor = visitor;
            this.nextPastRecord = pastRecords.next();
        }

        /** Visits all keys up to and including that of {@code current}; with null, all that remain. */
        boolean visitUpTo(byte @Nullable [] current) {
            while (nextPastRecord != null) {
                byte[] past = nextPastRecord;
                int order = current == null
                        ? -1
                        : (descending ? Records.compareKeys(current, past) : Records.compareKeys(past, current));
                if (order > 0) {
                    break;
                }
                nextPastRecord = pastRecords.hasNext() ? pastRecords.next() : null;
                if (!Records.isTombstone(past) && !visitor.test(past)) {
                    return false;
                }
                if (order == 0) {
                    return true;
                }
            }
            return current == null || visitor.test(current);
        }
    }
}
