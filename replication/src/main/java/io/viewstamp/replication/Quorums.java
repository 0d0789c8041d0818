package io.viewstamp.replication;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Quorum arithmetic. */
final class Quorums {
    private Quorums() {}

    /** Returns the greatest value that a majority of this replica and {@code others} has reached. */
    static <T> long getQuorumValue(long ownValue, List<T> others, ToLongFunction<T> getValue) {
        if (others.size() == 2) {
            long first = getValue.applyAsLong(others.get(0));
            long second = getValue.applyAsLong(others.get(1));
            return Math.clamp(ownValue, Math.min(first, second), Math.max(first, second));
        }
        long[] values = new long[others.size() + 1];
        values[others.size()] = ownValue;
        for (int index = 0; index < others.size(); index++) {
            values[index] = getValue.applyAsLong(others.get(index));
        }
        Arrays.sort(values);
        return values[others.size() / 2];
    }
}
