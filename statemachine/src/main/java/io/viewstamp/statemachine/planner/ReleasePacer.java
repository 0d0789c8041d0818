package io.viewstamp.statemachine.planner;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Releases prepared shards in rounds, with few shards per owner and successor in each. A shard is served while it waits
 * here, and unserved while it waits behind other releases in its owner or behind other grants in its successor. See
 * journal/decisions/warm-handoffs.md.
 */
final class ReleasePacer {
    /** After this time the next round starts although releases are outstanding. */
    private static final long ROUND_TIMEOUT_MILLIS = 100;

    /** A pause as long as the round follows it, up to this time. The routers' updates then precede the next releases. */
    private static final long MAX_PAUSE_MILLIS = 10;

    /** If a round of the least quota takes longer, the next one has that quota once per this time. */
    private static final long TARGET_ROUND_MILLIS = 20;

    /** A larger round that takes this many times as long as one of the least quota shows that its releases queue. */
    private static final double MAX_ROUND_GROWTH = 1.5;

    /** A worker's quota per round is at least its ready shards divided by this. */
    private static final int MAX_ROUND_COUNT = 256;

    private Set<PlannedShard> readyShards = new LinkedHashSet<>();

    /** The outstanding releases of the last round. */
    private IntSet releasingIndexes = new IntOpenHashSet(0);

    private long roundStartMillis;

    /** The end of the pause after the last round; {@link SetPlanner#NEVER} until its releases have ended. */
    private long pauseEndMillis = Long.MIN_VALUE;

    /** Doubles with each round that times out, because slow releases are bound by the application and not by queues. */
    private int slowReleaseQuota = 1;

    /** Multiplies {@link #backlogQuota} while releases are slow but run in parallel, so that they keep its rate. */
    private int quotaFactor = 1;

    /** The duration of the last round with the least quota, or 0 after a timeout. */
    private long baseRoundMillis;

    private long roundTimeoutMillis;

    /** Never falls while shards are ready, so that their number falls linearly. */
    private int backlogQuota = 1;

    void setReady(PlannedShard shard, boolean isReady) {
        if (isReady) {
            readyShards.add(shard);
        } else if (!readyShards.isEmpty()) {
            readyShards.remove(shard);
        }
    }

    /** Returns true if shards are ready, or the last round has neither ended nor timed out. */
    boolean isActive(long nowMillis) {
        return !readyShards.isEmpty() || (!releasingIndexes.isEmpty() && nowMillis < roundTimeoutMillis);
    }

    void onReleaseEnded(int index) {
        releasingIndexes.remove(index);
    }

    /** Returns up to {@code maxCount} shards to release now. */
    List<PlannedShard> selectReleases(long nowMillis, int maxCount) {
        if (releasingIndexes.isEmpty() && pauseEndMillis == SetPlanner.NEVER) {
            pauseEndMillis = nowMillis + Math.min(nowMillis - roundStartMillis, MAX_PAUSE_MILLIS);
            updateQuotaFactor(nowMillis - roundStartMillis);
        }
        if (readyShards.isEmpty() || maxCount == 0 || nowMillis < getNextRoundMillis()) {
            return List.of();
        }
        if (releasingIndexes.isEmpty()) {
            slowReleaseQuota = 1;
        } else {
            slowReleaseQuota = Math.min(2 * slowReleaseQuota, maxCount);
            quotaFactor = 1;
            baseRoundMillis = 0;
        }
        backlogQuota = Math.max(backlogQuota, Math.ceilDiv(findLargestBacklog(), MAX_ROUND_COUNT));
        int quota = Math.max(slowReleaseQuota, backlogQuota * quotaFactor);
        Long2IntOpenHashMap countsByOwner = new Long2IntOpenHashMap();
        Long2IntOpenHashMap countsBySuccessor = new Long2IntOpenHashMap();
        List<PlannedShard> selected = new ArrayList<>();
        releasingIndexes = new IntOpenHashSet();
        for (PlannedShard shard : readyShards) {
            if (selected.size() < maxCount
                    && countsByOwner.get(shard.view.ownerId()) < quota
                    && countsBySuccessor.get(shard.getAssigneeId()) < quota) {
                countsByOwner.addTo(shard.view.ownerId(), 1);
                countsBySuccessor.addTo(shard.getAssigneeId(), 1);
                selected.add(shard);
                releasingIndexes.add(shard.index);
            }
        }
        selected.forEach(readyShards::remove);
        roundStartMillis = nowMillis;
        // Serial releases must end within the timeout, which would double their queue.
        roundTimeoutMillis = nowMillis + ROUND_TIMEOUT_MILLIS + (quotaFactor - 1) * baseRoundMillis;
        pauseEndMillis = SetPlanner.NEVER;
        if (readyShards.isEmpty()) {
            // A hash set keeps the largest table that it ever had.
            readyShards = new LinkedHashSet<>();
            backlogQuota = 1;
        }
        return selected;
    }

    private void updateQuotaFactor(long roundMillis) {
        if (quotaFactor == 1 && slowReleaseQuota == 1) {
            baseRoundMillis = Math.min(roundMillis, ROUND_TIMEOUT_MILLIS);
        }
        quotaFactor = readyShards.isEmpty() || roundMillis > MAX_ROUND_GROWTH * baseRoundMillis
                ? 1
                : (int) Math.max(1, Math.ceilDiv(Math.min(roundMillis, baseRoundMillis), TARGET_ROUND_MILLIS));
    }

    private int findLargestBacklog() {
        Long2IntOpenHashMap countsByOwner = new Long2IntOpenHashMap();
        Long2IntOpenHashMap countsBySuccessor = new Long2IntOpenHashMap();
        int largestCount = 0;
        for (PlannedShard shard : readyShards) {
            largestCount = Math.max(largestCount, countsByOwner.addTo(shard.view.ownerId(), 1) + 1);
            largestCount = Math.max(largestCount, countsBySuccessor.addTo(shard.getAssigneeId(), 1) + 1);
        }
        return largestCount;
    }

    /** Returns when the next round starts if no release ends, or {@link SetPlanner#NEVER}. */
    long getNextRoundMillis() {
        if (readyShards.isEmpty()) {
            return SetPlanner.NEVER;
        }
        return releasingIndexes.isEmpty() ? pauseEndMillis : roundTimeoutMillis;
    }
}
