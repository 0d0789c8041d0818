package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write that is known to have changed its key at {@code revision}, because it was acknowledged or observed.
 *
 * @param attributed false if several unknown writes have this effect, as deletes do; {@code operation} is then any
 *     of them, and its client, condition and fence prove nothing
 */
record Write(long revision, Operation operation, boolean attributed) {
    static final Comparator<Write> BY_REVISION = Comparator.comparingLong(Write::revision);

    /** Returns null for a delete. */
    static @Nullable String getWrittenValue(Operation operation) {
        return operation.kind() == OperationKind.DELETE
                ? null
                : operation.call().value();
    }

    /** Returns how many of {@code writes}, which are sorted by revision, are at or before {@code revision}. */
    static int countUpTo(List<Write> writes, long revision) {
        int low = 0;
        int high = writes.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (writes.get(middle).revision() <= revision) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Nullable
    String getValue() {
        return getWrittenValue(operation);
    }

    String getKey() {
        return operation.call().key();
    }
}
