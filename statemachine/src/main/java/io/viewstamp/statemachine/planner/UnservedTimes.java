package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.statemachine.format.UnservedShards;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;

/** Measures for how long the shards of one set are unserved, as {@link ShardStatistics} defines that. */
final class UnservedTimes {
    /** By the index of each unserved shard. */
    private final Int2LongOpenHashMap startTimesMillis = new Int2LongOpenHashMap(0);

    /** The unserved shards whose start times the log lacks. */
    private final BitSet unloggedIndexes = new BitSet();

    /** Less the time that earlier primaries have counted. */
    private long completedMillis;

    /** Has no effect if the shard is unserved already. */
    void markUnserved(int index, long startMillis) {
        if (!startTimesMillis.containsKey(index)) {
            startTimesMillis.put(index, startMillis);
            unloggedIndexes.set(index);
        }
    }

    /** As {@link #markUnserved}, for an interruption that the log has recorded. */
    void restoreUnserved(int index, long startMillis, long nowMillis) {
        if (!startTimesMillis.containsKey(index)) {
            startTimesMillis.put(index, startMillis);
            completedMillis -= nowMillis - startMillis;
        }
    }

    boolean hasUnservedShards() {
        return !startTimesMillis.isEmpty();
    }

    boolean hasUnloggedShards() {
        return !unloggedIndexes.isEmpty();
    }

    /** Adds the first {@code maxCount} shards whose start times the log lacks. */
    void addUnloggedShards(UnservedShards.Builder shards, int maxCount, long nowMillis) {
        unloggedIndexes.stream()
                .limit(maxCount)
                .forEach(index -> shards.addShards(index).addDurationsMillis(nowMillis - startTimesMillis.get(index)));
    }

    void markLogged(UnservedShards shards) {
        shards.getShardsList().forEach(unloggedIndexes::clear);
    }

    /** Also for a shard that a resize has removed. */
    void markServed(int index, long nowMillis) {
        if (startTimesMillis.containsKey(index)) {
            completedMillis += nowMillis - startTimesMillis.remove(index);
            unloggedIndexes.clear(index);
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
