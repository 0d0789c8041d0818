package io.viewstamp.monitoring;

import io.viewstamp.server.ServerOptions;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counters with one copy per event loop, so that an increment is a plain load and store without contention. */
final class LoopCounters {
    /** Two cache lines, because processors prefetch the adjacent one. */
    private static final int PADDING_LENGTH = 16;

    private final int rowLength;
    private final AtomicLongArray values;

    LoopCounters(int counterCount) {
        rowLength = PADDING_LENGTH + counterCount;
        values = new AtomicLongArray(rowLength * ServerOptions.MAX_EVENT_LOOP_COUNT);
    }

    /** Only the thread of loop {@code loopIndex} may call this. */
    void addAmount(int loopIndex, int counterIndex, long amount) {
        int index = loopIndex * rowLength + PADDING_LENGTH + counterIndex;
        values.setOpaque(index, values.getPlain(index) + amount);
    }

    long getTotal(int counterIndex) {
        long total = 0;
        for (int index = PADDING_LENGTH + counterIndex; index < values.length(); index += rowLength) {
            total += values.getOpaque(index);
        }
        return total;
    }
}
