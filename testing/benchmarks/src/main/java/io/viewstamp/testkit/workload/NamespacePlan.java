package io.viewstamp.testkit.workload;

import java.util.List;

/**
 * One namespace of a {@link LoadPlan}. Key i is in group {@code i % groupCount}; each watch covers one group, so each
 * write produces one event.
 *
 * @param rankStride key i has the Zipf rank {@code i * rankStride + rankOffset + 1}
 * @param shardSetSize how many of the {@code shardCount} shards form a shard set
 */
public record NamespacePlan(
        String name,
        int replicaCount,
        int keyCount,
        int groupCount,
        int rankStride,
        int rankOffset,
        double opsPerSecond,
        double writeFraction,
        int shardCount,
        int shardSetSize,
        List<User> users) {
    /** The name of the shard set in each namespace. */
    public static final String SHARD_SET = "shards";

    /**
     * One worker's part in the namespace.
     *
     * @param watchedGroup -1 if the worker has no watch here
     */
    public record User(int worker, boolean hasSession, int watchedGroup, List<Candidacy> candidacies) {}

    /** A candidacy; the {@code initialLeader} campaigns before the others. */
    public record Candidacy(String election, boolean initialLeader) {}

    /** Returns the election of a shard in {@link #SHARD_SET}. */
    public static String formatShardElection(int shard) {
        return SHARD_SET + "/" + shard;
    }

    public static boolean isShardElection(String election) {
        return election.startsWith(SHARD_SET + "/");
    }

    public String formatKey(int keyIndex) {
        return "g" + (keyIndex % groupCount) + "/k" + keyIndex;
    }

    public static String formatGroupPrefix(int group) {
        return "g" + group + "/";
    }

    public AliasTable createKeySampler(double zipfExponent) {
        return new AliasTable(LoadPlan.computeZipfWeights(keyCount, rankStride, rankOffset, zipfExponent));
    }
}
