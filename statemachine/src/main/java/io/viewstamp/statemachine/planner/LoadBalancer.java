package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.planner.ImbalanceTimer.Imbalance;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the reported loads per weight, with few moves. Only a worker outside the start thresholds causes moves, and
 * they end at the stop thresholds. All thresholds are ratios of a worker's load to its {@link LoadShares share}.
 */
final class LoadBalancer {
    static final double RELIEF_START_RATIO = 1.10;
    private static final double RELIEF_STOP_RATIO = 1.05;
    private static final double FILL_START_RATIO = 0.75;
    private static final double FILL_STOP_RATIO = 0.95;

    /** A worker below this is usually new, and is filled without a wait. */
    private static final double IDLE_RATIO = 0.25;

    /** Filling a worker takes no donor below this, unless all the donor's shards are that large. */
    private static final double MIN_DONOR_RATIO = 0.90;

    /** Moves that cannot reach a stop threshold must lower the donor's ratio by this part of it. */
    private static final double MIN_RELATIVE_GAIN = 0.05;

    /** A shard that has moved for load stays for this long. */
    static final int SHARD_COOLDOWN_MILLIS = 15_000;

    private static final int MAX_RECEIVER_COUNT = 8;
    private static final int MAX_DONOR_COUNT = 64;

    /** Bounds one call. A unit is about the time to sort one shard. */
    private static final int MAX_WORK_PER_CALL = 32_768;

    private static final int WORK_PER_QUERY = 64;

    private static final Comparator<PlannedWorker> BY_DESCENDING_WEIGHT =
            Comparator.comparingInt(PlannedWorker::getWeight).reversed();

    private record Move(PlannedShard shard, PlannedWorker donor, PlannedWorker receiver, List<Long> formerWorkerIds) {}

    private final Placement placement;
    private final ArrayDeque<PlannedWorker> overloadedWorkers = new ArrayDeque<>(0);
    private final ArrayDeque<PlannedWorker> underloadedWorkers = new ArrayDeque<>(0);

    /** The workers with the most capacity for one large shard, which need not be the least loaded. */
    private List<PlannedWorker> largestWorkers = List.of();

    /** The low 32 bits of the time of each shard's last move. */
    private int[] moveTimesMillis = new int[0];

    private @Nullable LoadShares shares;
    private long moveCount;

    LoadBalancer(Placement placement) {
        this.placement = placement;
    }

    long getMoveCount() {
        return moveCount;
    }

    /**
     * Selects the workers for the following calls of {@link #tryFinishMoves}.
     *
     * @param isInitial the set has been balanced by counts so far, so an imbalance is not a passing one
     * @param areLoadsFrozen only a new worker is a reason for moves
     */
    void reviewWorkers(LoadShares newShares, boolean isInitial, boolean areLoadsFrozen, long nowMillis) {
        shares = newShares;
        int formerLength = moveTimesMillis.length;
        if (formerLength < placement.shards.size()) {
            moveTimesMillis = Arrays.copyOf(moveTimesMillis, placement.shards.size());
            Arrays.fill(moveTimesMillis, formerLength, moveTimesMillis.length, (int) nowMillis - SHARD_COOLDOWN_MILLIS);
        }
        List<PlannedWorker> dueWorkers = new ArrayList<>();
        for (PlannedWorker worker : newShares.workers) {
            boolean isUrgent = isInitial || isNearlyEmpty(worker);
            worker.imbalanceTimer.recordImbalance(findImbalance(worker), nowMillis);
            if ((isUrgent || !areLoadsFrozen) && worker.imbalanceTimer.tryStartAttempt(isUrgent, nowMillis)) {
                dueWorkers.add(worker);
            }
        }
        dueWorkers.sort(Comparator.comparingDouble(this::getRatio));
        overloadedWorkers.clear();
        underloadedWorkers.clear();
        for (PlannedWorker worker : dueWorkers) {
            if (getRatio(worker) > 1) {
                overloadedWorkers.addFirst(worker);
            } else {
                underloadedWorkers.addLast(worker);
            }
        }
        largestWorkers = overloadedWorkers.isEmpty() ? List.of() : listLargestWorkers(newShares);
    }

    /** The loads alone would also select a worker whose reports are merely the first to fall, or the last to rise. */
    private boolean isNearlyEmpty(PlannedWorker worker) {
        return getRatio(worker) < IDLE_RATIO && placement.computeCountRatio(worker, 0) < IDLE_RATIO;
    }

    private List<PlannedWorker> listLargestWorkers(LoadShares newShares) {
        int minWeight = overloadedWorkers.stream()
                .mapToInt(PlannedWorker::getWeight)
                .min()
                .orElseThrow();
        return newShares.workers.stream()
                .filter(worker -> worker.getWeight() > minWeight && !newShares.hasOversizedShard(worker))
                .sorted(BY_DESCENDING_WEIGHT)
                .limit(MAX_RECEIVER_COUNT)
                .toList();
    }

    private Imbalance findImbalance(PlannedWorker worker) {
        if (getRatio(worker) > RELIEF_START_RATIO) {
            return Imbalance.OVERLOADED;
        }
        return getRatio(worker) < FILL_START_RATIO && worker.acceptsMoves() ? Imbalance.UNDERLOADED : Imbalance.NONE;
    }

    /** Makes about {@code maxMoveCount} moves at most. Returns true if the last review needs no further call. */
    boolean tryFinishMoves(int maxMoveCount, long nowMillis) {
        Step step = new Step(maxMoveCount, nowMillis);
        while (!overloadedWorkers.isEmpty() && step.hasBudget()) {
            step.relieveWorker(overloadedWorkers.getFirst());
            step.removeFirstIfFinished(overloadedWorkers);
        }
        while (!underloadedWorkers.isEmpty() && step.hasBudget()) {
            step.fillWorker(underloadedWorkers.getFirst());
            step.removeFirstIfFinished(underloadedWorkers);
        }
        step.startCooldowns();
        return overloadedWorkers.isEmpty() && underloadedWorkers.isEmpty();
    }

    private double getShare(PlannedWorker worker) {
        return requireNonNull(shares).getShare(worker);
    }

    private double getRatio(PlannedWorker worker) {
        return requireNonNull(shares).getRatio(worker);
    }

    /** Returns the load that {@code worker} can add until it has {@code ratio}; negative if it is above that. */
    private double getHeadroom(PlannedWorker worker, double ratio) {
        return ratio * getShare(worker) - worker.getLoad();
    }

    /** A worker of the last review may have been removed since. */
    private boolean mayReceive(PlannedWorker worker) {
        return worker.acceptsMoves() && worker.hasCapacity() && worker.equals(placement.findWorker(worker.getId()));
    }

    /** The moves of one call, during which no load changes. */
    private final class Step {
        private final long nowMillis;
        private final Map<PlannedWorker, MovableShards> shardsByWorker = new HashMap<>();

        /** The moves that {@link #rollBackMoves} can still undo. */
        private final List<Move> tentativeMoves = new ArrayList<>();

        /** No decision has named these moves yet, so passing such a shard on costs no further handoff. */
        private final Set<PlannedShard> movedShards = new LinkedHashSet<>();

        private int remainingMoveCount;
        private int remainingWork = MAX_WORK_PER_CALL;

        Step(int maxMoveCount, long nowMillis) {
            this.remainingMoveCount = maxMoveCount;
            this.nowMillis = nowMillis;
        }

        boolean hasBudget() {
            return remainingMoveCount > 0 && remainingWork > 0;
        }

        /** A worker is interrupted only by the limit on moves, so that each call makes progress. */
        void removeFirstIfFinished(ArrayDeque<PlannedWorker> workers) {
            remainingWork -= WORK_PER_QUERY;
            if (remainingMoveCount > 0) {
                workers.removeFirst();
            }
        }

        void relieveWorker(PlannedWorker donor) {
            boolean triesLargeShards = true;
            while (remainingMoveCount > 0 && getRatio(donor) > RELIEF_STOP_RATIO && donor.shards.getCount() > 0) {
                List<PlannedWorker> receivers = listReceivers(donor);
                double maxFittingLoad = receivers.stream()
                        .mapToDouble(receiver -> getHeadroom(receiver, RELIEF_STOP_RATIO))
                        .max()
                        .orElse(0);
                long fittingLoad = getMovableShards(donor).sumLoadsUpTo(maxFittingLoad);
                // Small shards that cannot end the overload would move in vain if a large one has to move anyway.
                boolean needsLargeMove = fittingLoad < -getHeadroom(donor, RELIEF_START_RATIO);
                if (needsLargeMove && triesLargeShards) {
                    triesLargeShards =
                            tryMoveLargeShard(donor, receivers, maxFittingLoad, donor.getLoad() - fittingLoad);
                    continue;
                }
                boolean isWorthwhile = !needsLargeMove
                        || fittingLoad >= MIN_RELATIVE_GAIN * donor.getLoad()
                        || requireNonNull(shares).hasOversizedShard(donor);
                if (!isWorthwhile || !tryMoveFittingShard(donor, receivers, Integer.MAX_VALUE)) {
                    return;
                }
                commitMoves();
            }
        }

        /** Moves the lightest shard that ends the donor's overload or, without one, the heaviest that a receiver can take. */
        private boolean tryMoveFittingShard(PlannedWorker donor, List<PlannedWorker> receivers, int maxShardLoad) {
            MovableShards shards = getMovableShards(donor);
            for (PlannedWorker receiver : receivers) {
                double maxLoad = Math.min(maxShardLoad, getHeadroom(receiver, RELIEF_STOP_RATIO));
                PlannedShard shard = shards.findLightestAbove(-getHeadroom(donor, RELIEF_STOP_RATIO), receiver);
                shard = shard != null && shard.load <= maxLoad ? shard : shards.findHeaviestUpTo(maxLoad, receiver);
                if (shard != null) {
                    moveShard(shard, donor, receiver);
                    return true;
                }
            }
            return false;
        }

        /**
         * Moves a shard above {@code maxFittingLoad}: the lightest one, or else the heaviest.
         *
         * @param minLoad what the donor would keep without such a move
         */
        private boolean tryMoveLargeShard(
                PlannedWorker donor, List<PlannedWorker> receivers, double maxFittingLoad, long minLoad) {
            List<PlannedWorker> candidates = Stream.concat(receivers.stream(), largestWorkers.stream())
                    .filter(worker -> !worker.equals(donor) && mayReceive(worker))
                    .distinct()
                    .sorted(BY_DESCENDING_WEIGHT)
                    .toList();
            double fallbackRatio = Math.max(RELIEF_STOP_RATIO, minLoad / getShare(donor) * (1 - MIN_RELATIVE_GAIN));
            // A receiver that ends within the threshold needs no further move.
            for (double maxRatio : new double[] {RELIEF_STOP_RATIO, fallbackRatio}) {
                for (PlannedWorker receiver : candidates) {
                    MovableShards shards = getMovableShards(donor);
                    PlannedShard lightest = shards.findLightestAbove(maxFittingLoad, receiver);
                    PlannedShard heaviest = shards.findHeaviestUpTo(Integer.MAX_VALUE, receiver);
                    if (lightest != null
                            && (tryExchange(lightest, donor, receiver, maxRatio)
                                    || (!lightest.equals(heaviest)
                                            && tryExchange(requireNonNull(heaviest), donor, receiver, maxRatio)))) {
                        return true;
                    }
                }
            }
            return false;
        }

        /**
         * Moves {@code shard} to {@code receiver}, which passes lighter shards on to other workers or to {@code donor}. Moves
         * nothing unless the receiver ends at or below {@code maxRatio}.
         */
        private boolean tryExchange(PlannedShard shard, PlannedWorker donor, PlannedWorker receiver, double maxRatio) {
            remainingWork -= WORK_PER_QUERY;
            int maxPassedLoad = shard.load - 1;
            if (shard.load - getMovableShards(receiver).sumLoadsUpTo(maxPassedLoad) > getHeadroom(receiver, maxRatio)) {
                return false;
            }
            moveShard(shard, donor, receiver);
            boolean hasMoved = true;
            while (hasMoved && getRatio(receiver) > RELIEF_STOP_RATIO) {
                hasMoved = tryMoveFittingShard(receiver, listReceivers(receiver), maxPassedLoad);
            }
            if (getRatio(receiver) > maxRatio) {
                rollBackMoves();
                return false;
            }
            commitMoves();
            return true;
        }

        void fillWorker(PlannedWorker receiver) {
            while (remainingMoveCount > 0
                    && getRatio(receiver) < FILL_STOP_RATIO
                    && mayReceive(receiver)
                    && tryTakeShard(receiver)) {
                commitMoves();
            }
        }

        /** Takes a shard from the most loaded worker that has a suitable one. */
        private boolean tryTakeShard(PlannedWorker receiver) {
            int remainingDonorCount = MAX_DONOR_COUNT;
            for (PlannedWorker donor : placement.order.getDonors(receiver)) {
                remainingWork -= WORK_PER_QUERY;
                if (getRatio(donor) <= FILL_STOP_RATIO || remainingDonorCount-- == 0) {
                    return false;
                }
                MovableShards shards = getMovableShards(donor);
                PlannedShard shard = shards.findHeaviestUpTo(
                        Math.min(getHeadroom(receiver, 1), -getHeadroom(donor, MIN_DONOR_RATIO)), receiver);
                shard = shard != null ? shard : shards.findLightestAbove(0, receiver);
                if (shard != null && shard.load <= getHeadroom(receiver, getRatio(donor) * (1 - MIN_RELATIVE_GAIN))) {
                    moveShard(shard, donor, receiver);
                    return true;
                }
            }
            return false;
        }

        private List<PlannedWorker> listReceivers(PlannedWorker donor) {
            remainingWork -= WORK_PER_QUERY;
            return placement.order.listMoveReceivers(donor, MAX_RECEIVER_COUNT);
        }

        private MovableShards getMovableShards(PlannedWorker worker) {
            return shardsByWorker.computeIfAbsent(worker, _ -> {
                remainingWork -= worker.shards.getCount();
                return new MovableShards(placement, worker, this::isMovable);
            });
        }

        private boolean isMovable(PlannedShard shard) {
            return (shard.isSettled() || movedShards.contains(shard))
                    && !shard.isFixed()
                    && !placement.declines.isDeclined(shard)
                    && shard.index < moveTimesMillis.length
                    && Integer.toUnsignedLong((int) nowMillis - moveTimesMillis[shard.index]) >= SHARD_COOLDOWN_MILLIS;
        }

        private void moveShard(PlannedShard shard, PlannedWorker donor, PlannedWorker receiver) {
            getMovableShards(donor).removeShard(shard);
            tentativeMoves.add(new Move(shard, donor, receiver, shard.formerWorkerIds));
            placement.assign(shard, receiver);
        }

        private void commitMoves() {
            // The further moves of an exchange are no reversal of its first.
            tentativeMoves.getFirst().donor().imbalanceTimer.recordMove(-1, nowMillis);
            tentativeMoves.getFirst().receiver().imbalanceTimer.recordMove(1, nowMillis);
            for (Move move : tentativeMoves) {
                movedShards.add(move.shard());
                MovableShards shards = shardsByWorker.get(move.receiver());
                if (shards != null) {
                    shards.addShardIfAbsent(move.shard());
                }
            }
            remainingMoveCount -= tentativeMoves.size();
            tentativeMoves.clear();
        }

        void startCooldowns() {
            for (PlannedShard shard : movedShards) {
                if (!shard.isSettled()) {
                    moveTimesMillis[shard.index] = (int) nowMillis;
                    moveCount++;
                }
            }
        }

        private void rollBackMoves() {
            for (Move move : tentativeMoves.reversed()) {
                placement.place(move.shard(), move.donor(), move.formerWorkerIds());
                shardsByWorker.remove(move.donor());
                shardsByWorker.remove(move.receiver());
            }
            tentativeMoves.clear();
        }
    }
}
