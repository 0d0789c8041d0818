package io.viewstamp.statemachine.planner;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The moving average of each shard's load. It blends the shard's present window with its previous one, so it forgets a
 * load completely after two windows. An exponential average would keep a part of a very hot shard for minutes.
 */
final class LoadAverages {
    private static final int WINDOW_MILLIS = 15_000;

    static final int MEMORY_MILLIS = 2 * WINDOW_MILLIS;

    /** By shard index; NaN without a report. */
    private float[] averages = new float[0];

    private float[] previousWindowLoads = new float[0];

    /** How much of the present window the reports have covered. */
    private char[] coveredMillis = new char[0];

    /** The low 32 bits of the time of the last report. Only differences are used. */
    private int[] reportTimesMillis = new int[0];

    /** Null until the first report. */
    private @Nullable LoadCycles cycles;

    /** Returns the mean of a {@link LoadCycles cyclic} load, and NaN if the shard has no report. */
    float getAverage(int index) {
        return cycles == null || index >= averages.length || Float.isNaN(averages[index])
                ? Float.NaN
                : cycles.selectLoad(index, averages[index]);
    }

    /** Takes {@code load} as that of the time since the shard's last report. Requires {@code index < shardCount}. */
    void addLoad(int index, float load, int shardCount, long nowMillis) {
        cycles = cycles == null ? new LoadCycles() : cycles;
        if (index >= averages.length) {
            grow(shardCount);
            cycles.grow(shardCount);
        }
        int elapsedMillis = (int) nowMillis - reportTimesMillis[index];
        reportTimesMillis[index] = (int) nowMillis;
        if (Float.isNaN(averages[index]) || elapsedMillis >= MEMORY_MILLIS) {
            averages[index] = load;
            startWindow(index);
            cycles.resetShard(index, load);
            return;
        }
        for (int remainingMillis = elapsedMillis; remainingMillis > 0; ) {
            int durationMillis = Math.min(remainingMillis, WINDOW_MILLIS - coveredMillis[index]);
            double change = ((double) load - previousWindowLoads[index]) * durationMillis / WINDOW_MILLIS;
            averages[index] = (float) Math.clamp(averages[index] + change, 0, Float.MAX_VALUE);
            coveredMillis[index] += (char) durationMillis;
            remainingMillis -= durationMillis;
            if (coveredMillis[index] == WINDOW_MILLIS) {
                startWindow(index);
            }
        }
        cycles.addAverage(index, averages[index], elapsedMillis);
    }

    private void startWindow(int index) {
        previousWindowLoads[index] = averages[index];
        coveredMillis[index] = 0;
    }

    private void grow(int length) {
        int formerLength = averages.length;
        averages = Arrays.copyOf(averages, length);
        previousWindowLoads = Arrays.copyOf(previousWindowLoads, length);
        coveredMillis = Arrays.copyOf(coveredMillis, length);
        reportTimesMillis = Arrays.copyOf(reportTimesMillis, length);
        Arrays.fill(averages, formerLength, length, Float.NaN);
    }

    /** Forgets the shards from {@code shardCount} on, and those whose last report precedes {@code minReportMillis}. */
    void removeLoads(int shardCount, long minReportMillis) {
        for (int index = 0; index < averages.length; index++) {
            if (index >= shardCount || reportTimesMillis[index] - (int) minReportMillis < 0) {
                averages[index] = Float.NaN;
            }
        }
    }
}
