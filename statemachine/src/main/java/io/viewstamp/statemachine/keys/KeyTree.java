package io.viewstamp.statemachine.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of {@link Records}, ordered by key, with constant-time immutable copies. A tree modifies in place only
 * the nodes of its current generation, and copies an older node before the first change to it.
 */
public final class KeyTree {
    private static final int NODE_CAPACITY = 64;
    private static final int MERGED_NODE_MAX_SIZE = NODE_CAPACITY * 3 / 4;
    private static final int MAX_PREFIX_BYTES = 256;

    private static final Node[] NO_CHILDREN = {};
    private static final byte[] NO_BYTES = {};

    private static final class Node {
        final long generation;

        /** In an inner node, element i is a lower bound of child i; searches ignore element 0. */
        final byte[][] records;

        /** A common prefix of the keys of all {@link #records}. */
        byte[] prefix = NO_BYTES;

        /**
         * For each key, the 8 bytes after the prefix. A search reads a record, which may miss the cache, only if these
         * tie.
         */
        final long[] heads = new long[NODE_CAPACITY];

        final Node[] children;
        int size;

        /** The number of records in this subtree. */
        int recordCount;

        Node(long generation, boolean isLeaf) {
            this.generation = generation;
            this.records = new byte[NODE_CAPACITY][];
            this.children = isLeaf ? NO_CHILDREN : new Node[NODE_CAPACITY];
        }

        boolean isLeaf() {
            return children.length == 0;
        }

        /** Returns the index of {@code key}, or the complement of its insertion index. */
        int search(byte[] key, int fromIndex) {
            int prefixOrder =
                    Arrays.compareUnsigned(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
            if (prefixOrder != 0) {
                return prefixOrder < 0 ? ~fromIndex : ~size;
            }
            long head = readHead(key, prefix.length, key.length);
            int low = fromIndex;
            int high = size - 1;
            while (low <= high) {
                int middle = (low + high) >>> 1;
                int order = heads[middle] == head
                        ? Records.compareToKey(records[middle], key)
                        : Long.compareUnsigned(heads[middle], head);
                if (order == 0) {
                    return middle;
                } else if (order < 0) {
                    low = middle + 1;
                } else {
                    high = middle - 1;
                }
            }
            return ~low;
        }

        /** Pads with zero bytes, so that a lower head implies a lower key. */
        private static long readHead(byte[] bytes, int offset, int endOffset) {
            long head = 0;
            for (int index = offset; index < offset + Long.BYTES; index++) {
                head = (head << Byte.SIZE) | (index < endOffset ? Byte.toUnsignedInt(bytes[index]) : 0);
            }
            return head;
        }

        private void updateHead(int index) {
            heads[index] =
                    readHead(records[index], Records.HEADER_BYTES + prefix.length, Records.getKeyEnd(records[index]));
        }

        /** Chooses the longest prefix for a node that is not empty. */
        void rebuildHeads() {
            byte[] firstKey = Records.copyKey(records[0]);
            int prefixLength = Math.min(firstKey.length, MAX_PREFIX_BYTES);
            for (int index = 1; index < size; index++) {
                prefixLength = Math.min(prefixLength, Records.countCommonBytes(records[index], firstKey));
            }
            prefix = Arrays.copyOf(firstKey, prefixLength);
            for (int index = 0; index < size; index++) {
                updateHead(index);
            }
        }

        /** Returns the index of the child that covers {@code key}, or of the first record at or above it. */
        int findIndex(byte[] key) {
            int firstIndex = isLeaf() ? 0 : 1;
            int index = search(key, firstIndex);
            return index >= 0 ? index : ~index - firstIndex;
        }

        void insertSlot(int index, byte[] record) {
            System.arraycopy(records, index, records, index + 1, size - index);
            System.arraycopy(heads, index, heads, index + 1, size - index);
            if (!isLeaf()) {
                System.arraycopy(children, index, children, index + 1, size - index);
            }
            records[index] = record;
            size++;
            if (size == 1 || Records.countCommonBytes(record, prefix) < prefix.length) {
                rebuildHeads();
            } else {
                updateHead(index);
            }
        }

        void removeSlot(int index) {
            System.arraycopy(records, index + 1, records, index, size - index - 1);
            System.arraycopy(heads, index + 1, heads, index, size - index - 1);
            if (!isLeaf()) {
                System.arraycopy(children, index + 1, children, index, size - index - 1);
            }
            truncate(size - 1);
        }

        void truncate(int newSize) {
            Arrays.fill(records, newSize, size, null);
            if (!isLeaf()) {
                Arrays.fill(children, newSize, size, null);
            }
            size = newSize;
        }

        /** Leaves the heads to the caller. */
        void appendSlots(Node source, int fromIndex) {
            int count = source.size - fromIndex;
            System.arraycopy(source.records, fromIndex, records, size, count);
            if (isLeaf()) {
                recordCount += count;
            } else {
                System.arraycopy(source.children, fromIndex, children, size, count);
                for (int index = fromIndex; index < source.size; index++) {
                    recordCount += source.children[index].recordCount;
                }
            }
            size += count;
        }
    }

    private long generation;
    private Node root = new Node(0, true);

    private RecordIndex hashIndex = new RecordIndex(0);

    /** Returns a copy that one other thread may read while this tree changes. */
    KeyTree takeSnapshot() {
        KeyTree copy = new KeyTree();
        copy.root = root;
        copy.generation = ++generation;
        return copy;
    }

    /** Fills an empty tree with {@code sortedRecords}, whose keys strictly increase, without a search per record. */
    void loadSorted(List<byte[]> sortedRecords) {
        List<Node> level = new ArrayList<>();
        for (int start = 0; start < sortedRecords.size(); start += MERGED_NODE_MAX_SIZE) {
            Node leaf = new Node(generation, true);
            leaf.recordCount = Math.min(MERGED_NODE_MAX_SIZE, sortedRecords.size() - start);
            for (; leaf.size < leaf.recordCount; leaf.size++) {
                leaf.records[leaf.size] = sortedRecords.get(start + leaf.size);
            }
            leaf.rebuildHeads();
            level.add(leaf);
        }
        while (level.size() > 1) {
            List<Node> children = level;
            level = new ArrayList<>();
            for (int start = 0; start < children.size(); start += MERGED_NODE_MAX_SIZE) {
                level.add(
                        createParent(children.subList(start, Math.min(start + MERGED_NODE_MAX_SIZE, children.size()))));
            }
        }
        if (!level.isEmpty()) {
            root = level.getFirst();
            hashIndex = new RecordIndex(root.recordCount);
        }
    }

    private Node createParent(List<Node> children) {
        Node parent = new Node(generation, false);
        for (Node child : children) {
            parent.insertSlot(parent.size, Records.encodeTombstone(child.records[0], 0));
            parent.children[parent.size - 1] = child;
            parent.recordCount += child.recordCount;
        }
        return parent;
    }

    public int getRecordCount() {
        return root.recordCount;
    }

    public byte @Nullable [] get(byte[] key) {
        return get(key, 0, key.length);
    }

    /** Returns the record of the key from {@code start} to {@code end} of {@code buffer}. */
    public byte @Nullable [] get(byte[] buffer, int start, int end) {
        long hash = RecordIndex.hashKey(buffer, start, end);
        byte[] record = hashIndex.findRecord(hash, buffer, start, end);
        if (record == null) {
            record = searchRecord(Arrays.copyOfRange(buffer, start, end));
            if (record != null) {
                hashIndex.addRecord(hash, record);
            }
        }
        return record;
    }

    private byte @Nullable [] searchRecord(byte[] key) {
        Node node = root;
        while (!node.isLeaf()) {
            node = node.children[node.findIndex(key)];
        }
        int index = node.search(key, 0);
        return index >= 0 ? node.records[index] : null;
    }

    /** Stores {@code record} under its key, {@code key}, and returns the record that it replaces. */
    byte @Nullable [] put(byte[] key, byte[] record) {
        root = makeMutable(root);
        byte[] previous = put(root, key, record);
        if (hashIndex.isTooSmallFor(root.recordCount)) {
            hashIndex = new RecordIndex(root.recordCount);
        }
        long hash = RecordIndex.hashKey(key, 0, key.length);
        hashIndex.removeKey(hash, key);
        hashIndex.addRecord(hash, record);
        if (root.size == NODE_CAPACITY) {
            root = createParent(List.of(root));
            splitChild(root, 0);
        }
        return previous;
    }

    private byte @Nullable [] put(Node node, byte[] key, byte[] record) {
        byte[] previous = null;
        if (node.isLeaf()) {
            int index = node.search(key, 0);
            if (index >= 0) {
                previous = node.records[index];
                node.records[index] = record;
            } else {
                node.insertSlot(~index, record);
            }
        } else {
            int index = node.findIndex(key);
            Node child = getMutableChild(node, index);
            previous = put(child, key, record);
            if (child.size == NODE_CAPACITY) {
                splitChild(node, index);
            }
        }
        if (previous == null) {
            node.recordCount++;
        }
        return previous;
    }

    private void splitChild(Node parent, int index) {
        Node left = parent.children[index];
        Node right = new Node(generation, left.isLeaf());
        right.appendSlots(left, NODE_CAPACITY / 2);
        left.truncate(NODE_CAPACITY / 2);
        left.recordCount -= right.recordCount;
        left.rebuildHeads();
        right.rebuildHeads();
        // A separator is a copy of the key, so that it does not keep a replaced value reachable.
        parent.insertSlot(index + 1, Records.encodeTombstone(right.records[0], 0));
        parent.children[index + 1] = right;
    }

    /** Removes the record of {@code key}, which must be present. */
    void remove(byte[] key) {
        root = makeMutable(root);
        remove(root, key);
        hashIndex.removeKey(RecordIndex.hashKey(key, 0, key.length), key);
        while (!root.isLeaf() && root.size == 1) {
            root = root.children[0];
        }
    }

    private void remove(Node node, byte[] key) {
        node.recordCount--;
        if (node.isLeaf()) {
            int index = node.search(key, 0);
            if (index < 0) {
                throw new IllegalStateException("key=" + Arrays.toString(key) + " is not in the tree");
            }
            node.removeSlot(index);
            return;
        }
        int index = node.findIndex(key);
        Node child = getMutableChild(node, index);
        remove(child, key);
        if (child.size == 0) {
            node.removeSlot(index);
        } else if (!mergeChildren(node, index)) {
            mergeChildren(node, index - 1);
        }
    }

    /** Merges the child at {@code leftIndex} and its successor if both exist and are small. */
    private boolean mergeChildren(Node parent, int leftIndex) {
        if (leftIndex < 0
                || leftIndex + 1 >= parent.size
                || parent.children[leftIndex].size + parent.children[leftIndex + 1].size > MERGED_NODE_MAX_SIZE) {
            return false;
        }
        Node left = getMutableChild(parent, leftIndex);
        int boundaryIndex = left.size;
        left.appendSlots(parent.children[leftIndex + 1], 0);
        if (!left.isLeaf()) {
            left.records[boundaryIndex] = parent.records[leftIndex + 1];
        }
        left.rebuildHeads();
        parent.removeSlot(leftIndex + 1);
        return true;
    }

    private Node getMutableChild(Node parent, int index) {
        if (parent.children[index].generation != generation) {
            parent.children[index] = makeMutable(parent.children[index]);
        }
        return parent.children[index];
    }

    private Node makeMutable(Node node) {
        if (node.generation == generation) {
            return node;
        }
        Node copy = new Node(generation, node.isLeaf());
        copy.appendSlots(node, 0);
        copy.prefix = node.prefix;
        System.arraycopy(node.heads, 0, copy.heads, 0, node.size);
        return copy;
    }

    /** Counts in logarithmic time. */
    public int countRecords(KeyRange range) {
        if (range.isSingleKey) {
            return get(range.start) == null ? 0 : 1;
        }
        int endRank = range.end == null ? root.recordCount : countRecordsBelow(range.end);
        return Math.max(0, endRank - countRecordsBelow(range.start));
    }

    private int countRecordsBelow(byte[] key) {
        int count = 0;
        Node node = root;
        while (!node.isLeaf()) {
            int childIndex = node.findIndex(key);
            for (int index = 0; index < childIndex; index++) {
                count += node.children[index].recordCount;
            }
            node = node.children[childIndex];
        }
        return count + node.findIndex(key);
    }

    /** Visits records in key order until {@code visitor} returns false, in which case the result is false. */
    public boolean scan(KeyRange range, boolean descending, Predicate<byte[]> visitor) {
        Cursor cursor = openCursor(range, descending);
        for (byte[] record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
            if (!visitor.test(record)) {
                return false;
            }
        }
        return true;
    }

    /** The cursor is valid until the next change, unless a snapshot is taken before that. */
    public Cursor openCursor(KeyRange range, boolean descending) {
        return range.isSingleKey
                ? new SingleKeyCursor(get(range.start))
                : new NodeCursor(root, range.start, range.end, descending);
    }

    public interface Cursor {
        /** Returns the next record, or null at the end. */
        byte @Nullable [] pollRecord();
    }

    private static final class SingleKeyCursor implements Cursor {
        private byte @Nullable [] nextRecord;

        SingleKeyCursor(byte @Nullable [] record) {
            nextRecord = record;
        }

        @Override
        public byte @Nullable [] pollRecord() {
            byte[] record = nextRecord;
            nextRecord = null;
            return record;
        }
    }

    private static final class NodeCursor implements Cursor {
        private final Node node;
        private final byte @Nullable [] start;
        private final byte @Nullable [] end;
        private final boolean descending;
        private final int firstIndex;
        private final int lastIndex;
        private int visitedCount;
        private @Nullable NodeCursor child;

        NodeCursor(Node node, byte @Nullable [] start, byte @Nullable [] end, boolean descending) {
            this.node = node;
            this.start = start;
            this.end = end;
            this.descending = descending;
            this.firstIndex = start == null ? 0 : node.findIndex(start);
            this.lastIndex = end == null ? node.size - 1 : node.findIndex(end) - (node.isLeaf() ? 1 : 0);
        }

        @Override
        public byte @Nullable [] pollRecord() {
            byte[] record = child == null ? null : child.pollRecord();
            for (; record == null && visitedCount <= lastIndex - firstIndex; visitedCount++) {
                int index = descending ? lastIndex - visitedCount : firstIndex + visitedCount;
                if (node.isLeaf()) {
                    record = node.records[index];
                } else {
                    child = new NodeCursor(
                            node.children[index],
                            index == firstIndex ? start : null,
                            index == lastIndex ? end : null,
                            descending);
                    record = child.pollRecord();
                }
            }
            return record;
        }
    }
}
