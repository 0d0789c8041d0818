package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.work.ReplayCost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records which worker each shard of a set should be on. {@link DecidedAssignment} takes that from logged decisions.
 * Below feature level 4 a subclass computes it from the events that the methods without a body report.
 */
public abstract class ShardAssignment {
    public interface Factory {
        ShardAssignment createAssignment(ManagedShardSet shardSet);
    }

    /** The shards by index. The list is longer than the shard count while removed shards wait for their release. */
    protected final List<Shard> shards = new ArrayList<>();

    protected final ReplayCost replayCost;
    final ManagedShardSet shardSet;
    int shardCount;

    protected ShardAssignment(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
        this.replayCost = shardSet.table.replayCost;
    }

    protected final int getShardCount() {
        return shardCount;
    }

    final void resize(int newShardCount) {
        int formerShardCount = shardCount;
        shardCount = newShardCount;
        while (shards.size() < newShardCount) {
            shards.add(new Shard(shards.size()));
        }
        for (Shard shard :
                shards.subList(Math.min(formerShardCount, newShardCount), Math.max(formerShardCount, newShardCount))) {
            assign(shard, null);
            setPinnedWorker(shard, null);
            setFormerWorkers(shard, List.of());
        }
    }

    /** Adds a worker that is {@link Worker.Availability#UNAVAILABLE}. */
    protected abstract void addWorker(Worker worker);

    protected abstract void removeWorker(Worker worker);

    protected abstract void setCapacity(Worker worker, Worker.Capacity capacity);

    /** Also called with an unchanged {@code availability}, after each change of the worker's member. */
    protected abstract void setAvailability(Worker worker, Worker.Availability availability);

    protected abstract void setAvailabilityWithoutMoves(Worker worker, Worker.Availability availability);

    /** Sets the assignee of {@code shard}; with a null {@code worker}, to none. */
    protected abstract void assign(Shard shard, @Nullable Worker worker);

    protected abstract void setPinnedWorker(Shard shard, @Nullable Worker worker);

    protected abstract void setFormerWorkers(Shard shard, List<Worker> workers);

    protected abstract void transferPins(Worker source, Worker target);

    protected abstract boolean hasCapacityForPin(Worker worker);

    /** Executes an operator's move, whose preconditions hold. */
    protected abstract void moveShard(Shard shard, Worker worker, boolean isPinning);

    protected abstract void clearOperatorMoves();

    /** Returns true if the free {@code shard} is to be granted to the member of its assignee. */
    protected abstract boolean mayGrant(Shard shard);

    /** Returns true if the owner of {@code shard} is to be asked for its release without a decision. */
    protected abstract boolean mustRelease(Shard shard, boolean isSettled);

    /** Returns the indexes of the shards whose grant to {@code worker} may be outstanding. */
    protected abstract int[] listAwaitedShards(Worker worker);

    /** Reports that the member of the assignee has resigned {@code shard}, other than after a failure. */
    protected abstract void onResigned(Shard shard, boolean isStuck, boolean isDeclined);

    /** Sets the fields of {@code state} that depend on the feature level. */
    protected abstract void encodeShard(Shard shard, ShardState.Builder state);

    /** Restores the fields of {@code state} that depend on the feature level, after the assignee. */
    protected abstract void restoreShard(Shard shard, ShardState state);

    protected void onGranted(Shard shard) {}

    protected void onJoin(boolean isFirstMember) {}

    protected void onWorkerCreated(Worker worker) {}

    protected void beforeGrants() {}

    protected void setSettled(Shard shard, boolean isSettled) {}

    protected void encodeState(ManagedSetState.Builder state) {}

    protected void restoreState(ManagedSetState state) {}

    /** Cancels the timers of this object. */
    protected void close() {}

    /** Leaves the shard to a worker that is not backing off. */
    final void unassignAfterFailure(Shard shard) {
        shard.hasFailed = true;
        assign(shard, null);
    }

    /** Removes the pins of {@code worker}, and its entries among the former workers of shards. */
    protected final void removeReferences(Worker worker) {
        forEachShard(worker.pinnedShards.toIntArray(), shard -> setPinnedWorker(shard, null));
        forEachShard(worker.formerShards.toIntArray(), shard -> removeFormerWorker(shard, worker));
    }

    protected final void removeFormerWorker(Shard shard, Worker worker) {
        setFormerWorkers(
                shard,
                shard.formerWorkers.stream()
                        .filter(other -> !other.equals(worker))
                        .toList());
    }

    protected final void markShard(Shard shard) {
        shardSet.handoffs.markShard(shard.index);
    }

    protected final void forEachShard(int[] indexes, Consumer<Shard> action) {
        replayCost.chargeScan(indexes.length);
        for (int index : indexes) {
            action.accept(shards.get(index));
        }
    }
}
