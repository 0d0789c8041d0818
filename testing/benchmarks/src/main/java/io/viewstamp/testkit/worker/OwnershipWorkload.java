package io.viewstamp.testkit.worker;

import io.viewstamp.testkit.workload.LoadPlan;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.Random;

/**
 * The shard set of {@code bench ownership}, and the work on its shards.
 *
 * @param warmUpMillis how long a worker needs to load a shard's state
 * @param checkpointIntervalMillis the mean time between the checkpoints of a shard with the mean load
 * @param reportsLoads the workers report the load of each shard that they acquire
 */
public record OwnershipWorkload(
        int shardCount,
        int ttlMillis,
        int warmUpMillis,
        int checkpointIntervalMillis,
        double zipfExponent,
        long seed,
        boolean reportsLoads) {
    public static final String NAMESPACE = "ownership";

    /** Returns the load of each shard. The mean is 1, and the seed decides which shards are busy. */
    public double[] computeLoads() {
        double[] weights = LoadPlan.computeZipfWeights(shardCount, 1, 0, zipfExponent);
        double meanWeight = Arrays.stream(weights).average().orElseThrow();
        return DoubleArrays.shuffle(
                Arrays.stream(weights).map(weight -> weight / meanWeight).toArray(), new Random(seed));
    }

    public static String formatCheckpointKey(int shard) {
        return "checkpoint-" + shard;
    }
}
