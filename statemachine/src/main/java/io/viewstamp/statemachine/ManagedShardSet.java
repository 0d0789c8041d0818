package io.viewstamp.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.MemberSettings;
import io.viewstamp.statemachine.format.ShardSetState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard set from feature level 2 on. This class admits and removes members. {@link WorkerTable} tracks the workers
 * that they act for, {@link ShardAssignment} decides where each shard should be, {@link JoinBatch} decides when, and
 * {@link ShardHandoffs} moves it there.
 */
final class ManagedShardSet extends ShardSet {
    private static final int MAX_FORMER_SHARD_COUNTS = 32;

    final ShardHandoffs handoffs = new ShardHandoffs(this);
    final ShardAssignment assignment = new ShardAssignment(handoffs::markShard);
    final WorkerTable workers = new WorkerTable(this);
    final JoinBatch joins = new JoinBatch(this);

    /** The first count and the latest ones before resizes. */
    final List<Integer> formerShardCounts = new ArrayList<>();

    /** The last member's session expired. The set then stays visible, so that its unowned shards raise an alert. */
    boolean isAbandoned;

    int heldShardCount;

    /** By session id. */
    private final TreeMap<Long, ShardMember> members = new TreeMap<>();

    ManagedShardSet(String name, int shardCount, ShardSets table) {
        super(name, table);
        addElections(shardCount);
        assignment.resize(shardCount);
    }

    /** Takes over the elections and members of {@code source}, and assigns each kept shard to its owner. */
    static ManagedShardSet convert(LevelOneShardSet source) {
        ManagedShardSet shardSet = new ManagedShardSet(source.name, 0, source.table);
        shardSet.elections.addAll(source.elections);
        shardSet.assignment.resize(source.getShardCount());
        for (Session session : source.getSessions()) {
            JoinShardSetRequest request = JoinShardSetRequest.newBuilder()
                    .setShardCount(source.getShardCount())
                    .setValue(source.getMemberValue(session))
                    .build();
            source.unregisterMember(session, request.getValue());
            ShardMember member = shardSet.addMember(session, createSettings(request, session.generation));
            shardSet.workers.attachMember(
                    shardSet.workers.createWorker(member.settings, Worker.Capacity.of(request), session.id), member);
        }
        for (Election election : shardSet.elections) {
            election.shardSet = shardSet;
            Shard shard = shardSet.assignment.shards.get(election.shardIndex);
            if (election.leader != null && election.isReleaseRequested) {
                shardSet.handoffs.startReleaseTimer(shard, shardSet.getMember(election.leader));
            } else if (election.leader != null) {
                shardSet.assignment.assign(shard, shardSet.getMember(election.leader).worker);
            }
            shardSet.handoffs.restoreCounts(shard);
        }
        return shardSet;
    }

    @Override
    int getShardCount() {
        return assignment.getShardCount();
    }

    @Override
    boolean acceptsShardCount(JoinShardSetRequest request) {
        // A client that cannot follow a resize changes the count by joining the set while it is idle.
        return request.getShardCount() == getShardCount()
                || (formerShardCounts.contains(request.getShardCount()) && (request.getAcceptsResize() || !isIdle()));
    }

    @Override
    boolean isIdle() {
        return members.isEmpty() && heldShardCount == 0 && !workers.hasReservations();
    }

    @Override
    boolean isVisible() {
        return isAbandoned || !isIdle();
    }

    @Override
    boolean isUnused() {
        return isIdle() && workers.getWorkers().isEmpty();
    }

    Collection<ShardMember> getMembers() {
        return members.values();
    }

    ShardMember getMember(Session session) {
        return requireNonNull(members.get(session.id));
    }

    @Override
    ByteString getMemberValue(Session session) {
        return getMember(session).settings.getValue();
    }

    @Override
    String getInstanceId(Session session) {
        return getMember(session).settings.getInstanceId();
    }

    void join(JoinShardSetRequest request, Session session, long opNumber, long seed) {
        MemberSettings settings = createSettings(request, opNumber);
        Worker worker = workers.findWorker(request.getInstanceId(), request.getValue());
        if (worker != null && worker.member != null) {
            replaceMember(worker.member, settings);
        } else {
            joins.addJoin(members.isEmpty());
            assignment.clearOperatorMoves();
        }
        if (worker == null) {
            worker = workers.createWorker(settings, Worker.Capacity.of(request), seed);
            joins.addNewWorker(worker);
        }
        assignment.setCapacity(worker, Worker.Capacity.of(request));
        worker.rejoinTimeoutMillis = request.getRejoinTimeoutMillis();
        workers.attachMember(worker, addMember(session, settings));
        isAbandoned = false;
    }

    private static MemberSettings createSettings(JoinShardSetRequest request, long opNumber) {
        // An incarnation from before a restore may exceed the op-number, and must not outrank later first joins.
        long incarnation = request.getIncarnation() == 0 ? opNumber : Math.min(request.getIncarnation(), opNumber);
        long releaseTimeoutMillis = request.getReleaseTimeoutMillis();
        return MemberSettings.newBuilder()
                .setId(opNumber)
                .setIncarnation(incarnation)
                .setInstanceId(request.getInstanceId())
                .setValue(request.getValue())
                .setReleaseTimeoutMillis(
                        releaseTimeoutMillis == 0 ? Limits.DEFAULT_RELEASE_TIMEOUT_MILLIS : releaseTimeoutMillis)
                .build();
    }

    private void replaceMember(ShardMember predecessor, MemberSettings successor) {
        if (successor.getIncarnation() < predecessor.settings.getIncarnation()) {
            throw new RequestException(
                    FailureCode.ALREADY_EXISTS,
                    "instance_id=" + successor.getInstanceId() + " of shard_set=" + name
                            + " has been taken over by a later process with session_id=" + predecessor.session.id);
        }
        predecessor.isReplaced = true;
        table.effects.replacedSession = predecessor.session;
    }

    ShardMember addMember(Session session, MemberSettings settings) {
        ShardMember member = new ShardMember(session, settings);
        if (members.put(session.id, member) != null) {
            throw new IllegalStateException(
                    "session_id=" + session.id + " is a member of shard_set=" + name + " already");
        }
        registerMember(session, settings.getValue());
        return member;
    }

    void startLeaving(ShardMember member) {
        if (member.worker != null) {
            workers.markAbsent(member.worker);
            assignment.clearOperatorMoves();
        }
    }

    @Override
    void removeMember(Session session, boolean isExpired) {
        ShardMember member = getMember(session);
        isAbandoned = isExpired && members.size() == 1 && member.worker != null;
        startLeaving(member);
        members.remove(session.id);
        unregisterMember(session, member.settings.getValue());
    }

    @Override
    void endGrant(Election election, @Nullable ShardResignReason reason) {
        heldShardCount += election.hold == null ? 0 : 1;
        handoffs.endGrant(election, reason);
    }

    @Override
    void onHoldEnded(Election election) {
        heldShardCount--;
        handoffs.markShard(election.shardIndex);
    }

    @Override
    void onGrantsResumed() {
        elections.forEach(election -> handoffs.markShard(election.shardIndex));
    }

    void resize(int shardCount) {
        if (shardCount == getShardCount()) {
            return;
        }
        table.budget.checkCapacity(computeAddedBytes(shardCount, 0));
        table.elections.checkShardNames(name, elections.size(), shardCount);
        if (!formerShardCounts.contains(getShardCount())) {
            formerShardCounts.add(getShardCount());
        }
        if (formerShardCounts.size() > MAX_FORMER_SHARD_COUNTS) {
            formerShardCounts.remove(/* index */ 1);
        }
        addElections(shardCount);
        assignment.clearOperatorMoves();
        assignment.resize(shardCount);
    }

    @Override
    void updateGrants(long token) {
        joins.updateAssignment();
        handoffs.updateGrants(token);
        // A removed shard keeps its election until it is free, so that growing again cannot give it a second owner.
        while (elections.size() > getShardCount() && elections.getLast().isFree()) {
            handoffs.clearPhase(assignment.shards.removeLast());
            removeLastElection();
        }
    }

    @Override
    void drop() {
        List.copyOf(workers.getWorkers()).forEach(workers::removeWorker);
        assignment.shards.forEach(handoffs::clearPhase);
        joins.endBatch();
        super.drop();
    }

    @Override
    ShardSetInfo toInfo(long revision) {
        return ShardSetReports.createInfo(this, revision);
    }

    @Override
    ShardSetSummary toSummary() {
        return ShardSetReports.createSummary(this);
    }

    @Override
    Supplier<ShardSetState> captureState() {
        ManagedSetState managedState = ShardSetCodec.encodeState(this);
        Supplier<ShardSetState.Builder> capturedElections = captureElections();
        return () -> capturedElections.get().setManaged(managedState).build();
    }

    @Override
    void restoreState(ShardSetState state, SessionTable sessions) {
        ShardSetCodec.restoreState(this, state, sessions);
    }
}
