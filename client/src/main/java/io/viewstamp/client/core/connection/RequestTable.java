package io.viewstamp.client.core.connection;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The open requests of one connection. An id holds its slot index, so every operation takes constant time, and a
 * sequence number, so a late response to a released id matches nothing.
 */
final class RequestTable {
    private static final int SLOT_BITS = 24;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

    private @Nullable OpenRequest[] requests = new OpenRequest[2];

    /** The id of a used slot; for a free slot, the bitwise complement of the next free slot's index. */
    private long[] ids = new long[2];

    private int usedSlotLimit;
    private int freeSlot = SLOT_MASK;
    private int size;
    private long sequence;

    long add(OpenRequest request) {
        int slot = freeSlot;
        if (slot != SLOT_MASK) {
            freeSlot = (int) ~ids[slot];
        } else {
            slot = usedSlotLimit++;
            if (slot == SLOT_MASK) {
                throw new IllegalStateException("open request count " + size + " exhausts the id space");
            }
            if (slot == ids.length) {
                ids = Arrays.copyOf(ids, slot * 2);
                requests = Arrays.copyOf(requests, slot * 2);
            }
        }
        size++;
        requests[slot] = request;
        ids[slot] = (++sequence << SLOT_BITS) | slot;
        return ids[slot];
    }

    @Nullable
    OpenRequest get(long id) {
        int slot = (int) id & SLOT_MASK;
        return slot < usedSlotLimit && ids[slot] == id ? requests[slot] : null;
    }

    void remove(long id) {
        if (get(id) != null) {
            int slot = (int) id & SLOT_MASK;
            requests[slot] = null;
            ids[slot] = ~freeSlot;
            freeSlot = slot;
            size--;
        }
    }

    int size() {
        return size;
    }

    void clear() {
        requests = new OpenRequest[2];
        ids = new long[2];
        usedSlotLimit = 0;
        freeSlot = SLOT_MASK;
        size = 0;
    }
}
