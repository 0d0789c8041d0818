package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers that keep each shard prepared. A shard's preparations other than its assignee's are its standbys,
 * up to the set's count. Any after those are being replaced, and end when the others are complete.
 *
 * <p>A standby is in another zone than the assignee if possible. No worker has more than an even share of one assignee's
 * standbys, so a failure spreads its shards. Within those rules the worker with the fewest standbys is chosen.
 */
final class Standbys {
    /** The least time between two reviews of all shards. */
    private static final long SCAN_INTERVAL_MILLIS = 1000;

    private static final long MIN_RETRY_DELAY_MILLIS = 1000;
    private static final int MAX_RETRY_DELAY_DOUBLINGS = 6;

    /** A standby moves if its worker has this many times the standbys per weight of the mean, and of another candidate. */
    private static final double MAX_STANDBY_RATIO = 1.25;

    /** The changes that a review makes. Each includes the earlier ones, which alone run while the workers keep changing. */
    enum Scope {
        /** Builds missing standbys. */
        MISSING,
        /** Replaces those in the assignee's zone. */
        ZONES,
        /** Replaces those that are spread unevenly. */
        SPREAD
    }

    /** What the counts include for one shard. */
    private record Counted(long assigneeId, List<Long> standbyIds) {}

    private record Pair(long assigneeId, long standbyId) {}

    /** Keeps a shard that no worker can prepare from making all of them back off. */
    private record Retry(int failureCount, long dueMillis) {}

    final int standbyCount;
    private final Placement placement;
    private final StandbyCandidates candidates = new StandbyCandidates();
    private final Int2ObjectMap<Counted> countedByIndex = new Int2ObjectOpenHashMap<>(0);
    private final Map<Pair, Integer> countsByPair = new HashMap<>(0);
    private final Int2ObjectMap<Retry> retriesByIndex = new Int2ObjectOpenHashMap<>(0);

    /** The shards whose standbys must be reviewed. */
    private final BitSet dueIndexes = new BitSet();

    /** The shards with fewer than {@link #standbyCount} standbys. */
    private final BitSet incompleteIndexes = new BitSet();

    private Scope scope = Scope.SPREAD;
    private boolean needsScan;

    /** Some counted standbys are on a drained or stuck member, whose preparations do not end by themselves. */
    private boolean hasUnfitStandbys;

    private long nextScanMillis = Long.MIN_VALUE;
    private long nextRetryMillis = SetPlanner.NEVER;

    /** The caller must pass every shard to {@link #countStandbys} before the first {@link #selectStandbys}. */
    Standbys(Placement placement, int standbyCount) {
        this.placement = placement;
        this.standbyCount = standbyCount;
        placement.getWorkers().forEach(this::updateWorker);
    }

    void setScope(Scope newScope) {
        needsScan |= newScope.compareTo(scope) > 0;
        scope = newScope;
    }

    void updateWorker(PlannedWorker worker) {
        hasUnfitStandbys |= worker.view.memberId() != 0
                && !worker.isAtLeast(Availability.BACKING_OFF)
                && candidates.getStandbyCount(worker) > 0;
        needsScan |= candidates.updateWorker(worker) || hasUnfitStandbys;
    }

    void removeWorker(PlannedWorker worker) {
        candidates.removeWorker(worker);
    }

    /** Call this after each change of the view, the assignee or the pending decision of {@code shard}. */
    void countStandbys(PlannedShard shard) {
        Counted counted = null;
        if (shard.index < placement.getShardCount()) {
            List<Long> ids = listKeptStandbys(shard);
            counted =
                    new Counted(shard.getAssigneeId(), List.copyOf(ids.subList(0, Math.min(ids.size(), standbyCount))));
        }
        incompleteIndexes.set(
                shard.index, counted != null && counted.standbyIds().size() < standbyCount);
        Counted former =
                counted == null ? countedByIndex.remove(shard.index) : countedByIndex.put(shard.index, counted);
        if (!Objects.equals(counted, former)) {
            addToCounts(former, -1);
            addToCounts(counted, 1);
            // A worker with a maximum may now be able to take over a further shard.
            needsScan |= former != null
                    && (hasMaximum(former.assigneeId())
                            || former.standbyIds().stream().anyMatch(this::hasMaximum));
        }
    }

    private void addToCounts(@Nullable Counted counted, int increment) {
        for (long id : counted == null ? List.<Long>of() : counted.standbyIds()) {
            candidates.addStandbys(id, increment);
            countsByPair.merge(
                    new Pair(requireNonNull(counted).assigneeId(), id),
                    increment,
                    (count, added) -> count + added == 0 ? null : count + added);
        }
    }

    private boolean hasMaximum(long workerId) {
        PlannedWorker worker = placement.findWorker(workerId);
        return worker != null && worker.hasMaximum();
    }

    void markShard(PlannedShard shard) {
        dueIndexes.set(shard.index);
    }

    /** Delays the next standby of {@code shard} if one has failed since {@code formerView}; not after a first failure. */
    void recordFailure(PlannedShard shard, ShardView formerView, long nowMillis) {
        for (long id : formerView.getPreparingIds()) {
            PlannedWorker worker = placement.findWorker(id);
            if (worker == null || formerView.isPrepared(id)) {
                continue;
            }
            if (shard.view.isPrepared(id)) {
                retriesByIndex.remove(shard.index);
            } else if (!shard.view.hasPreparation(id) && worker.view.availability() == Availability.BACKING_OFF) {
                int failureCount = retriesByIndex
                        .getOrDefault(shard.index, new Retry(0, 0))
                        .failureCount();
                long delayMillis = failureCount == 0
                        ? 0
                        : MIN_RETRY_DELAY_MILLIS << Math.min(failureCount - 1, MAX_RETRY_DELAY_DOUBLINGS);
                retriesByIndex.put(shard.index, new Retry(failureCount + 1, nowMillis + delayMillis));
            }
        }
    }

    void markDueShards(long nowMillis) {
        if (needsScan && nowMillis >= nextScanMillis) {
            needsScan = false;
            nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
            candidates.updateLimitedWorkers();
            if (scope == Scope.MISSING && !hasUnfitStandbys) {
                dueIndexes.or(incompleteIndexes);
            } else {
                dueIndexes.set(0, placement.getShardCount());
            }
            hasUnfitStandbys = false;
        }
        if (nowMillis >= nextRetryMillis) {
            nextRetryMillis = SetPlanner.NEVER;
            retriesByIndex.keySet().forEach(dueIndexes::set);
        }
    }

    @Nullable
    PlannedShard pollDueShard() {
        int index = dueIndexes.nextSetBit(0);
        if (index < 0 || index >= placement.getShardCount()) {
            dueIndexes.clear();
            return null;
        }
        dueIndexes.clear(index);
        return placement.shards.get(index);
    }

    long getNextDueMillis() {
        return Math.min(nextRetryMillis, needsScan ? nextScanMillis : SetPlanner.NEVER);
    }

    /** Returns the logged standbys of {@code shard}, without those that cannot take it over or have been replaced. */
    List<Long> listKeptStandbys(PlannedShard shard) {
        if (shard.index >= placement.getShardCount()) {
            return List.of();
        }
        List<Long> ids = new ArrayList<>(shard.listPreparingIds());
        ids.removeIf(id -> id == shard.getAssigneeId() || !canKeep(placement.findWorker(id), shard));
        boolean isComplete = ids.stream().limit(standbyCount).allMatch(shard.view::isPrepared);
        return isComplete && ids.size() > standbyCount ? ids.subList(0, standbyCount) : ids;
    }

    private static boolean canKeep(@Nullable PlannedWorker worker, PlannedShard shard) {
        return worker != null && worker.isAtLeast(Availability.BACKING_OFF) && worker.accepts(shard);
    }

    /** Returns the standbys that the settled {@code shard} should have next. At most one is new. */
    List<Long> selectStandbys(PlannedShard shard, long nowMillis) {
        List<Long> ids = new ArrayList<>(listKeptStandbys(shard));
        if (!ids.stream().allMatch(shard.view::isPrepared) || isRetryDelayed(shard, nowMillis)) {
            return ids;
        }
        if (ids.size() < standbyCount) {
            for (boolean isSameZone : new boolean[] {false, true}) {
                PlannedWorker candidate = findAnyCandidate(shard, ids, isSameZone);
                if (candidate != null) {
                    ids.add(candidate.getId());
                    break;
                }
            }
            return ids;
        }
        for (int position = 0; scope != Scope.MISSING && position < standbyCount; position++) {
            PlannedWorker replacement =
                    findReplacement(shard, ids, requireNonNull(placement.findWorker(ids.get(position))));
            if (replacement != null) {
                ids.add(ids.set(position, replacement.getId()));
                break;
            }
        }
        return ids;
    }

    private boolean isRetryDelayed(PlannedShard shard, long nowMillis) {
        Retry retry = retriesByIndex.get(shard.index);
        if (retry == null || retry.dueMillis() <= nowMillis) {
            return false;
        }
        nextRetryMillis = Math.min(nextRetryMillis, retry.dueMillis());
        return true;
    }

    /** Each replacement improves the zones, or else the shares, or else the counts, so replacements end. */
    private @Nullable PlannedWorker findReplacement(PlannedShard shard, List<Long> ids, PlannedWorker standby) {
        PlannedWorker assignee = requireNonNull(shard.assignee);
        boolean isSameZone = standby.getZone().equals(assignee.getZone());
        PlannedWorker candidate = isSameZone ? findAnyCandidate(shard, ids, false) : null;
        if (candidate != null || scope != Scope.SPREAD) {
            return candidate;
        }
        int share = computeShare(assignee, isSameZone);
        if (countPair(assignee, standby) > Math.min(share, countFreeCapacity(standby))) {
            return findCandidate(shard, ids, isSameZone, share);
        }
        double maxDensity = computeDensity(standby, -1) / MAX_STANDBY_RATIO;
        // This comparison saves the search for nearly all shards of a scan.
        candidate = candidates.getMeanDensity() < maxDensity ? findCandidate(shard, ids, isSameZone, share) : null;
        return candidate != null && computeDensity(candidate, 1) < maxDensity ? candidate : null;
    }

    private double computeDensity(PlannedWorker worker, int addedCount) {
        return (double) (candidates.getStandbyCount(worker) + addedCount)
                / worker.view.capacity().weight();
    }

    /** Prefers a candidate that has less than its share of the assignee's standbys. */
    private @Nullable PlannedWorker findAnyCandidate(PlannedShard shard, List<Long> ids, boolean isSameZone) {
        PlannedWorker candidate =
                findCandidate(shard, ids, isSameZone, computeShare(requireNonNull(shard.assignee), isSameZone));
        return candidate != null ? candidate : findCandidate(shard, ids, isSameZone, Integer.MAX_VALUE);
    }

    private @Nullable PlannedWorker findCandidate(PlannedShard shard, List<Long> ids, boolean isSameZone, int share) {
        PlannedWorker assignee = requireNonNull(shard.assignee);
        return candidates.findCandidate(
                assignee,
                isSameZone,
                worker -> countPair(assignee, worker) < Math.min(share, countFreeCapacity(worker))
                        && !worker.equals(assignee)
                        && worker.accepts(shard)
                        && !ids.contains(worker.getId()));
    }

    /** Returns the most standbys of {@code assignee} that one worker has if they are spread evenly. */
    private int computeShare(PlannedWorker assignee, boolean isSameZone) {
        return Math.ceilDiv(
                assignee.shards.getCount() * standbyCount,
                Math.max(1, candidates.countCandidates(assignee, isSameZone)));
    }

    private int countPair(PlannedWorker assignee, PlannedWorker standby) {
        return countsByPair.getOrDefault(new Pair(assignee.getId(), standby.getId()), 0);
    }

    private static int countFreeCapacity(PlannedWorker worker) {
        return worker.getMaxShards() - worker.shards.getCount();
    }
}
