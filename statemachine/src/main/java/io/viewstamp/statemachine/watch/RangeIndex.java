package io.viewstamp.statemachine.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.Records;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the values whose key range contains a key, with one lookup per distinct length of the ranges' common prefixes. */
final class RangeIndex<T> {
    private final Map<ByteString, Map<T, KeyRange>> rangesByPrefix = new HashMap<>();
    private final TreeMap<Integer, Integer> valueCountByPrefixLength = new TreeMap<>();

    /** {@code value} must be absent. */
    void add(KeyRange range, T value) {
        ByteString prefix = range.getCommonPrefix();
        rangesByPrefix.computeIfAbsent(prefix, _ -> new LinkedHashMap<>()).put(value, range);
        valueCountByPrefixLength.merge(prefix.size(), 1, Integer::sum);
    }

    /** {@code value} must have been added with {@code range}. */
    void remove(KeyRange range, T value) {
        ByteString prefix = range.getCommonPrefix();
        rangesByPrefix.computeIfPresent(
                prefix, (_, ranges) -> ranges.remove(value) != null && ranges.isEmpty() ? null : ranges);
        valueCountByPrefixLength.computeIfPresent(prefix.size(), (_, count) -> count == 1 ? null : count - 1);
    }

    /** Passes each value whose range contains the key of {@code record} to {@code action}. */
    void forEachMatch(byte[] record, Consumer<T> action) {
        ByteString key = Records.getKey(record);
        for (int prefixLength :
                valueCountByPrefixLength.headMap(key.size(), true).keySet()) {
            rangesByPrefix
                    .getOrDefault(key.substring(0, prefixLength), Map.of())
                    .forEach((value, range) -> {
                        if (range.containsRecord(record)) {
                            action.accept(value);
                        }
                    });
        }
    }
}
