package io.viewstamp.statemachine.legacy;

import io.viewstamp.protocol.Limits;
import io.viewstamp.statemachine.shards.Shard;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The indexes of a worker's shards, in the order in which it gives them up: borrowed ones, its own, those that an
 * operator moved, then pinned ones; and of each kind, first those that it does not own yet. A shard must be removed
 * before these properties change.
 */
final class AssignedShards {
    static final int NONE = -1;

    private static final int BORROWED_TIER = 0;
    private static final int OWN_TIER = 2;
    private static final int MOVED_TIER = 4;

    /** Last, because a pinned shard that exceeds the maximum is not returned when an unpinned one frees capacity. */
    private static final int PINNED_TIER = 6;

    private static final int TIER_SIZE = Limits.MAX_SHARD_COUNT;

    /** Each key is {@code tier * TIER_SIZE + index}. A settled shard is one tier above the constant of its kind. */
    private final TreeSet<Integer> keys = new TreeSet<>();

    private static int toKey(Shard shard) {
        return (getTier(shard) + (shard.isSettled ? 1 : 0)) * TIER_SIZE + shard.index;
    }

    private static int getTier(Shard shard) {
        if (isFixed(shard)) {
            return shard.isAssignedTo(shard.pinnedWorker) ? PINNED_TIER : MOVED_TIER;
        }
        return shard.pinnedWorker != null || !shard.formerWorkers.isEmpty() ? BORROWED_TIER : OWN_TIER;
    }

    /** Returns true if balancing must not move the shard. */
    static boolean isFixed(Shard shard) {
        return shard.isMovedByOperator || shard.isAssignedTo(shard.pinnedWorker);
    }

    void add(Shard shard) {
        keys.add(toKey(shard));
    }

    void remove(Shard shard) {
        if (!keys.remove(toKey(shard))) {
            throw new IllegalStateException("shard=" + shard.index + " is not stored under key=" + toKey(shard));
        }
    }

    int getFirstIndex() {
        return keys.first() % TIER_SIZE;
    }

    /** Returns the index below {@code indexLimit} that balancing takes first, or {@link #NONE}. */
    int findMovableIndex(int indexLimit) {
        for (int tier = keys.isEmpty() ? MOVED_TIER : keys.first() / TIER_SIZE; tier < MOVED_TIER; tier++) {
            Integer key = keys.lower(tier * TIER_SIZE + indexLimit);
            if (key != null && key >= tier * TIER_SIZE) {
                return key % TIER_SIZE;
            }
        }
        return NONE;
    }

    int[] copyIndexes() {
        return keys.stream().mapToInt(key -> key % TIER_SIZE).toArray();
    }

    int[] copyUnsettledIndexes() {
        return Stream.of(BORROWED_TIER, OWN_TIER, MOVED_TIER, PINNED_TIER)
                .flatMap(tier -> keys.subSet(tier * TIER_SIZE, (tier + 1) * TIER_SIZE).stream())
                .mapToInt(key -> key % TIER_SIZE)
                .toArray();
    }
}
