package io.viewstamp.statemachine.watch;

import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each shard of an observed set, an upper bound of the revision at which its owner last changed. The replicated state
 * has that revision for every owned shard, so a member that has just loaded a checkpoint knows it too. A shard that had no
 * owner when the tracking began counts as changed at that time.
 */
final class OwnerChanges {
    private static final int BLOCK_SHARD_COUNT = 256;

    private final long startRevision;
    private long[] revisions;

    /** An upper bound for each block of {@link #revisions}, so that finding a few changes reads a few blocks. */
    private long[] blockRevisions = new long[0];

    private long lastRevision;

    OwnerChanges(@Nullable ShardSet shardSet, long currentRevision) {
        startRevision = currentRevision;
        lastRevision = currentRevision;
        revisions = new long[shardSet == null ? 0 : shardSet.elections.size()];
        if (shardSet != null) {
            for (Election shard : shardSet.elections) {
                revisions[shard.shardIndex] = shard.leader == null ? startRevision : shard.getValueRevision();
            }
        }
        addBlocks();
    }

    private void addBlocks() {
        int formerLength = blockRevisions.length;
        blockRevisions = Arrays.copyOf(blockRevisions, Math.ceilDiv(revisions.length, BLOCK_SHARD_COUNT));
        Arrays.fill(blockRevisions, formerLength, blockRevisions.length, startRevision);
    }

    long getRevision(int shard) {
        return shard < revisions.length ? revisions[shard] : startRevision;
    }

    /** Returns a revision after which no owner has changed. */
    long getLastRevision() {
        return lastRevision;
    }

    /** Returns an index from which on no shard has had an owner since the tracking began. */
    int getTableSize() {
        return revisions.length;
    }

    void recordChange(int shard, long revision) {
        int formerLength = revisions.length;
        if (shard >= formerLength) {
            // A power of two, so at most the largest shard count.
            revisions = Arrays.copyOf(revisions, Math.max(1, 2 * Integer.highestOneBit(shard)));
            Arrays.fill(revisions, formerLength, revisions.length, startRevision);
            addBlocks();
        }
        revisions[shard] = revision;
        blockRevisions[shard / BLOCK_SHARD_COUNT] = revision;
        lastRevision = revision;
    }

    /** Returns the first shard from {@code firstShard} on that may have changed after {@code revision}, or {@code endShard}. */
    int findChangedShard(long revision, int firstShard, int endShard) {
        if (revision >= lastRevision) {
            return endShard;
        }
        int shard = firstShard;
        while (shard < revisions.length && revisions[shard] <= revision) {
            int block = shard / BLOCK_SHARD_COUNT;
            shard = blockRevisions[block] > revision
                    ? shard + 1
                    : Math.min((block + 1) * BLOCK_SHARD_COUNT, revisions.length);
        }
        return shard < revisions.length || revision < startRevision ? shard : endShard;
    }
}
