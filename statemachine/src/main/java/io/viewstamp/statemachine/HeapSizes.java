package io.viewstamp.statemachine;

/**
 * Estimates the heap of replicated state. Execution compares these figures with the logged allocation, so a release
 * that changes one needs a feature level for that.
 */
public final class HeapSizes {
    /** The heap of one session, including the primary's timer for it. */
    public static final int SESSION_BYTES = 384;

    // Each of the next figures includes the objects that a snapshot creates.

    /** The heap of an election or shard that the {@code ElectionBudget} does not count: its indexes and a release timer. */
    private static final int ELECTION_BYTES = 160;

    private static final int SHARD_SET_BYTES = 2304;

    /** The heap per byte of the {@code ElectionBudget}. A member of a shard set takes the most. */
    private static final int ELECTION_BUDGET_FACTOR = 4;

    /** The objects of one comparison or operation of a transaction. */
    public static final int PARSED_OPERATION_BYTES = 128;

    /** An entry of {@code RecentKeyNumbers}. */
    public static final int RECENT_KEY_BYTES = 80;

    public static final int CLIENT_BYTES = 320;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int TREE_SLOT_BYTES = 16;
    public static final int SESSION_INDEX_BYTES = 128;

    /**
     * The heap per record that is reserved for the indexes of the history, so that a full node can delete all its keys
     * in one revision.
     */
    private static final int DELETION_BYTES = 32;

    /** The collector's region size in the node's JVM options. No object spans regions, so their ends stay unused. */
    private static final int REGION_BYTES = 4 << 20;

    /** In addition to the bytes of its session. */
    public static final int SECRET_HASH_BYTES = 48;

    /** In addition to the bytes of a session that counts toward its client's limit. */
    public static final int SESSION_OWNER_BYTES = 32;

    private HeapSizes() {}

    /** Estimates the heap of elections that the {@code ElectionBudget} counts as {@code budgetBytes}. */
    public static long estimateElections(long budgetBytes, long electionCount, long shardSetCount) {
        return budgetBytes * ELECTION_BUDGET_FACTOR + electionCount * ELECTION_BYTES + shardSetCount * SHARD_SET_BYTES;
    }

    public static int estimateRecord(int length, boolean ephemeral) {
        int arrayBytes = (ARRAY_HEADER_BYTES + length + 7) & -8;
        int paddedBytes =
                arrayBytes < REGION_BYTES / 256 ? arrayBytes : REGION_BYTES / Math.max(1, REGION_BYTES / arrayBytes);
        return paddedBytes + TREE_SLOT_BYTES + DELETION_BYTES + (ephemeral ? SESSION_INDEX_BYTES : 0);
    }
}
