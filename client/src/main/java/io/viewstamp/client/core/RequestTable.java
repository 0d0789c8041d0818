package io.viewstamp.client.core;

import io.viewstamp.protocol.Response;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The open requests of one connection. An id holds its slot index, so every operation takes constant time, and a
 * sequence number, so a late response to a released id matches nothing.
 */
final class RequestTable {
    private static final int SLOT_BITS = 24;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

    /** Receives the responses that carry one id, until that id is released. */
    interface Receiver {
        void onResponse(Response response, long nowNanos);
    }

    private @Nullable Receiver[] receivers = new Receiver[2];

    /** The id of a used slot; for a free slot, the bitwise complement of the next free slot's index. */
    private long[] ids = new long[2];

    private int usedSlotLimit;
    private int freeSlot = SLOT_MASK;
    private int size;
    private long sequence;

    long add(Receiver receiver) {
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
                receivers = Arrays.copyOf(receivers, slot * 2);
            }
        }
        size++;
        receivers[slot] = receiver;
        ids[slot] = (++sequence << SLOT_BITS) | slot;
        return ids[slot];
    }

    @Nullable
    Receiver get(long id) {
        int slot = (int) id & SLOT_MASK;
        return slot < usedSlotLimit && ids[slot] == id ? receivers[slot] : null;
    }

    void remove(long id) {
        if (get(id) != null) {
            int slot = (int) id & SLOT_MASK;
            receivers[slot] = null;
            ids[slot] = ~freeSlot;
            freeSlot = slot;
            size--;
        }
    }

    int size() {
        return size;
    }

    void clear() {
        receivers = new Receiver[2];
        ids = new long[2];
        usedSlotLimit = 0;
        freeSlot = SLOT_MASK;
        size = 0;
    }
}
