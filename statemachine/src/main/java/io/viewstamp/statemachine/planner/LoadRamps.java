package io.viewstamp.statemachine.planner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The shards whose reports are still rising towards their known load after a grant. A new owner's rate meter starts at 0,
 * and its traffic may follow the grant late. Such reports would make it look underloaded, so it would get further shards.
 */
final class LoadRamps {
    /** A ramp ends once its reports have not risen for this long. A rate meter may change only every few seconds. */
    private static final long MAX_PLATEAU_MILLIS = 10_000;

    private static final long MAX_RAMP_MILLIS = 5 * 60_000;

    private record Ramp(long startMillis, float maxLoad, long maxLoadMillis) {}

    private Int2ObjectMap<Ramp> rampsByIndex = new Int2ObjectOpenHashMap<>(0);

    void startRamp(int index, long nowMillis) {
        rampsByIndex.put(index, new Ramp(nowMillis, Float.NEGATIVE_INFINITY, nowMillis));
    }

    /** Returns the value that the reported {@code load} stands for: {@code knownLoad} during a ramp. */
    float correctLoad(int index, float load, float knownLoad, long nowMillis) {
        Ramp ramp = rampsByIndex.get(index);
        if (ramp == null) {
            return load;
        }
        if (load < knownLoad && nowMillis - ramp.startMillis() < MAX_RAMP_MILLIS) {
            if (load > ramp.maxLoad()) {
                rampsByIndex.put(index, new Ramp(ramp.startMillis(), load, nowMillis));
                return knownLoad;
            }
            if (nowMillis - ramp.maxLoadMillis() < MAX_PLATEAU_MILLIS) {
                return knownLoad;
            }
        }
        rampsByIndex.remove(index);
        if (rampsByIndex.isEmpty()) {
            // A hash map keeps the largest table that it ever had.
            rampsByIndex = new Int2ObjectOpenHashMap<>(0);
        }
        return load;
    }
}
