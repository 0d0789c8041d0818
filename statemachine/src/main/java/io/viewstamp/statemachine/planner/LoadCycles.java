package io.viewstamp.statemachine.planner;

import java.util.Arrays;

/**
 * Detects the shards whose moving average swings around a constant level, and computes that level. No placement suits each
 * phase of such loads, so balancing uses their mean. A swing that is longer or larger than the earlier ones is a shift, after
 * which the moving average counts again.
 */
final class LoadCycles {
    private static final int MIN_SWING_COUNT = 3;

    /** A swing starts when the average has crossed the mean by this part of it. */
    private static final double MIN_RELATIVE_DEVIATION = 0.03;

    private static final int MAX_SWING_MILLIS = 50_000;

    /** Relative to the amplitude of the earlier swings, which each further one lowers by {@link #AMPLITUDE_DECAY}. */
    private static final double MAX_RELATIVE_AMPLITUDE = 2;

    private static final float AMPLITUDE_DECAY = 0.95f;

    /** The mean covers the time since the last shift. Beyond this it is an exponential average. */
    private static final int MAX_MEAN_MILLIS = 300_000;

    // By shard index.
    private float[] means = new float[0];
    private int[] meanMillis = new int[0];
    private float[] amplitudes = new float[0];
    private float[] swingAmplitudes = new float[0];
    private char[] swingMillis = new char[0];

    /** The swings since the last shift, up to {@link #MIN_SWING_COUNT}; negative while the present one is below the mean. */
    private byte[] swingCounts = new byte[0];

    /** Returns the mean of a cyclic load, and otherwise {@code average}. */
    float selectLoad(int index, float average) {
        return isCyclic(index) ? means[index] : average;
    }

    private boolean isCyclic(int index) {
        return Math.abs(swingCounts[index]) == MIN_SWING_COUNT;
    }

    /** Adds the moving {@code average} of the last {@code elapsedMillis}. */
    void addAverage(int index, float average, int elapsedMillis) {
        float deviation = average - means[index];
        int direction = Math.abs(deviation) > MIN_RELATIVE_DEVIATION * means[index] ? (int) Math.signum(deviation) : 0;
        if (direction != 0 && direction != Integer.signum(swingCounts[index])) {
            swingCounts[index] = (byte) (direction * Math.min(Math.abs(swingCounts[index]) + 1, MIN_SWING_COUNT));
            amplitudes[index] = Math.max(AMPLITUDE_DECAY * amplitudes[index], swingAmplitudes[index]);
            swingAmplitudes[index] = 0;
            swingMillis[index] = 0;
        }
        if (swingMillis[index] + elapsedMillis > MAX_SWING_MILLIS
                || (isCyclic(index) && Math.abs(deviation) > MAX_RELATIVE_AMPLITUDE * amplitudes[index])) {
            resetShard(index, average);
        } else if (elapsedMillis > 0) {
            swingMillis[index] += (char) elapsedMillis;
            swingAmplitudes[index] = Math.max(swingAmplitudes[index], Math.abs(deviation));
            meanMillis[index] = Math.min(meanMillis[index] + elapsedMillis, MAX_MEAN_MILLIS);
            means[index] += (float) ((double) deviation * elapsedMillis / meanMillis[index]);
        }
    }

    void resetShard(int index, float average) {
        means[index] = average;
        meanMillis[index] = 0;
        amplitudes[index] = 0;
        swingAmplitudes[index] = 0;
        swingMillis[index] = 0;
        swingCounts[index] = 0;
    }

    void grow(int length) {
        means = Arrays.copyOf(means, length);
        meanMillis = Arrays.copyOf(meanMillis, length);
        amplitudes = Arrays.copyOf(amplitudes, length);
        swingAmplitudes = Arrays.copyOf(swingAmplitudes, length);
        swingMillis = Arrays.copyOf(swingMillis, length);
        swingCounts = Arrays.copyOf(swingCounts, length);
    }
}
