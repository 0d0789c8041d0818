package io.viewstamp.replication;

import static io.viewstamp.replication.Invariants.requireAtMost;

import io.viewstamp.collections.LongDeque;
import io.viewstamp.collections.PackedDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * The entries in memory: op-numbers above {@link #getBaseOpNumber}, up to {@link #getOpNumber}. Recent entries are the
 * arrays that messages and storage writes share. Older ones are packed, because they live until the next checkpoint.
 */
final class ReplicaLog {
    /** Added to each entry's length, so that byte limits also bound the number of entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    // Both are indexed by op-number; the offsets include the base.
    private LongDeque endOffsets = createOffsets(0);
    private PackedDeque packedEntries = new PackedDeque(1);

    private final List<byte[]> recentEntries = new ArrayList<>();

    private static LongDeque createOffsets(long baseOpNumber) {
        var offsets = new LongDeque(baseOpNumber);
        offsets.addLast(0);
        return offsets;
    }

    long getBaseOpNumber() {
        return endOffsets.getFirstIndex();
    }

    long getOpNumber() {
        return endOffsets.getEndIndex() - 1;
    }

    private long getPackedOpNumber() {
        return packedEntries.getEndIndex() - 1;
    }

    byte[] getEntry(long opNumber) {
        return opNumber <= getPackedOpNumber()
                ? packedEntries.getOriginal(opNumber)
                : recentEntries.get(Math.toIntExact(opNumber - getPackedOpNumber() - 1));
    }

    /** Returns the entries after {@code afterOpNumber} up to {@code lastOpNumber} or about {@code maxBytes}. */
    List<byte[]> getEntries(long afterOpNumber, long lastOpNumber, long maxBytes) {
        long startOffset = endOffsets.get(afterOpNumber);
        var selected = new ArrayList<byte[]>(Math.clamp(lastOpNumber - afterOpNumber, 0, 256));
        for (long opNumber = afterOpNumber + 1; opNumber <= lastOpNumber; opNumber++) {
            selected.add(getEntry(opNumber));
            if (endOffsets.get(opNumber) - startOffset >= maxBytes) {
                break;
            }
        }
        return selected;
    }

    /** Returns the size of the entries after {@code opNumber}, or the maximum value if some of them are dropped. */
    long getBytesAfter(long opNumber) {
        if (opNumber < getBaseOpNumber()) {
            return Long.MAX_VALUE;
        }
        return endOffsets.get(getOpNumber()) - endOffsets.get(Math.min(opNumber, getOpNumber()));
    }

    /** Returns a byte position that grows with {@code opNumber}, and is that of the base for a dropped entry. */
    long getEndOffset(long opNumber) {
        return endOffsets.get(Math.clamp(opNumber, getBaseOpNumber(), getOpNumber()));
    }

    void append(byte[] entry) {
        endOffsets.addLast(endOffsets.get(getOpNumber()) + entry.length + ENTRY_OVERHEAD_BYTES);
        recentEntries.add(entry);
    }

    /** Packs the entries up to {@code opNumber}, which can then no longer be truncated. */
    void packThrough(long opNumber) {
        moveToPacked(opNumber, packedEntries::addLast);
    }

    /** As {@link #packThrough}, without a copy. For a stored log, whose arrays are in the old generation already. */
    void packByReferenceThrough(long opNumber) {
        moveToPacked(opNumber, packedEntries::addLastByReference);
    }

    private void moveToPacked(long opNumber, Consumer<byte[]> adder) {
        if (opNumber > getPackedOpNumber()) {
            List<byte[]> entries = recentEntries.subList(0, (int) (opNumber - getPackedOpNumber()));
            entries.forEach(adder);
            entries.clear();
        }
    }

    /** Returns a reader by op-number that {@link #reset} does not affect. */
    LongFunction<byte[]> getPackedEntryReader() {
        return packedEntries::get;
    }

    void truncateAfter(long opNumber) {
        requireAtMost("packedOpNumber", getPackedOpNumber(), "truncation opNumber", opNumber);
        recentEntries
                .subList((int) (opNumber - getPackedOpNumber()), recentEntries.size())
                .clear();
        endOffsets.removeFrom(opNumber + 1);
    }

    void dropThrough(long opNumber) {
        packThrough(opNumber);
        packedEntries.removeBefore(opNumber + 1);
        endOffsets.removeBefore(opNumber);
    }

    void reset(long opNumber) {
        endOffsets = createOffsets(opNumber);
        packedEntries = new PackedDeque(opNumber + 1);
        recentEntries.clear();
    }
}
