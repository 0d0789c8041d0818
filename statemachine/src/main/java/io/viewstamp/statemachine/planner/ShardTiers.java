package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.Limits;
import java.util.TreeSet;

/**
 * The indexes of a worker's shards, in the order in which it gives them up: borrowed ones, its own, those that an
 * operator has moved, then pinned ones. Within each kind, those that it does not own yet come first.
 */
final class ShardTiers {
    static final int NONE = -1;

    private static final int BORROWED = 0;
    private static final int OWN = 2;
    private static final int MOVED = 4;
    private static final int PINNED = 6;

    /** Each key is {@code tier * MAX_SHARD_COUNT + index}. A settled shard is one tier above the constant of its kind. */
    private final TreeSet<Integer> keys = new TreeSet<>();

    private int fixedCount;
    private int pinnedCount;

    static int computeTier(PlannedShard shard) {
        int kind;
        if (shard.isFixed()) {
            kind = shard.view.pinnedWorkerId() != 0 ? PINNED : MOVED;
        } else {
            kind = shard.getTargetId() != 0 || !shard.formerWorkerIds.isEmpty() ? BORROWED : OWN;
        }
        return kind + (shard.isSettled() ? 1 : 0);
    }

    void add(PlannedShard shard) {
        shard.tier = computeTier(shard);
        keys.add(shard.tier * Limits.MAX_SHARD_COUNT + shard.index);
        countTier(shard.tier, 1);
    }

    void remove(PlannedShard shard) {
        if (!keys.remove(shard.tier * Limits.MAX_SHARD_COUNT + shard.index)) {
            throw new IllegalStateException("shard=" + shard.index + " is not stored in tier=" + shard.tier);
        }
        countTier(shard.tier, -1);
    }

    private void countTier(int tier, int increment) {
        fixedCount += tier >= MOVED ? increment : 0;
        pinnedCount += tier >= PINNED ? increment : 0;
    }

    int getCount() {
        return keys.size();
    }

    /** Returns the number of moved and pinned shards. */
    int getFixedCount() {
        return fixedCount;
    }

    int getPinnedCount() {
        return pinnedCount;
    }

    int getFirstIndex() {
        return keys.first() % Limits.MAX_SHARD_COUNT;
    }

    /** Returns the index below {@code indexLimit} that balancing takes first, or {@link #NONE}. */
    int findMovableIndex(int indexLimit) {
        for (int tier = BORROWED; tier < MOVED; tier++) {
            int tierStart = tier * Limits.MAX_SHARD_COUNT;
            Integer key = keys.lower(tierStart + indexLimit);
            if (key != null && key >= tierStart) {
                return key - tierStart;
            }
        }
        return NONE;
    }

    int[] copyIndexes() {
        return keys.stream().mapToInt(key -> key % Limits.MAX_SHARD_COUNT).toArray();
    }
}
