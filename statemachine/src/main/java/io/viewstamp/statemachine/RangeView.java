package io.viewstamp.statemachine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/**
 * The keys of a range at one revision; valid until the next change.
 *
 * @param laterChanges in key order, the first change after that revision of each key in the range that has one
 */
record RangeView(KeyTree tree, KeyRange range, List<History.Change> laterChanges) {
    int countRecords() {
        int count = tree.countRecords(range);
        for (History.Change change : laterChanges) {
            count += (change.previous == null ? 0 : 1) - (tree.get(Records.copyKey(change.record)) == null ? 0 : 1);
        }
        return count;
    }

    /** Visits records in key order until {@code visitor} returns false, in which case the result is false. */
    boolean scan(boolean descending, Predicate<byte[]> visitor) {
        if (laterChanges.isEmpty()) {
            return tree.scan(range, descending, visitor);
        }
        ArrayDeque<History.Change> changes = new ArrayDeque<>(descending ? laterChanges.reversed() : laterChanges);
        boolean proceed = tree.scan(range, descending, record -> {
            while (!changes.isEmpty()) {
                int order = Records.compareKeys(changes.getFirst().record, record);
                if (descending ? order < 0 : order > 0) {
                    break;
                }
                if (!visitPrevious(changes.removeFirst(), visitor)) {
                    return false;
                }
                if (order == 0) {
                    return true;
                }
            }
            return visitor.test(record);
        });
        while (proceed && !changes.isEmpty()) {
            proceed = visitPrevious(changes.removeFirst(), visitor);
        }
        return proceed;
    }

    private static boolean visitPrevious(History.Change change, Predicate<byte[]> visitor) {
        return change.previous == null || visitor.test(change.previous);
    }
}
