package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.statemachine.format.ProcessBounds;
import io.viewstamp.statemachine.format.ProcessOrderState;
import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.statemachine.log.LoggedTimers;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** What a shard set assigns shards to. It outlives the processes and sessions that act for it as its members. */
public final class Worker {
    public static final Comparator<Worker> BY_PREFERENCE =
            Comparator.<Worker>comparingLong(worker -> worker.preference).thenComparingLong(worker -> worker.id);

    /** What the assignment may do with a worker. Of the first three, an earlier one is preferred as a receiver. */
    public enum Availability {
        AVAILABLE,
        /** Receives only shards for which no available worker has capacity. */
        PROBATION,
        /** As {@link #PROBATION}, except for shards whose last grant failed. */
        BACKING_OFF,
        /** Keeps the shards that it owns, and receives none. */
        STUCK,
        /** Keeps its shards although it is absent. */
        RESERVED,
        /** Has no shards. */
        UNAVAILABLE;

        public boolean isAtLeast(Availability other) {
            return compareTo(other) <= 0;
        }
    }

    /** A worker's share and limits. It accepts only the indexes below {@code acceptedShardCount}. */
    public record Capacity(int weight, int maxShards, int acceptedShardCount) {
        static Capacity of(JoinShardSetRequest request) {
            return new Capacity(
                    request.hasWeight() ? request.getWeight() : 1,
                    request.hasMaxShards() ? request.getMaxShards() : Limits.MAX_SHARD_COUNT,
                    request.getAcceptsResize() ? Limits.MAX_SHARD_COUNT : request.getShardCount());
        }
    }

    /** Unique in the set. */
    public final long id;

    /** Empty if the worker has none. */
    final String instanceId;

    /** The instance id or, without one, the value. */
    public final ByteString key;

    /** Breaks ties: the lower number gets the shard. Pseudorandom, and different in each set. */
    public final long preference;

    // ShardAssignment changes these.

    public Capacity capacity;
    public Availability availability = Availability.UNAVAILABLE;
    public final IntSet assignedShards = new IntOpenHashSet(0);
    public final IntRBTreeSet pinnedShards = new IntRBTreeSet();

    /** The shards that have this worker among their {@link Shard#formerWorkers}. */
    public final IntRBTreeSet formerShards = new IntRBTreeSet();

    /** The assigned shards that have a {@link Shard#successorId}. */
    final IntSet awaitedShards = new IntOpenHashSet(0);

    // WorkerTable changes these.

    /** Null while the worker is absent. */
    @Nullable
    ShardMember member;

    /** The value of the worker's present or last member. */
    ByteString value;

    /** The identity of the worker's present or last member; null if that member has sent none. */
    @Nullable
    ProcessIdentity process;

    ProcessBounds processBounds = ProcessBounds.getDefaultInstance();

    /** The incarnation of the worker's last former member; 0 below feature level 3. */
    long formerIncarnation;

    /** When the process of its present or last member first joined a set; 0 if unknown. */
    long startMicros;

    /** The time that this process sent in its first join, if {@link #startMicros} was raised above it; otherwise 0. */
    long requestedStartMicros;

    /** True if that set is in another namespace. */
    boolean hasStartedElsewhere;

    long rejoinTimeoutMillis;

    /** Null until the first reservation at feature level 4. */
    @Nullable
    ReservationLimit reservationLimit;

    /** Runs after a member has crashed, so that a second crash shows a loop. */
    LoggedTimers.@Nullable Timer crashTimer;

    /** A second member has crashed before its successor's join, and {@link #crashTimer} still runs. */
    boolean isInCrashLoop;

    boolean isDrained;
    int failureCount;
    WorkerState.Phase phase = WorkerState.Phase.HEALTHY;

    /** Ends the phase. */
    LoggedTimers.@Nullable Timer timer;

    Worker(long id, String instanceId, ByteString value, long preference, Capacity capacity) {
        this.id = id;
        this.instanceId = instanceId;
        this.key = toKey(instanceId, value);
        this.value = value;
        this.preference = preference;
        this.capacity = capacity;
    }

    static ByteString toKey(String instanceId, ByteString value) {
        return instanceId.isEmpty() ? value : ByteString.copyFromUtf8(instanceId);
    }

    long getIncarnation() {
        return member == null || member.isReinstated ? formerIncarnation : member.settings.getIncarnation();
    }

    /** Returns all that orders the worker's process against another, except for the incarnation. */
    ProcessOrderState captureProcessOrder() {
        ProcessOrderState.Builder order = ProcessOrderState.newBuilder()
                .setProcessBounds(processBounds)
                .setStartMicros(startMicros)
                .setRequestedStartMicros(requestedStartMicros)
                .setStartedElsewhere(hasStartedElsewhere);
        return (process == null ? order : order.setProcess(process)).build();
    }

    void restoreProcessOrder(ProcessOrderState order) {
        process = order.hasProcess() ? order.getProcess() : null;
        processBounds = order.getProcessBounds();
        startMicros = order.getStartMicros();
        requestedStartMicros = order.getRequestedStartMicros();
        hasStartedElsewhere = order.getStartedElsewhere();
    }

    /** Returns 0 while the worker is absent. */
    long getMemberId() {
        return member == null ? 0 : member.settings.getId();
    }

    public int getLoad() {
        return assignedShards.size();
    }

    public boolean hasCapacity() {
        return getLoad() < capacity.maxShards();
    }

    public boolean accepts(Shard shard) {
        return shard.index < capacity.acceptedShardCount();
    }

    boolean hasOperatorSettings() {
        return isDrained || !pinnedShards.isEmpty();
    }
}
