package io.viewstamp.statemachine.planner;

import io.viewstamp.timing.ExponentialBackoff;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * The shards that an owner has recently declined with {@code resign()}. Balancing must not move such a shard back, and
 * one that is declined at each grant is granted at a decreasing rate.
 */
final class DeclinedShards {
    /** For a set without a decline. Only {@link #recordDecline} would change it. */
    static final DeclinedShards EMPTY = new DeclinedShards();

    static final long RETENTION_MILLIS = 60_000;

    /** A decline counts as repeated if the shard's last one, with its delay, is at most this old. */
    private static final long REPETITION_MILLIS = 1000;

    private static final int MAX_IMMEDIATE_GRANTS = 2;
    private static final ExponentialBackoff GRANT_DELAY_MILLIS = new ExponentialBackoff(250, 16_000);

    private static final int MAX_DECLINER_COUNT = 32;

    /** {@code workerIds} are those that have declined the shard, the latest first. */
    private record Decline(long timeMillis, int repetitionCount, long grantMillis, List<Long> workerIds) {}

    /** In the order of their times. */
    private final Int2ObjectLinkedOpenHashMap<Decline> declinesByIndex = new Int2ObjectLinkedOpenHashMap<>(0);

    private final Int2ObjectMap<Decline> delayedByIndex = new Int2ObjectOpenHashMap<>(0);
    private long nextGrantMillis = SetPlanner.NEVER;

    void recordDecline(int index, long workerId, long nowMillis) {
        Decline last = declinesByIndex.get(index);
        int repetitionCount =
                last == null || nowMillis > last.grantMillis() + REPETITION_MILLIS ? 0 : last.repetitionCount() + 1;
        long delayMillis = repetitionCount < MAX_IMMEDIATE_GRANTS
                ? 0
                : GRANT_DELAY_MILLIS.getDelay(repetitionCount - MAX_IMMEDIATE_GRANTS);
        List<Long> workerIds = Stream.concat(Stream.of(workerId), getDeclinerIds(index).stream())
                .distinct()
                .limit(MAX_DECLINER_COUNT)
                .toList();
        Decline decline = new Decline(nowMillis, repetitionCount, nowMillis + delayMillis, workerIds);
        declinesByIndex.putAndMoveToLast(index, decline);
        if (delayMillis > 0) {
            delayedByIndex.put(index, decline);
            nextGrantMillis = Math.min(nextGrantMillis, decline.grantMillis());
        }
    }

    /** Returns the workers that have recently declined the shard, the latest first. */
    List<Long> getDeclinerIds(int index) {
        Decline decline = declinesByIndex.get(index);
        return decline == null ? List.of() : decline.workerIds();
    }

    boolean isDeclined(PlannedShard shard) {
        return declinesByIndex.containsKey(shard.index);
    }

    boolean isGrantDelayed(PlannedShard shard) {
        return delayedByIndex.containsKey(shard.index);
    }

    /** Ends the delays and retentions that have elapsed, and passes their indexes to {@code onExpired}. */
    void removeExpired(long nowMillis, IntConsumer onExpired) {
        if (nowMillis >= nextGrantMillis) {
            nextGrantMillis = SetPlanner.NEVER;
            for (int index : delayedByIndex.keySet().toIntArray()) {
                long grantMillis = delayedByIndex.get(index).grantMillis();
                if (nowMillis >= grantMillis) {
                    delayedByIndex.remove(index);
                    onExpired.accept(index);
                } else {
                    nextGrantMillis = Math.min(nextGrantMillis, grantMillis);
                }
            }
        }
        while (nowMillis >= getNextRemovalMillis()) {
            onExpired.accept(declinesByIndex.firstIntKey());
            declinesByIndex.removeFirst();
        }
    }

    private long getNextRemovalMillis() {
        return declinesByIndex.isEmpty()
                ? SetPlanner.NEVER
                : declinesByIndex.get(declinesByIndex.firstIntKey()).timeMillis() + RETENTION_MILLIS;
    }

    /** Returns when {@link #removeExpired} must be called, or {@link SetPlanner#NEVER}. */
    long getNextExpiryMillis() {
        return Math.min(nextGrantMillis, getNextRemovalMillis());
    }
}
