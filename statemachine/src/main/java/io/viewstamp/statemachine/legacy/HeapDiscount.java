package io.viewstamp.statemachine.legacy;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.HeapSizes;
import java.util.function.LongSupplier;

/**
 * Accounts for the state from before feature level 3 as release 0.2.0 did. {@link HeapSizes} charges up to three times as
 * much, so an upgraded node would otherwise have no capacity to catch up with the state that it already holds. From that
 * level on the discount only shrinks, so new state counts in full.
 */
public final class HeapDiscount {
    // The differences between the estimates of HeapSizes and those of release 0.2.0.
    public static final int SESSION_BYTES = HeapSizes.SESSION_BYTES - 320;
    public static final int CLIENT_BYTES = HeapSizes.CLIENT_BYTES - 256;
    public static final int EPHEMERAL_KEY_BYTES = HeapSizes.SESSION_INDEX_BYTES - 80;

    private final FeatureLevelSource features;
    private final LongSupplier differenceEstimator;
    private long limitBytes = Long.MAX_VALUE;

    /** Creates a discount whose {@code differenceEstimator} applies the differences above to the whole current state. */
    public HeapDiscount(FeatureLevelSource features, LongSupplier differenceEstimator) {
        this.features = features;
        this.differenceEstimator = differenceEstimator;
    }

    /** The parameters are those of {@link HeapSizes#estimateElections}. */
    public static long computeForElections(long budgetBytes, long electionCount, long shardSetCount) {
        return HeapSizes.estimateElections(budgetBytes, electionCount, shardSetCount) - budgetBytes * 3 / 2;
    }

    public long getBytes() {
        return Math.min(limitBytes, differenceEstimator.getAsLong());
    }

    /** Called before each entry, so that all replicas have the same limit. */
    public void updateLimit() {
        if (limitBytes > 0 && features.hasFeatureLevel(FeatureLevel.REVISED_HEAP_SIZES)) {
            limitBytes = getBytes();
        }
    }

    /** Returns 0 below feature level 3, whose snapshots lack the field. */
    public long captureState() {
        return features.hasFeatureLevel(FeatureLevel.REVISED_HEAP_SIZES) ? getBytes() : 0;
    }

    public void restoreState(int featureLevel, long capturedBytes) {
        limitBytes = getRestoredLimitBytes(featureLevel, capturedBytes);
    }

    public static long getRestoredLimitBytes(int featureLevel, long capturedBytes) {
        return featureLevel >= FeatureLevel.REVISED_HEAP_SIZES ? Math.max(0, capturedBytes) : Long.MAX_VALUE;
    }
}
