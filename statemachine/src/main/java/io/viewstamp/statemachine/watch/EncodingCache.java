package io.viewstamp.statemachine.watch;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The recently encoded responses of a namespace, so that streams that send the same at different times share them. */
final class EncodingCache {
    private static final long MAX_BYTES = 4L << 20;
    private static final int MAX_ENTRY_COUNT = 256;

    interface Encoding {
        byte[] bytes();
    }

    /** Determines the content of its encoding. */
    interface Key<E extends Encoding> {}

    /** In the order of their last use. */
    private final SequencedMap<Key<?>, Encoding> encodings = new LinkedHashMap<>();

    private long sizeBytes;

    @SuppressWarnings("unchecked")
    <E extends Encoding> E getEncoding(Key<E> key, Supplier<E> encoder) {
        E encoding = (E) encodings.remove(key);
        if (encoding == null) {
            encoding = encoder.get();
            sizeBytes += encoding.bytes().length;
            while (!encodings.isEmpty() && (sizeBytes > MAX_BYTES || encodings.size() >= MAX_ENTRY_COUNT)) {
                sizeBytes -= encodings.pollFirstEntry().getValue().bytes().length;
            }
        }
        encodings.put(key, encoding);
        return encoding;
    }

    /** Returns the most recently used encoding for which {@code filter} holds, among the last {@code maxCount}, or null. */
    @Nullable
    Encoding findRecentEncoding(int maxCount, BiPredicate<Key<?>, Encoding> filter) {
        int remainingCount = maxCount;
        for (Map.Entry<Key<?>, Encoding> entry : encodings.reversed().entrySet()) {
            if (remainingCount-- == 0) {
                break;
            }
            if (filter.test(entry.getKey(), entry.getValue())) {
                return entry.getValue();
            }
        }
        return null;
    }

    void clear() {
        encodings.clear();
        sizeBytes = 0;
    }
}
