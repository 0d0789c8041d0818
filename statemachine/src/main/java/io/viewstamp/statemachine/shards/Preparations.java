package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.statemachine.elections.GrantChanges;
import io.viewstamp.statemachine.format.PreparationState;
import io.viewstamp.statemachine.format.ShardMemberState;
import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.log.LoggedTimers;
import io.viewstamp.statemachine.sessions.SessionTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The members of a {@link ManagedShardSet} that load, or have loaded, the state of shards that they do not own. A
 * preparation gives no right and is no condition of a grant: only the planner reads it. Only a worker's present member
 * has preparations. Empty below feature level 4.
 */
public final class Preparations {
    /** What one preparation counts in the {@code ElectionBudget}. Its heap estimate also covers the planner's model. */
    public static final int PREPARATION_BYTES = 96;

    static final class Preparation {
        final ShardMember member;
        final int shardIndex;

        /** The op-number of the entry that started it, so a late report cannot complete a later preparation. */
        final long id;

        boolean isComplete;

        private Preparation(ShardMember member, int shardIndex, long id) {
            this.member = member;
            this.shardIndex = shardIndex;
            this.id = id;
        }

        Worker getWorker() {
            return requireNonNull(member.worker);
        }
    }

    private static final class MemberPreparations {
        final Int2ObjectMap<Preparation> byShard = new Int2ObjectOpenHashMap<>(0);
        int incompleteCount;

        /** Runs while any is incomplete. A member may prepare one shard at a time, so each report restarts it. */
        LoggedTimers.@Nullable Timer timer;

        /** The preparations up to this id had started when the timer did. */
        long lastTimedId;

        void setTimer(LoggedTimers.@Nullable Timer newTimer) {
            timer = newTimer;
            if (newTimer != null) {
                newTimer.awaitsClient = true;
            }
        }
    }

    private final ManagedShardSet shardSet;
    private final ShardSets table;

    /** In the order of the last decision. */
    private final Int2ObjectMap<List<Preparation>> byShard = new Int2ObjectOpenHashMap<>(0);

    private final Map<ShardMember, MemberPreparations> byMember = new HashMap<>(0);

    Preparations(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
        this.table = shardSet.table;
    }

    List<Preparation> getPreparations(int shardIndex) {
        return byShard.getOrDefault(shardIndex, List.of());
    }

    List<Preparation> listPreparations(ShardMember member) {
        MemberPreparations own = byMember.get(member);
        return own == null ? List.of() : List.copyOf(own.byShard.values());
    }

    boolean hasIncompletePreparation(ShardMember member) {
        MemberPreparations own = byMember.get(member);
        return own != null && own.incompleteCount > 0;
    }

    private @Nullable Preparation findPreparation(ShardMember member, int shardIndex) {
        MemberPreparations own = byMember.get(member);
        return own == null ? null : own.byShard.get(shardIndex);
    }

    /** Keeps or starts the preparation of {@code shard} on each of {@code workers} that can have one, and ends all others. */
    void replacePreparations(Shard shard, List<Worker> workers, long opNumber) {
        List<Preparation> former = getPreparations(shard.index);
        if (former.isEmpty() && workers.isEmpty()) {
            return;
        }
        List<Preparation> current = new ArrayList<>();
        for (Worker worker : workers) {
            ShardMember member = worker.member;
            Preparation preparation = member == null ? null : findPreparation(member, shard.index);
            if (member != null && preparation == null && mayStart(worker, member, shard)) {
                preparation = new Preparation(member, shard.index, opNumber);
                MemberPreparations own = addToMember(preparation);
                if (own.timer == null) {
                    restartTimer(member, own, opNumber);
                }
                reportChange(preparation, opNumber);
            }
            if (preparation != null && !current.contains(preparation)) {
                current.add(preparation);
            }
        }
        former.stream().filter(preparation -> !current.contains(preparation)).forEach(this::endPreparation);
        setPreparations(shard.index, current);
    }

    /** A decision can follow a failure that the planner had not seen, and must not repeat the failed preparation. */
    private boolean mayStart(Worker worker, ShardMember member, Shard shard) {
        return member.settings.getPrepares()
                && worker.availability.isAtLeast(Worker.Availability.PROBATION)
                && !shardSet.elections.get(shard.index).isLedBy(member.session);
    }

    void applyReport(ShardMember member, List<ReportPreparationsRequest.Result> results, long opNumber) {
        boolean hasProgress = false;
        for (ReportPreparationsRequest.Result result : results) {
            Preparation preparation = findPreparation(member, result.getShard());
            if (preparation == null || preparation.id != result.getId() || preparation.isComplete) {
                continue;
            }
            hasProgress = true;
            if (result.getFailed()) {
                failPreparation(preparation);
            } else {
                preparation.isComplete = true;
                requireNonNull(byMember.get(member)).incompleteCount--;
                shardSet.handoffs.markShard(preparation.shardIndex);
            }
        }
        MemberPreparations own = byMember.get(member);
        if (hasProgress && own != null) {
            restartTimer(member, own, opNumber);
        }
    }

    private void failPreparation(Preparation preparation) {
        endPreparation(preparation);
        shardSet.workers.recordFailure(preparation.getWorker());
    }

    private void restartTimer(ShardMember member, MemberPreparations own, long lastId) {
        table.timers.cancel(own.timer);
        own.setTimer(
                own.incompleteCount == 0
                        ? null
                        : table.timers.start(member.settings.getPreparationTimeoutMillis(), () -> failOverdue(member)));
        own.lastTimedId = lastId;
    }

    private void failOverdue(ShardMember member) {
        MemberPreparations own = requireNonNull(byMember.get(member));
        table.replayCost.chargeScan(own.byShard.size());
        long lastId = 0;
        for (Preparation preparation : listPreparations(member)) {
            lastId = Math.max(lastId, preparation.id);
            if (!preparation.isComplete && preparation.id <= own.lastTimedId) {
                failPreparation(preparation);
            }
        }
        restartTimer(member, own, lastId);
        shardSet.markDirty();
    }

    /** Ends the preparation of {@code shard} by the member that has just been granted it. */
    void onGranted(Shard shard, ShardMember member) {
        Preparation preparation = findPreparation(member, shard.index);
        if (preparation != null) {
            endPreparation(preparation);
        }
    }

    void endPreparations(ShardMember member) {
        listPreparations(member).forEach(this::endPreparation);
    }

    /** Ends the preparations of the shards that a resize has removed. */
    void endPreparationsFrom(int firstIndex) {
        table.replayCost.chargeScan(byShard.size());
        for (int index : byShard.keySet().toIntArray()) {
            if (index >= firstIndex) {
                getPreparations(index).forEach(this::endPreparation);
            }
        }
    }

    private MemberPreparations addToMember(Preparation preparation) {
        MemberPreparations own = byMember.computeIfAbsent(preparation.member, _ -> new MemberPreparations());
        if (own.byShard.put(preparation.shardIndex, preparation) != null) {
            throw new IllegalStateException("session_id=" + preparation.member.session.id
                    + " has two preparations of shard=" + preparation.shardIndex);
        }
        own.incompleteCount += preparation.isComplete ? 0 : 1;
        table.budget.addBytes(PREPARATION_BYTES);
        return own;
    }

    private void endPreparation(Preparation preparation) {
        MemberPreparations own = requireNonNull(byMember.get(preparation.member));
        own.byShard.remove(preparation.shardIndex);
        own.incompleteCount -= preparation.isComplete ? 0 : 1;
        if (own.incompleteCount == 0) {
            restartTimer(preparation.member, own, 0);
        }
        if (own.byShard.isEmpty()) {
            byMember.remove(preparation.member);
        }
        List<Preparation> remaining = new ArrayList<>(getPreparations(preparation.shardIndex));
        remaining.remove(preparation);
        setPreparations(preparation.shardIndex, remaining);
        table.budget.addBytes(-PREPARATION_BYTES);
        reportChange(preparation, 0);
    }

    private void setPreparations(int shardIndex, List<Preparation> preparations) {
        if (preparations.isEmpty()) {
            byShard.remove(shardIndex);
        } else {
            byShard.put(shardIndex, List.copyOf(preparations));
        }
    }

    private void reportChange(Preparation preparation, long id) {
        shardSet.handoffs.markShard(preparation.shardIndex);
        table.changes.changedPreparations.add(new GrantChanges.PreparationChange(
                preparation.member.session.id, shardSet.name, preparation.shardIndex, id));
    }

    /** Returns all preparations of {@code member}, for its stream of grants. */
    public PreparationList createList(ShardMember member) {
        PreparationList.Builder list = PreparationList.newBuilder().setShardSet(shardSet.name);
        listPreparations(member)
                .forEach(preparation -> list.addShards(preparation.shardIndex).addIds(preparation.id));
        return list.build();
    }

    void encodeShard(Shard shard, ShardState.Builder state) {
        for (Preparation preparation : getPreparations(shard.index)) {
            state.addPreparations(PreparationState.newBuilder()
                    .setSessionId(preparation.member.session.id)
                    .setId(preparation.id)
                    .setComplete(preparation.isComplete));
        }
    }

    void restoreShard(Shard shard, ShardState state, SessionTable sessions) {
        List<Preparation> restored = new ArrayList<>();
        for (PreparationState encoded : state.getPreparationsList()) {
            ShardMember member = shardSet.getMember(sessions.getSession(encoded.getSessionId(), 0));
            if (member.worker == null) {
                throw new IllegalArgumentException(
                        "session_id=" + member.session.id + " has no worker, but prepares shard=" + shard.index);
            }
            Preparation preparation = new Preparation(member, shard.index, encoded.getId());
            preparation.isComplete = encoded.getComplete();
            addToMember(preparation);
            restored.add(preparation);
        }
        setPreparations(shard.index, restored);
    }

    void encodeMember(ShardMember member, ShardMemberState.Builder state) {
        MemberPreparations own = byMember.get(member);
        if (own != null && own.timer != null) {
            state.setPreparationTimer(LoggedTimers.encodeTimer(own.timer)).setLastTimedPreparationId(own.lastTimedId);
        }
    }

    /** Call this after {@link #restoreShard} for all shards. */
    void restoreTimer(ShardMember member, ShardMemberState state) {
        if (state.hasPreparationTimer()) {
            MemberPreparations own = requireNonNull(byMember.get(member), "a preparation_timer has no preparation");
            own.setTimer(table.timers.restoreTimer(state.getPreparationTimer(), () -> failOverdue(member)));
            own.lastTimedId = state.getLastTimedPreparationId();
        }
    }
}
