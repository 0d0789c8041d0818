package io.viewstamp.collections;

import java.util.Objects;

/** A ring buffer of longs with random access. An element keeps its index when earlier ones are removed. */
public final class LongDeque {
    private static final int MIN_CAPACITY = 16;

    /** The length is a power of two, and an element's slot is its index modulo that length. */
    private long[] slots = new long[MIN_CAPACITY];

    private long firstIndex;
    private long endIndex;

    public LongDeque(long firstIndex) {
        this.firstIndex = firstIndex;
        this.endIndex = firstIndex;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    /** Returns the index of the next element to be added. */
    public long getEndIndex() {
        return endIndex;
    }

    public int getSize() {
        return (int) (endIndex - firstIndex);
    }

    public long get(long index) {
        return slots[getSlot(index)];
    }

    public void set(long index, long value) {
        slots[getSlot(index)] = value;
    }

    public void addLast(long value) {
        if (getSize() == slots.length) {
            resize(slots.length * 2);
        }
        set(endIndex++, value);
    }

    /** Removes the elements at {@code index} and above. */
    public void removeFrom(long index) {
        Objects.checkFromToIndex(index - firstIndex, getSize(), getSize());
        endIndex = index;
    }

    public void removeBefore(long index) {
        Objects.checkFromToIndex(0, index - firstIndex, getSize());
        firstIndex = index;
        if (slots.length > MIN_CAPACITY && getSize() < slots.length / 32) {
            resize(Math.max(MIN_CAPACITY, Integer.highestOneBit(getSize()) * 4));
        }
    }

    public LongDeque copy() {
        LongDeque copy = new LongDeque(firstIndex);
        copy.endIndex = endIndex;
        copy.slots = slots.clone();
        return copy;
    }

    private int getSlot(long index) {
        Objects.checkIndex(index - firstIndex, endIndex - firstIndex);
        return (int) index & (slots.length - 1);
    }

    private void resize(int capacity) {
        long[] resized = new long[capacity];
        for (long index = firstIndex; index < endIndex; index++) {
            resized[(int) index & (capacity - 1)] = get(index);
        }
        slots = resized;
    }
}
