package io.viewstamp.testkit.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Samples an index in proportion to its weight in constant time, by Vose's alias method. */
public final class AliasTable {
    private final float[] thresholds;
    private final int[] aliases;

    public AliasTable(double[] weights) {
        int count = weights.length;
        double scale = count / Arrays.stream(weights).sum();
        double[] scaled = Arrays.stream(weights).map(weight -> weight * scale).toArray();
        thresholds = new float[count];
        aliases = new int[count];
        Arrays.setAll(aliases, index -> index);
        // Two stacks in one array: indexes below the mean grow from the start, the others from the end.
        int[] stacks = new int[count];
        int smallEnd = 0;
        int largeStart = count;
        for (int i = 0; i < count; i++) {
            stacks[scaled[i] < 1 ? smallEnd++ : --largeStart] = i;
        }
        while (smallEnd > 0 && largeStart < count) {
            int small = stacks[--smallEnd];
            int large = stacks[largeStart];
            thresholds[small] = (float) scaled[small];
            aliases[small] = large;
            scaled[large] -= 1 - scaled[small];
            if (scaled[large] < 1) {
                largeStart++;
                stacks[smallEnd++] = large;
            }
        }
    }

    public int sampleIndex(RandomGenerator random) {
        int index = random.nextInt(aliases.length);
        return random.nextFloat() < thresholds[index] ? index : aliases[index];
    }
}
