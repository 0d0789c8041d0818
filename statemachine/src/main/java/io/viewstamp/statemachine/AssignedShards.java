package io.viewstamp.statemachine;

import io.viewstamp.protocol.Limits;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The indexes of a worker's shards, in the order in which it gives them up: borrowed ones, then its own, then fixed
 * ones; and of each kind, first those that it does not own yet. A shard must be removed before these properties change.
 */
final class AssignedShards {
    static final int NONE = -1;

    private static final int BORROWED_TIER = 0;
    private static final int OWN_TIER = 2;
    private static final int FIXED_TIER = 4;
    private static final int TIER_SIZE = Limits.MAX_SHARD_COUNT;

    /** Each key is {@code tier * TIER_SIZE + index}. A settled shard is one tier above the constant of its kind. */
    private final TreeSet<Integer> keys = new TreeSet<>();

    private static int toKey(Shard shard) {
        int tier = shard.isFixed() ? FIXED_TIER : shard.isBorrowed() ? BORROWED_TIER : OWN_TIER;
        return (tier + (shard.isSettled ? 1 : 0)) * TIER_SIZE + shard.index;
    }

    void add(Shard shard) {
        keys.add(toKey(shard));
    }

    void remove(Shard shard) {
        if (!keys.remove(toKey(shard))) {
            throw new IllegalStateException("shard=" + shard.index + " is not stored under key=" + toKey(shard));
        }
    }

    int getCount() {
        return keys.size();
    }

    int getFirstIndex() {
        return keys.first() % TIER_SIZE;
    }

    /** Returns the index below {@code indexLimit} that balancing takes first, or {@link #NONE}. */
    int findMovableIndex(int indexLimit) {
        for (int tier = keys.isEmpty() ? FIXED_TIER : keys.first() / TIER_SIZE; tier < FIXED_TIER; tier++) {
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
        return Stream.of(BORROWED_TIER, OWN_TIER, FIXED_TIER)
                .flatMap(tier -> keys.subSet(tier * TIER_SIZE, (tier + 1) * TIER_SIZE).stream())
                .mapToInt(key -> key % TIER_SIZE)
                .toArray();
    }
}
