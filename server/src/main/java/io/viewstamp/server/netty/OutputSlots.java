package io.viewstamp.server.netty;

import io.netty.util.concurrent.FastThreadLocal;

/**
 * The arrays in which the connections of one loop collect small output until their flush. The most recently released one is
 * used next, as it is still in the cache. A connection holds only an index, so the collector has no reference to track.
 */
final class OutputSlots {
    static final int NONE = -1;
    static final int SLOT_BYTES = 2048;
    static final int MAX_SLOT_COUNT = 256;

    private static final FastThreadLocal<OutputSlots> CURRENT = new FastThreadLocal<>() {
        @Override
        protected OutputSlots initialValue() {
            return new OutputSlots();
        }
    };

    private final byte[][] slots = new byte[MAX_SLOT_COUNT][];
    private final int[] freeIndexes = new int[MAX_SLOT_COUNT];
    private int slotCount;
    private int freeCount;

    static OutputSlots getCurrent() {
        return CURRENT.get();
    }

    /** Returns {@link #NONE} if all slots are in use. */
    int acquireSlot() {
        if (freeCount > 0) {
            return freeIndexes[--freeCount];
        }
        if (slotCount == MAX_SLOT_COUNT) {
            return NONE;
        }
        slots[slotCount] = new byte[SLOT_BYTES];
        return slotCount++;
    }

    byte[] getSlot(int index) {
        return slots[index];
    }

    void releaseSlot(int index) {
        freeIndexes[freeCount++] = index;
    }
}
