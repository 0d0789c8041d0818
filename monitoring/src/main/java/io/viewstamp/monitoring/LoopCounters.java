package io.viewstamp.monitoring;

import io.viewstamp.server.ServerOptions;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Counters with one copy per event loop, so that an increment is a plain load and store without contention. */
final class LoopCounters {
    /** Two cache lines, because processors prefetch the adjacent one. */
    private static final int PADDING_LENGTH = 16;

    private final int counterCount;

    /** Each loop allocates its row at its first increment. */
    private final AtomicReferenceArray<@Nullable AtomicLongArray> rows =
            new AtomicReferenceArray<>(ServerOptions.MAX_EVENT_LOOP_COUNT);

    LoopCounters(int counterCount) {
        this.counterCount = counterCount;
    }

    /** Only the thread of loop {@code loopIndex} may call this. */
    void addAmount(int loopIndex, int counterIndex, long amount) {
        AtomicLongArray row = rows.getPlain(loopIndex);
        if (row == null) {
            row = new AtomicLongArray(2 * PADDING_LENGTH + counterCount);
            rows.set(loopIndex, row);
        }
        int index = PADDING_LENGTH + counterIndex;
        row.setOpaque(index, row.getPlain(index) + amount);
    }

    long getTotal(int counterIndex) {
        long total = 0;
        for (int loopIndex = 0; loopIndex < rows.length(); loopIndex++) {
            AtomicLongArray row = rows.get(loopIndex);
            total += row == null ? 0 : row.getOpaque(PADDING_LENGTH + counterIndex);
        }
        return total;
    }
}
