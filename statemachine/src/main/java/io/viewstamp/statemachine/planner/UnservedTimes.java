package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardStatistics;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** Measures for how long the shards of one set are unserved, as {@link ShardStatistics} defines that. */
final class UnservedTimes {
    /** By the index of each unserved shard. */
    private final Int2LongOpenHashMap startTimesMillis = new Int2LongOpenHashMap(0);

    private long completedMillis;

    /** Has no effect if the shard is unserved already. */
    void markUnserved(int index, long startMillis) {
        startTimesMillis.putIfAbsent(index, startMillis);
    }

    /** Also for a shard that a resize has removed. */
    void markServed(int index, long nowMillis) {
        if (startTimesMillis.containsKey(index)) {
            completedMillis += nowMillis - startTimesMillis.remove(index);
        }
    }

    /** Ends the interruptions of the shards at or above {@code shardCount}. */
    void removeShardsFrom(int shardCount, long nowMillis) {
        for (int index : startTimesMillis.keySet().toIntArray()) {
            if (index >= shardCount) {
                markServed(index, nowMillis);
            }
        }
    }

    /** Adds this set to the totals in {@code statistics}. */
    void addStatistics(ShardStatistics.Builder statistics, long nowMillis) {
        long totalMillis = statistics.getUnservedMillis() + completedMillis;
        long maxMillis = statistics.getMaxUnservedMillis();
        for (long startMillis : startTimesMillis.values().toLongArray()) {
            totalMillis += nowMillis - startMillis;
            maxMillis = Math.max(maxMillis, nowMillis - startMillis);
        }
        statistics.setUnservedMillis(totalMillis).setMaxUnservedMillis(maxMillis);
    }

    /** Adds the present interruptions to the description of this set. */
    void addTimes(ShardSetInfo.Builder info, long nowMillis) {
        for (int index : startTimesMillis.keySet().toIntArray()) {
            if (index < info.getShardsCount()) {
                info.getShardsBuilder(index).setUnservedMillis(nowMillis - startTimesMillis.get(index));
            }
        }
    }
}
