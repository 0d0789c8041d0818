package io.viewstamp.collections;

import java.util.Arrays;
import java.util.Objects;

/**
 * A ring buffer of longs with random access. An element keeps its index when earlier ones are removed. The ring consists
 * of pages, so that neither growing nor copying it copies the elements.
 */
public final class LongDeque {
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

    /** Of the page at index 0 until it is full, because most deques of a node with many groups stay nearly empty. */
    private static final int SMALL_PAGE_LENGTH = 16;

    private static final int MIN_SLOT_COUNT = 2;
    private static final long[] NO_PAGE = {};

    /** The length is a power of two, and a page's slot is its number modulo that length. Null until first used. */
    private long[][] pages = new long[MIN_SLOT_COUNT][];

    /** By slot; false if the page is absent, or if a copy may read it. */
    private boolean[] isWritable = new boolean[MIN_SLOT_COUNT];

    /** The writable page of the last element, or no page. Most appends then touch no other array. */
    private long[] lastPage = NO_PAGE;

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
        return pages[getSlot(index)][(int) index & (PAGE_LENGTH - 1)];
    }

    public void set(long index, long value) {
        int slot = getSlot(index);
        int position = (int) index & (PAGE_LENGTH - 1);
        if (!isWritable[slot] || position >= pages[slot].length) {
            lastPage = NO_PAGE;
            long[] page = pages[slot] == null ? NO_PAGE : pages[slot];
            int length = index >= 0 && index < SMALL_PAGE_LENGTH ? SMALL_PAGE_LENGTH : PAGE_LENGTH;
            pages[slot] = Arrays.copyOf(page, Math.max(page.length, length));
            isWritable[slot] = true;
        }
        pages[slot][position] = value;
    }

    public void addLast(long value) {
        int position = (int) endIndex & (PAGE_LENGTH - 1);
        if (position > 0 && position < lastPage.length) {
            lastPage[position] = value;
            endIndex++;
            return;
        }
        if (countPages() > pages.length) {
            resize(pages.length * 2);
        }
        set(endIndex++, value);
        lastPage = pages[getSlot(endIndex - 1)];
    }

    /** Removes the elements at {@code index} and above. */
    public void removeFrom(long index) {
        Objects.checkFromToIndex(index - firstIndex, getSize(), getSize());
        endIndex = index;
        lastPage = NO_PAGE;
    }

    public void removeBefore(long index) {
        Objects.checkFromToIndex(0, index - firstIndex, getSize());
        firstIndex = index;
        if (countPages() < pages.length / 32) {
            resize(Integer.highestOneBit(countPages()) * 4);
        }
    }

    /** Returns a copy that another thread may read while this deque changes. */
    public LongDeque copy() {
        LongDeque copy = new LongDeque(firstIndex);
        copy.endIndex = endIndex;
        copy.pages = pages.clone();
        copy.isWritable = new boolean[pages.length];
        Arrays.fill(isWritable, false);
        lastPage = NO_PAGE;
        return copy;
    }

    private int getSlot(long index) {
        // Objects.checkIndex is a call under the nodes' compiler options.
        if (index < firstIndex || index >= endIndex) {
            throw new IndexOutOfBoundsException(
                    "index=" + index + " is outside firstIndex=" + firstIndex + " to endIndex=" + endIndex);
        }
        return (int) (index >> PAGE_SHIFT) & (pages.length - 1);
    }

    /** Includes the page of the next element to be added. */
    private int countPages() {
        return (int) ((endIndex >> PAGE_SHIFT) - (firstIndex >> PAGE_SHIFT)) + 1;
    }

    private void resize(int slotCount) {
        long[][] resizedPages = new long[slotCount][];
        boolean[] resizedWritable = new boolean[slotCount];
        for (long page = firstIndex >> PAGE_SHIFT; page <= (endIndex - 1) >> PAGE_SHIFT; page++) {
            int oldSlot = (int) page & (pages.length - 1);
            resizedPages[(int) page & (slotCount - 1)] = pages[oldSlot];
            resizedWritable[(int) page & (slotCount - 1)] = isWritable[oldSlot];
        }
        pages = resizedPages;
        isWritable = resizedWritable;
        lastPage = NO_PAGE;
    }
}
