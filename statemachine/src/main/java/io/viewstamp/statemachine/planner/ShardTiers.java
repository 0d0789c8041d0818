package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a worker's shards, in the order in which it gives them up: borrowed ones, its own, those that it
 * has prepared and not got yet or that were recently declined, those that an operator has moved, then pinned ones.
 * Within each kind, those that it does not own yet come first.
 */
final class ShardTiers {
    static final int NONE = -1;

    // A settled shard is one tier above the constant of its kind.
    private static final int BORROWED = 0;
    private static final int OWN = 2;
    private static final int RETAINED = 4;
    private static final int MOVED = 6;
    private static final int PINNED = 8;
    private static final int TIER_COUNT = 10;

    /** Sorted indexes, which fit into 16 bits; null for an empty tier. A tree would take 56 bytes per shard instead of 2. */
    private final @Nullable CharArrayList[] tiers = new CharArrayList[TIER_COUNT];

    private int count;

    static int computeTier(PlannedShard shard, boolean isDeclined) {
        int kind;
        if (shard.isFixed()) {
            kind = shard.view.request().isPinned() ? PINNED : MOVED;
        } else if (isDeclined || needsPreparedReceiver(shard)) {
            kind = RETAINED;
        } else {
            kind = shard.getTargetId() != 0 || !shard.formerWorkerIds.isEmpty() ? BORROWED : OWN;
        }
        return kind + (shard.isSettled() ? 1 : 0);
    }

    /** Returns true if another receiver would need a warm-up that the assignee or a standby does not. */
    private static boolean needsPreparedReceiver(PlannedShard shard) {
        return shard.view.ownerId() == 0
                ? shard.view.hasCompletePreparation()
                : !shard.isSettled() && shard.view.isPrepared(shard.getAssigneeId());
    }

    static boolean isFixedTier(int tier) {
        return tier >= MOVED;
    }

    void add(PlannedShard shard, int tier) {
        shard.tier = (byte) tier;
        CharArrayList indexes = tiers[shard.tier];
        if (indexes == null) {
            indexes = new CharArrayList(1);
            tiers[shard.tier] = indexes;
        }
        indexes.add(-searchIndex(indexes, shard.index) - 1, (char) shard.index);
        count++;
    }

    void remove(PlannedShard shard) {
        CharArrayList indexes = tiers[shard.tier];
        if (indexes == null) {
            throw new IllegalStateException("shard=" + shard.index + " is not stored in tier=" + shard.tier);
        }
        indexes.removeChar(searchIndex(indexes, shard.index));
        tiers[shard.tier] = indexes.isEmpty() ? null : indexes;
        count--;
    }

    /** Has the result of {@link Arrays#binarySearch(char[], char)}. */
    private static int searchIndex(CharArrayList indexes, int index) {
        return Arrays.binarySearch(indexes.elements(), 0, indexes.size(), (char) index);
    }

    int getCount() {
        return count;
    }

    /** Returns the number of moved and pinned shards. */
    int countFixedShards() {
        return countShardsFrom(MOVED);
    }

    int countPinnedShards() {
        return countShardsFrom(PINNED);
    }

    private int countShardsFrom(int firstTier) {
        return Arrays.stream(tiers, firstTier, TIER_COUNT)
                .mapToInt(indexes -> indexes == null ? 0 : indexes.size())
                .sum();
    }

    /** Returns the index that the worker gives up first, or {@link #NONE} if it has no shard. */
    int findFirstIndex() {
        for (CharArrayList indexes : tiers) {
            if (indexes != null) {
                return indexes.getChar(0);
            }
        }
        return NONE;
    }

    /** Returns the index below {@code indexLimit} that balancing takes first, or {@link #NONE}. */
    int findMovableIndex(int indexLimit) {
        for (int tier = BORROWED; tier < RETAINED; tier++) {
            int tierCount = countIndexesBelow(tier, indexLimit);
            if (tierCount > 0) {
                return requireNonNull(tiers[tier]).getChar(tierCount - 1);
            }
        }
        return NONE;
    }

    /**
     * Returns an index below {@code indexLimit} that balancing may take, or {@link #NONE}.
     *
     * @param fraction its relative position in the order of balancing, from 0 to below 1
     */
    int findMovableIndex(int indexLimit, double fraction) {
        int movableCount = IntStream.range(BORROWED, RETAINED)
                .map(tier -> countIndexesBelow(tier, indexLimit))
                .sum();
        int skippedCount = (int) (fraction * movableCount);
        for (int tier = BORROWED; tier < RETAINED; tier++) {
            int tierCount = countIndexesBelow(tier, indexLimit);
            if (skippedCount < tierCount) {
                return requireNonNull(tiers[tier]).getChar(tierCount - 1 - skippedCount);
            }
            skippedCount -= tierCount;
        }
        return NONE;
    }

    private int countIndexesBelow(int tier, int indexLimit) {
        CharArrayList indexes = tiers[tier];
        if (indexes == null || indexes.getChar(0) >= indexLimit) {
            return 0;
        }
        int position = searchIndex(indexes, indexLimit - 1);
        return position >= 0 ? position + 1 : -position - 1;
    }

    /** Passes each index to {@code action}, which must not change this object. */
    void forEachIndex(IntConsumer action) {
        for (CharArrayList indexes : tiers) {
            for (int position = 0; indexes != null && position < indexes.size(); position++) {
                action.accept(indexes.getChar(position));
            }
        }
    }
}
