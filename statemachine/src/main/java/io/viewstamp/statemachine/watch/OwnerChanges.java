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
    private final long startRevision;
    private long[] revisions;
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
        }
        revisions[shard] = revision;
        lastRevision = revision;
    }

    /** Returns the first shard from {@code firstShard} on that may have changed after {@code revision}, or {@code endShard}. */
    int findChangedShard(long revision, int firstShard, int endShard) {
        if (revision >= lastRevision) {
            return endShard;
        }
        int shard = firstShard;
        while (shard < revisions.length && revisions[shard] <= revision) {
            shard++;
        }
        return shard < revisions.length || revision < startRevision ? shard : endShard;
    }
}
