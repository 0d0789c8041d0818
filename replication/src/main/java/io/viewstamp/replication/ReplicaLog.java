package io.viewstamp.replication;

import static io.viewstamp.replication.Invariants.requireAtMost;

import java.util.ArrayList;
import java.util.List;

/** The entries in memory: op-numbers above {@link #getBaseOpNumber}, up to {@link #getOpNumber}. */
final class ReplicaLog {
    /** Added to each entry's length, so that byte limits also bound the number of entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    @SuppressWarnings("ArrayRecordComponent")
    private record Slot(byte[] entry, long endOffset) {}

    private final ArrayList<Slot> slots = new ArrayList<>();
    private long baseOpNumber;
    private long baseOffset;

    long getBaseOpNumber() {
        return baseOpNumber;
    }

    long getOpNumber() {
        return baseOpNumber + slots.size();
    }

    byte[] getEntry(long opNumber) {
        return getSlot(opNumber).entry();
    }

    /** Returns the entries after {@code afterOpNumber} up to {@code lastOpNumber} or about {@code maxBytes}. */
    List<byte[]> getEntries(long afterOpNumber, long lastOpNumber, long maxBytes) {
        long startOffset = getEndOffset(afterOpNumber);
        var entries = new ArrayList<byte[]>(Math.clamp(lastOpNumber - afterOpNumber, 0, 256));
        for (long opNumber = afterOpNumber + 1; opNumber <= lastOpNumber; opNumber++) {
            Slot slot = getSlot(opNumber);
            entries.add(slot.entry());
            if (slot.endOffset() - startOffset >= maxBytes) {
                break;
            }
        }
        return entries;
    }

    /** Returns the size of the entries after {@code opNumber}, or the maximum value if some of them are dropped. */
    long getBytesAfter(long opNumber) {
        if (opNumber < baseOpNumber) {
            return Long.MAX_VALUE;
        }
        return getEndOffset(getOpNumber()) - getEndOffset(Math.min(opNumber, getOpNumber()));
    }

    void append(byte[] entry) {
        slots.add(new Slot(entry, getEndOffset(getOpNumber()) + entry.length + ENTRY_OVERHEAD_BYTES));
    }

    void truncateAfter(long opNumber) {
        requireAtMost("baseOpNumber", baseOpNumber, "truncation opNumber", opNumber);
        slots.subList((int) (opNumber - baseOpNumber), slots.size()).clear();
    }

    void dropThrough(long opNumber) {
        baseOffset = getEndOffset(opNumber);
        slots.subList(0, (int) (opNumber - baseOpNumber)).clear();
        baseOpNumber = opNumber;
    }

    void reset(long opNumber) {
        slots.clear();
        baseOpNumber = opNumber;
    }

    private long getEndOffset(long opNumber) {
        return opNumber == baseOpNumber ? baseOffset : getSlot(opNumber).endOffset();
    }

    private Slot getSlot(long opNumber) {
        return slots.get(Math.toIntExact(opNumber - baseOpNumber - 1));
    }
}
