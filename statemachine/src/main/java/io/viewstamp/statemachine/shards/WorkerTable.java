package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.format.MemberSettings;
import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The workers of a {@link ManagedShardSet} and their phases. An absent worker is reserved for its rejoin timeout, then
 * remembered, then removed. A failing one backs off, is on probation for as long and until its preparations
 * have ended, and is then recovered until its
 * failure count is reset.
 */
final class WorkerTable {
    static final long RETENTION_MILLIS = 15 * 60_000;

    private static final ExponentialBackoff BACKOFF_MILLIS = new ExponentialBackoff(1000, 64_000);
    private static final long TRIAL_CHECK_INTERVAL_MILLIS = 1000;
    private static final long FAILURE_COUNT_RETENTION_MILLIS = 5 * 60_000;

    /** A process that restarts within its TTL crashes more often than this. */
    private static final long CRASH_MEMORY_MILLIS = Limits.MAX_CANDIDATE_TTL_MILLIS;

    /** Gives a crash loop a backoff of 16 s at once, which outlasts the next restart. */
    private static final int MIN_CRASH_LOOP_FAILURE_COUNT = 4;

    private record NameKey(ByteString name, long workerId) {
        static final Comparator<NameKey> ORDER = Comparator.comparing(
                        NameKey::name, ByteString.unsignedLexicographicalComparator())
                .thenComparingLong(NameKey::workerId);
    }

    private final ManagedShardSet shardSet;
    private final ShardSets table;
    private final TreeMap<Long, Worker> workers = new TreeMap<>();
    private final Map<String, Worker> workersByInstanceId = new HashMap<>();

    /** The absent workers without an instance id. */
    private final Map<ByteString, TreeSet<Worker>> absentWorkersByValue = new HashMap<>();

    /** The workers with a member and without an instance id. */
    private final TreeMap<NameKey, Worker> presentWorkersByName = new TreeMap<>(NameKey.ORDER);

    private final TreeMap<Long, Worker> rememberedWorkers = new TreeMap<>();
    private int reservedWorkerCount;

    WorkerTable(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
        this.table = shardSet.table;
    }

    Collection<Worker> getWorkers() {
        return workers.values();
    }

    @Nullable
    Worker findWorker(long id) {
        return workers.get(id);
    }

    Worker getWorker(long id) {
        return requireNonNull(workers.get(id), () -> "worker_id=" + id + " is unknown");
    }

    boolean hasOperatorSettings() {
        table.replayCost.chargeScan(workers.size());
        return workers.values().stream().anyMatch(Worker::hasOperatorSettings);
    }

    boolean hasReservations() {
        return reservedWorkerCount > 0;
    }

    /** Returns the worker that a join takes over or returns as. A value alone never displaces a member. */
    @Nullable
    Worker findWorker(String instanceId, ByteString value) {
        if (!instanceId.isEmpty()) {
            return workersByInstanceId.get(instanceId);
        }
        TreeSet<Worker> absentWorkers = absentWorkersByValue.get(value);
        if (absentWorkers == null) {
            return null;
        }
        table.replayCost.chargeScan(absentWorkers.size());
        // An earlier record of the name is usually that of a process which crashed before the last one joined.
        return table.hasFeatureLevel(FeatureLevel.DUPLICATE_WORKER_MERGES)
                ? absentWorkers.stream()
                        .max(Comparator.comparing(Worker::hasOperatorSettings)
                                .thenComparingLong(Worker::getIncarnation))
                        .orElseThrow()
                : absentWorkers.first();
    }

    /**
     * A process without an instance id that restarts within its TTL gets a second record, because its former session may
     * still run. Returns the present records with the name of {@code worker}; below feature level 3, none.
     */
    private Collection<Worker> getPresentDuplicates(Worker worker) {
        return table.hasFeatureLevel(FeatureLevel.DUPLICATE_WORKER_MERGES) && worker.instanceId.isEmpty()
                ? presentWorkersByName
                        .subMap(new NameKey(worker.key, 0), new NameKey(worker.key, Long.MAX_VALUE))
                        .values()
                : List.of();
    }

    /** Drains a joining worker if the latest member with its name is drained, unless the worker's own record is later. */
    void inheritDrain(Worker worker) {
        Collection<Worker> duplicates = getPresentDuplicates(worker);
        table.replayCost.chargeScan(duplicates.size());
        worker.isDrained |= duplicates.stream()
                .max(Comparator.comparingLong(Worker::getIncarnation))
                .filter(latest -> latest.isDrained && latest.getIncarnation() > worker.getIncarnation())
                .isPresent();
    }

    /** If only one record with the name of {@code worker} has a member, gives it the pins of the earlier ones, and drops their drains. */
    void mergeDuplicates(Worker worker) {
        Iterator<Worker> duplicates = getPresentDuplicates(worker).iterator();
        Worker present = duplicates.hasNext() ? duplicates.next() : null;
        TreeSet<Worker> absentWorkers = absentWorkersByValue.get(worker.key);
        if (present == null || duplicates.hasNext() || absentWorkers == null) {
            return;
        }
        table.replayCost.chargeScan(absentWorkers.size());
        for (Worker absent : absentWorkers.stream()
                .filter(other -> other.hasOperatorSettings() && other.getIncarnation() < present.getIncarnation())
                .toList()) {
            shardSet.assignment.transferPins(absent, present);
            removeWorker(absent);
        }
    }

    /** Creates a worker. {@code seed} differs between namespaces, so that their sets prefer different workers. */
    Worker createWorker(MemberSettings settings, Worker.Capacity capacity, long seed) {
        ByteString key = Worker.toKey(settings.getInstanceId(), settings.getValue());
        long preference = hashBytes(hashBytes(mixBits(seed), ByteString.copyFromUtf8(shardSet.name)), key);
        Worker worker =
                new Worker(settings.getId(), settings.getInstanceId(), settings.getValue(), preference, capacity);
        addWorker(worker);
        return worker;
    }

    /** All replicas must compute the same result, so this depends on no library's choice of function. */
    private static long hashBytes(long seed, ByteString bytes) {
        long hash = mixBits(seed + bytes.size());
        for (int index = 0; index < bytes.size(); index++) {
            hash = mixBits(hash + bytes.byteAt(index));
        }
        return hash;
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    void addWorker(Worker worker) {
        if (workers.put(worker.id, worker) != null
                || (!worker.instanceId.isEmpty() && workersByInstanceId.put(worker.instanceId, worker) != null)) {
            throw new IllegalStateException("worker_id=" + worker.id + " or its instance_id is in use");
        }
        table.budget.addBytes(ElectionBudget.getEntryBytes(worker.instanceId, worker.value));
        shardSet.assignment.addWorker(worker);
    }

    /** Removes the worker with its reservation, pins and drain. Its member, if it has one, is leaving from here on. */
    void removeWorker(Worker worker) {
        shardSet.takeovers.completeTakeovers(worker);
        unlinkMember(worker);
        enterPhase(worker, WorkerState.Phase.HEALTHY);
        if (worker.reservationLimit != null) {
            worker.reservationLimit.cancelTimers();
        }
        table.timers.cancel(worker.crashTimer);
        workers.remove(worker.id);
        workersByInstanceId.remove(worker.instanceId);
        shardSet.assignment.removeWorker(worker);
        table.budget.addBytes(-ElectionBudget.getEntryBytes(worker.instanceId, worker.value));
        shardSet.markDirty();
    }

    /** Removes remembered workers while the namespace's elections use more than half of their budget. */
    void freeBudget() {
        Map.Entry<Long, Worker> entry = rememberedWorkers.firstEntry();
        while (entry != null && table.budget.isHalfUsed()) {
            table.replayCost.chargeScan(1);
            if (!entry.getValue().hasOperatorSettings()) {
                removeWorker(entry.getValue());
            }
            entry = rememberedWorkers.higherEntry(entry.getKey());
        }
    }

    /** Makes {@code member} the one that is granted the worker's shards. It starts without the failures of others, except in a crash loop. */
    void attachMember(Worker worker, ShardMember member) {
        boolean keepsFailures = worker.member != null && worker.crashTimer != null;
        if (worker.member == null && worker.reservationLimit != null) {
            worker.reservationLimit.recordReturn(worker.rejoinTimeoutMillis, member.session.ttlMillis);
        }
        unlinkMember(worker);
        linkMember(worker, member);
        table.budget.addBytes(member.settings.getValue().size() - worker.value.size());
        worker.value = member.settings.getValue();
        if (keepsFailures) {
            updateAvailability(worker);
        } else {
            clearFailures(worker);
        }
        shardSet.handoffs.markAwaitedShards(worker);
    }

    void markAbsent(Worker worker) {
        ShardMember member = worker.member;
        unlinkMember(worker);
        boolean isReserved = worker.rejoinTimeoutMillis > 0
                && !worker.isDrained
                && (!table.hasFeatureLevel(FeatureLevel.FAILED_LEAVES)
                        || getReservationLimit(worker).tryReserve(worker.rejoinTimeoutMillis, member));
        enterPhase(worker, isReserved ? WorkerState.Phase.RESERVED : WorkerState.Phase.REMEMBERED);
        updateAvailability(worker);
    }

    /** Returns the worker's limit, which the first call creates. */
    ReservationLimit getReservationLimit(Worker worker) {
        if (worker.reservationLimit == null) {
            worker.reservationLimit = new ReservationLimit(table.timers, () -> {
                if (worker.phase == WorkerState.Phase.RESERVED) {
                    endPhase(worker);
                }
            });
        }
        return worker.reservationLimit;
    }

    void linkMember(Worker worker, ShardMember member) {
        worker.member = member;
        member.worker = worker;
        if (worker.instanceId.isEmpty()) {
            presentWorkersByName.put(new NameKey(worker.key, worker.id), worker);
        }
    }

    private void unlinkMember(Worker worker) {
        ShardMember member = worker.member;
        if (member != null) {
            presentWorkersByName.remove(new NameKey(worker.key, worker.id));
            if (table.hasFeatureLevel(FeatureLevel.MONOTONIC_INCARNATIONS)) {
                worker.formerIncarnation = worker.getIncarnation();
            }
            shardSet.preparations.endPreparations(member);
            member.worker = null;
            worker.member = null;
            shardSet.handoffs.markOwnedShards(member);
        }
    }

    void setDrained(Worker worker, boolean isDrained) {
        worker.isDrained = isDrained;
        if (worker.member != null) {
            clearFailures(worker);
        } else if (isDrained) {
            markAbsent(worker);
            shardSet.restartRetentionTimer();
        }
    }

    private void clearFailures(Worker worker) {
        worker.failureCount = 0;
        enterPhase(worker, WorkerState.Phase.HEALTHY);
        updateAvailability(worker);
    }

    void recordFailure(Worker worker) {
        // The shards of one assignment fail together, and count once.
        if (worker.phase != WorkerState.Phase.BACKING_OFF) {
            worker.failureCount++;
            enterPhase(worker, WorkerState.Phase.BACKING_OFF);
            updateAvailability(worker);
        }
    }

    /**
     * Records that {@code member} has expired after a successor has joined. A worker that is killed and restarted within its
     * TTL is never absent, and each of its processes would keep the shards unserved for a TTL. So it backs off.
     */
    void recordCrash(ShardMember member) {
        Worker worker = workersByInstanceId.get(member.settings.getInstanceId());
        if (worker == null || worker.member == null || worker.getMemberId() < member.settings.getId()) {
            return;
        }
        if (worker.crashTimer != null) {
            startCrashBackoff(worker);
        }
        restartCrashTimer(worker);
    }

    /** Records a crash before the next process has joined. After a second one, that process backs off from its join. */
    void recordCrashBeforeJoin(Worker worker) {
        worker.isInCrashLoop = worker.crashTimer != null;
        restartCrashTimer(worker);
    }

    /** Requires a member. */
    void startCrashBackoff(Worker worker) {
        worker.failureCount = Math.max(worker.failureCount, MIN_CRASH_LOOP_FAILURE_COUNT);
        recordFailure(worker);
        shardSet.preparations.endPreparations(requireNonNull(worker.member));
    }

    private void restartCrashTimer(Worker worker) {
        table.timers.cancel(worker.crashTimer);
        worker.crashTimer = table.timers.start(CRASH_MEMORY_MILLIS, () -> clearCrashes(worker));
    }

    void clearCrashes(Worker worker) {
        table.timers.cancel(worker.crashTimer);
        worker.crashTimer = null;
        worker.isInCrashLoop = false;
    }

    void endPhase(Worker worker) {
        shardSet.markDirty();
        switch (worker.phase) {
            case BACKING_OFF -> enterPhase(worker, WorkerState.Phase.PROBATION);
            case PROBATION -> {
                if (awaitsTrialResult(worker)) {
                    worker.timer = table.timers.start(TRIAL_CHECK_INTERVAL_MILLIS, () -> endPhase(worker));
                    return;
                }
                enterPhase(worker, WorkerState.Phase.RECOVERED);
            }
            case RESERVED -> enterPhase(worker, WorkerState.Phase.REMEMBERED);
            case REMEMBERED -> {
                if (!worker.hasOperatorSettings() || !shardSet.retainsOperatorSettings()) {
                    removeWorker(worker);
                    return;
                }
                enterPhase(worker, WorkerState.Phase.REMEMBERED);
            }
            case RECOVERED, HEALTHY, UNRECOGNIZED -> clearFailures(worker);
        }
        updateAvailability(worker);
    }

    /** Returns true while the member of {@code worker} runs a preparation, whose failure would start the next backoff. */
    private boolean awaitsTrialResult(Worker worker) {
        return table.hasFeatureLevel(FeatureLevel.PROBATION_TRIALS)
                && worker.member != null
                && shardSet.preparations.hasIncompletePreparation(worker.member);
    }

    private void enterPhase(Worker worker, WorkerState.Phase phase) {
        if (worker.phase == WorkerState.Phase.RESERVED) {
            shardSet.restartRetentionTimer();
        }
        setPhase(worker, phase);
        long durationMillis = switch (phase) {
            case BACKING_OFF, PROBATION -> BACKOFF_MILLIS.getDelay(worker.failureCount - 1);
            case RECOVERED -> FAILURE_COUNT_RETENTION_MILLIS;
            case RESERVED -> worker.rejoinTimeoutMillis;
            case REMEMBERED -> RETENTION_MILLIS;
            case HEALTHY, UNRECOGNIZED -> 0;
        };
        table.timers.cancel(worker.timer);
        worker.timer = durationMillis == 0 ? null : table.timers.start(durationMillis, () -> endPhase(worker));
    }

    /** Changes the phase without its timer. */
    void setPhase(Worker worker, WorkerState.Phase phase) {
        reservedWorkerCount -= worker.phase == WorkerState.Phase.RESERVED ? 1 : 0;
        reservedWorkerCount += phase == WorkerState.Phase.RESERVED ? 1 : 0;
        worker.phase = phase;
        if (phase == WorkerState.Phase.REMEMBERED) {
            rememberedWorkers.put(worker.id, worker);
            if (worker.instanceId.isEmpty()) {
                absentWorkersByValue
                        .computeIfAbsent(worker.key, _ -> new TreeSet<>(Worker.BY_PREFERENCE))
                        .add(worker);
            }
        } else if (rememberedWorkers.remove(worker.id) != null) {
            absentWorkersByValue.computeIfPresent(
                    worker.key, (_, absent) -> absent.remove(worker) && absent.isEmpty() ? null : absent);
        }
    }

    /** Call this after every change of the worker's phase, drain or member, and of whether that member is stuck. */
    void updateAvailability(Worker worker) {
        shardSet.assignment.setAvailability(worker, computeAvailability(worker));
    }

    static Worker.Availability computeAvailability(Worker worker) {
        if (worker.isDrained) {
            return Worker.Availability.UNAVAILABLE;
        }
        if (worker.member != null && worker.member.isStuck()) {
            return Worker.Availability.STUCK;
        }
        return switch (worker.phase) {
            case HEALTHY, RECOVERED -> Worker.Availability.AVAILABLE;
            case PROBATION -> Worker.Availability.PROBATION;
            case BACKING_OFF -> Worker.Availability.BACKING_OFF;
            case RESERVED -> Worker.Availability.RESERVED;
            case REMEMBERED, UNRECOGNIZED -> Worker.Availability.UNAVAILABLE;
        };
    }
}
