package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.ShardOwner;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable owners of a set's shards, in a tree of three levels with about 14 bytes per shard. A successor copies only the
 * paths to the leaves that it changes, so building it, and comparing it with its predecessor, take time in proportion to the
 * difference.
 */
@SuppressWarnings("ReferenceEquality")
final class OwnerArray {
    private static final int LEAF_SIZE = 32;
    private static final int BRANCH_SIZE = 32;
    private static final int SHARDS_PER_BRANCH = LEAF_SIZE * BRANCH_SIZE;
    private static final Leaf EMPTY_LEAF = new Leaf(new Worker[LEAF_SIZE], new long[LEAF_SIZE]);
    private static final Leaf[] EMPTY_BRANCH =
            IntStream.range(0, BRANCH_SIZE).mapToObj(index -> EMPTY_LEAF).toArray(Leaf[]::new);

    static final OwnerArray EMPTY = new OwnerArray(new Leaf[0][]);

    record Worker(String name, String instanceId, long sessionId) {}

    /** The token of a shard without a worker is 0. */
    private static final class Leaf {
        final @Nullable Worker[] workers;
        final long[] tokens;

        Leaf(@Nullable Worker[] workers, long[] tokens) {
            this.workers = workers;
            this.tokens = tokens;
        }

        void addDifferences(Leaf other, int firstShard, IntStream.Builder shards) {
            for (int offset = 0; offset < LEAF_SIZE; offset++) {
                if (tokens[offset] != other.tokens[offset] || !Objects.equals(workers[offset], other.workers[offset])) {
                    shards.add(firstShard + offset);
                }
            }
        }
    }

    private final Leaf[][] branches;

    private OwnerArray(Leaf[][] branches) {
        this.branches = branches;
    }

    private Leaf[] getBranch(int shard) {
        return shard / SHARDS_PER_BRANCH < branches.length ? branches[shard / SHARDS_PER_BRANCH] : EMPTY_BRANCH;
    }

    private Leaf getLeaf(int shard) {
        return getBranch(shard)[shard / LEAF_SIZE % BRANCH_SIZE];
    }

    Optional<ShardOwner> getOwner(int shard) {
        if (shard < 0) {
            return Optional.empty();
        }
        Leaf leaf = getLeaf(shard);
        Worker worker = leaf.workers[shard % LEAF_SIZE];
        return worker == null
                ? Optional.empty()
                : Optional.of(new ShardOwner(
                        worker.name(), worker.instanceId(), worker.sessionId(), leaf.tokens[shard % LEAF_SIZE]));
    }

    /** Returns, in ascending order, the shards that have another owner in {@code other}. */
    int[] listDifferences(OwnerArray other) {
        IntStream.Builder shards = IntStream.builder();
        int endShard = SHARDS_PER_BRANCH * Math.max(branches.length, other.branches.length);
        int shard = 0;
        while (shard < endShard) {
            if (getBranch(shard) == other.getBranch(shard)) {
                shard += SHARDS_PER_BRANCH;
            } else {
                if (!getLeaf(shard).equals(other.getLeaf(shard))) {
                    getLeaf(shard).addDifferences(other.getLeaf(shard), shard, shards);
                }
                shard += LEAF_SIZE;
            }
        }
        return shards.build().toArray();
    }

    Builder toBuilder() {
        return new Builder(this);
    }

    /** Must not be used after {@link #build}. */
    static final class Builder {
        private final OwnerArray predecessor;
        private Leaf[][] branches;

        private Builder(OwnerArray predecessor) {
            this.predecessor = predecessor;
            this.branches = predecessor.branches.clone();
        }

        /** Ignores {@code token} if {@code worker} is null. */
        void setOwner(int shard, @Nullable Worker worker, long token) {
            Leaf[] branch = getMutableBranch(shard);
            int leafIndex = shard / LEAF_SIZE % BRANCH_SIZE;
            Leaf leaf = branch[leafIndex];
            if (leaf.equals(predecessor.getLeaf(shard))) {
                leaf = new Leaf(leaf.workers.clone(), leaf.tokens.clone());
                branch[leafIndex] = leaf;
            }
            leaf.workers[shard % LEAF_SIZE] = worker;
            leaf.tokens[shard % LEAF_SIZE] = worker == null ? 0 : token;
        }

        private Leaf[] getMutableBranch(int shard) {
            int index = shard / SHARDS_PER_BRANCH;
            int formerLength = branches.length;
            if (index >= formerLength) {
                branches = Arrays.copyOf(branches, index + 1);
                Arrays.fill(branches, formerLength, branches.length, EMPTY_BRANCH);
            }
            if (branches[index] == predecessor.getBranch(shard)) {
                branches[index] = branches[index].clone();
            }
            return branches[index];
        }

        OwnerArray build() {
            return new OwnerArray(branches);
        }
    }
}
