package io.viewstamp.statemachine;

/** Estimates the heap of replicated state. No execution depends on these figures, so a release may change them. */
final class HeapSizes {
    /** With the primary's timer. */
    static final int SESSION_BYTES = 320;

    /** A candidacy, a shard or a member of a shard set. */
    static final int ELECTION_ENTRY_BYTES = 384;

    private static final int CLIENT_BYTES = 256;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int TREE_SLOT_BYTES = 16;
    private static final int SESSION_INDEX_BYTES = 80;

    /** Kept free for the indexes of the history, so that a full node can delete all its keys in one revision. */
    private static final int DELETION_BYTES = 32;

    /** The collector's region size in the node's JVM options. No object spans regions, so their ends stay unused. */
    private static final int REGION_BYTES = 4 << 20;

    private HeapSizes() {}

    static long estimateState(NamespaceState state) {
        return state.keys.getHeapBytes()
                + (long) state.sessions.getSessions().size() * SESSION_BYTES
                + state.elections.getStoredBytes() * 3 / 2
                + (long) state.clients.getClientCount() * CLIENT_BYTES
                + state.clients.getResultBytes();
    }

    static int estimateRecord(byte[] record) {
        return estimateRecord(record.length, Records.getSessionId(record) != 0);
    }

    static int estimateRecord(int length, boolean ephemeral) {
        int arrayBytes = (ARRAY_HEADER_BYTES + length + 7) & -8;
        int paddedBytes =
                arrayBytes < REGION_BYTES / 256 ? arrayBytes : REGION_BYTES / Math.max(1, REGION_BYTES / arrayBytes);
        return paddedBytes + TREE_SLOT_BYTES + DELETION_BYTES + (ephemeral ? SESSION_INDEX_BYTES : 0);
    }
}
