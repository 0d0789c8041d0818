package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.MemberSettings;
import io.viewstamp.statemachine.format.ProcessBounds;
import io.viewstamp.statemachine.format.ShardSetPlan;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.statemachine.log.LoggedTimers;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard set from feature level 2 on. This class admits and removes members. {@link WorkerTable} tracks the workers
 * that they act for, {@link ShardAssignment} records where each shard should be, and {@link ShardHandoffs} moves it
 * there.
 */
public final class ManagedShardSet extends ShardSet {
    private static final int MAX_FORMER_SHARD_COUNTS = 32;

    final ShardHandoffs handoffs = new ShardHandoffs(this);
    final WorkerTable workers = new WorkerTable(this);
    public final Preparations preparations = new Preparations(this);
    final Takeovers takeovers = new Takeovers(this);
    final JoinCounts joinCounts = new JoinCounts(this);
    ShardAssignment assignment = table.createAssignment(this);

    /** The counts before resizes; below feature level 3, only the first and the latest ones. */
    final IntArrayList formerShardCounts = new IntArrayList();

    /** The last member has failed, or its session has expired. The set then stays visible, so that its unowned shards raise an alert. */
    boolean isAbandoned;

    int heldShardCount;

    /** Keys are mapped to shards with the present count, so two counts at once would give a key two owners. */
    boolean hashesKeys;

    /** Stored for the planners of later primaries. */
    boolean hasLoads;

    /**
     * While this timer runs, a set without members keeps its pins, drains and former counts, even after an eviction or
     * a lack of budget has removed its worker records.
     */
    LoggedTimers.@Nullable Timer retentionTimer;

    /** By session id. */
    private final TreeMap<Long, ShardMember> members = new TreeMap<>();

    /** As {@link #members}. Each grant and each view of a shard looks up its owner, which costs 14 cache misses in a large tree. */
    private final Long2ObjectOpenHashMap<ShardMember> membersBySessionId = new Long2ObjectOpenHashMap<>(0);

    ManagedShardSet(String name, int shardCount, ShardSets table) {
        super(name, table);
        addElections(shardCount);
        assignment.resize(shardCount);
    }

    /** Takes over the elections and members of {@code source}, and assigns each kept shard to its owner. */
    static ManagedShardSet convert(UnmanagedShardSet source) {
        ManagedShardSet shardSet = new ManagedShardSet(source.name, 0, source.table);
        shardSet.elections.addAll(source.elections);
        shardSet.assignment.resize(source.getShardCount());
        for (Session session : source.getSessions()) {
            JoinShardSetRequest request = JoinShardSetRequest.newBuilder()
                    .setShardCount(source.getShardCount())
                    .setValue(source.getMemberValue(session))
                    .build();
            source.unregisterMember(session, request.getValue());
            ShardMember member = shardSet.addMember(
                    session,
                    createSettings(request, session.generation, session.generation)
                            .build());
            shardSet.workers.attachMember(
                    shardSet.workers.createWorker(member.settings, Worker.Capacity.of(request), session.id), member);
        }
        for (Election election : shardSet.elections) {
            shardSet.table.elections.transferShard(election, shardSet);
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

    /** Switches to logged decisions. Every grant, release request and assignee stays as it is. */
    void enableDecisions() {
        if (!(assignment instanceof DecidedAssignment)) {
            assignment.close();
            assignment = DecidedAssignment.convert(this, assignment);
        }
    }

    void applyPlan(ShardSetPlan plan, long opNumber) {
        hasLoads = plan.getHasLoads();
        plan.getDecisionsList().forEach(decision -> ((DecidedAssignment) assignment).applyDecision(decision, opNumber));
        markDirty();
    }

    /** True if the set has the shard, and no owner serves it. */
    public boolean isUnserved(int index) {
        return index < getShardCount()
                && (elections.get(index).leader == null || elections.get(index).isReleaseRequested);
    }

    void recordUnservedSince(int index, long clockMillis) {
        if (isUnserved(index)) {
            assignment.shards.get(index).setUnservedSinceMillis(clockMillis);
        }
    }

    /** Returns the recorded start of the shard's interruption on the {@code LoggedClock}, or {@link Shard#NO_TIME}. */
    public long getUnservedSinceMillis(int index) {
        return assignment.shards.get(index).getUnservedSinceMillis();
    }

    public Worker getWorker(long id) {
        return workers.getWorker(id);
    }

    @Override
    public int getShardCount() {
        return assignment.getShardCount();
    }

    @Override
    public boolean acceptsShardCount(JoinShardSetRequest request) {
        // Below feature level 3, a client that cannot follow a resize undoes it by joining the set while it is idle.
        return request.getShardCount() == getShardCount()
                || (formerShardCounts.contains(request.getShardCount())
                        && !hashesKeys
                        && !request.getHashesKeys()
                        && (request.getAcceptsResize() || !isReplaceable()));
    }

    @Override
    public boolean isReplaceable() {
        return table.hasFeatureLevel(FeatureLevel.SHARD_SET_RETENTION)
                ? !isVisible() && formerShardCounts.isEmpty() && !workers.hasOperatorSettings()
                : isIdle();
    }

    @Override
    public boolean isIdle() {
        return members.isEmpty() && heldShardCount == 0 && !workers.hasReservations();
    }

    @Override
    public boolean isVisible() {
        return isAbandoned || !isIdle();
    }

    @Override
    public boolean isUnused() {
        return isIdle() && workers.getWorkers().isEmpty() && (retentionTimer == null || formerShardCounts.isEmpty());
    }

    /** Call this after a member or a reservation has ended, and after an absent worker was drained. */
    void restartRetentionTimer() {
        if (table.hasFeatureLevel(FeatureLevel.SHARD_SET_RETENTION) && members.isEmpty()) {
            startRetentionTimer(WorkerTable.RETENTION_MILLIS);
        }
    }

    void startRetentionTimer(long durationMillis) {
        cancelRetentionTimer();
        retentionTimer = table.timers.start(durationMillis, this::endRetention);
    }

    void endRetention() {
        retentionTimer = null;
        if (!retainsOperatorSettings()) {
            workers.getWorkers().stream()
                    .filter(Worker::hasOperatorSettings)
                    .toList()
                    .forEach(workers::removeWorker);
        }
        markDirty();
    }

    /** Whether absent workers keep their pins and drains. Below feature level 3, that requires a member. */
    boolean retainsOperatorSettings() {
        return !members.isEmpty()
                || (table.hasFeatureLevel(FeatureLevel.SHARD_SET_RETENTION)
                        && (retentionTimer != null || workers.hasReservations()));
    }

    private void cancelRetentionTimer() {
        table.timers.cancel(retentionTimer);
        retentionTimer = null;
    }

    Collection<ShardMember> getMembers() {
        return members.values();
    }

    public ShardMember getMember(Session session) {
        return requireNonNull(membersBySessionId.get(session.id));
    }

    @Override
    public ByteString getMemberValue(Session session) {
        return getMember(session).settings.getValue();
    }

    @Override
    public String getInstanceId(Session session) {
        return getMember(session).settings.getInstanceId();
    }

    void join(JoinShardSetRequest request, Session session, long opNumber, long maxIncarnation, long seed) {
        if (request.getHashesKeys() && !hashesKeys) {
            checkSingleShardCount();
        }
        joinCounts.checkJoin(request);
        Worker worker = workers.findWorker(request.getInstanceId(), request.getValue());
        StartTimeOrder startTimeOrder = new StartTimeOrder(this);
        ProcessIdentity process = table.hasFeatureLevel(FeatureLevel.PROCESS_IDENTITIES)
                        && request.hasProcess()
                        && !request.getInstanceId().isEmpty()
                ? request.getProcess()
                : null;
        long incarnation;
        ProcessBounds bounds = ProcessBounds.getDefaultInstance();
        if (process != null && (worker == null || worker.process != null)) {
            incarnation =
                    request.getIncarnation() == 0 ? maxIncarnation : Math.min(request.getIncarnation(), maxIncarnation);
            IdentityOrder.Admission admission = IdentityOrder.admitJoin(request, incarnation, worker);
            process = admission.process();
            bounds = table.hasFeatureLevel(FeatureLevel.PROCESS_BOUNDS) ? admission.bounds() : bounds;
        } else {
            FailureCode replacedCode = process == null ? FailureCode.ALREADY_EXISTS : FailureCode.INSTANCE_REPLACED;
            incarnation = startTimeOrder.admitJoin(request, session, worker, maxIncarnation, replacedCode);
        }
        MemberSettings settings = addPreparationSettings(request, createSettings(request, opNumber, incarnation));
        if (table.hasFeatureLevel(FeatureLevel.KEY_HASHING)) {
            settings =
                    settings.toBuilder().setShardCount(request.getShardCount()).build();
            hashesKeys = request.getHashesKeys() || (hashesKeys && mayHaveGrants());
        }
        if (worker != null && worker.member != null) {
            takeovers.startTakeover(worker, worker.member, settings.getPrepares());
        } else {
            assignment.onJoin(members.isEmpty());
            assignment.clearOperatorMoves();
        }
        if (worker == null) {
            worker = workers.createWorker(settings, Worker.Capacity.of(request), seed);
            assignment.onWorkerCreated(worker);
        }
        assignment.setCapacity(worker, Worker.Capacity.of(request));
        worker.rejoinTimeoutMillis = request.getRejoinTimeoutMillis();
        if (process != null
                && worker.member == null
                && IdentityOrder.isSameProcess(process, worker)
                && table.hasFeatureLevel(FeatureLevel.ABSENT_CRASH_LOOPS)) {
            // The process has outlived its session.
            workers.clearCrashes(worker);
        }
        // Only such a worker would take its shards from others.
        boolean backsOff = worker.isInCrashLoop && worker.phase == WorkerState.Phase.REMEMBERED;
        worker.process = process;
        worker.processBounds = bounds;
        table.unnumberedProcesses.recordProcess(worker);
        startTimeOrder.recordJoin(request, worker);
        workers.inheritDrain(worker);
        workers.attachMember(worker, addMember(session, joinCounts.addDeclaration(settings, request)));
        if (backsOff) {
            workers.startCrashBackoff(worker);
        }
        workers.mergeDuplicates(worker);
        isAbandoned = false;
        cancelRetentionTimer();
    }

    /** A held shard counts, because its revoked owner may not know yet. */
    private boolean mayHaveGrants() {
        return !members.isEmpty() || heldShardCount > 0;
    }

    /** Throws if a worker that has joined with an earlier count may own a shard, now or later. */
    private void checkSingleShardCount() {
        if (formerShardCounts.isEmpty()) {
            return;
        }
        table.replayCost.chargeScan(members.size());
        if (heldShardCount > 0
                || members.values().stream().anyMatch(member -> member.settings.getShardCount() != getShardCount())) {
            throw new RequestException(
                    FailureCode.FAILED_PRECONDITION,
                    "shard_set=" + name + " cannot hash keys with shard_count=" + getShardCount()
                            + " until the workers that may use an earlier count have left");
        }
    }

    private static MemberSettings.Builder createSettings(JoinShardSetRequest request, long opNumber, long incarnation) {
        long releaseTimeoutMillis = request.getReleaseTimeoutMillis();
        return MemberSettings.newBuilder()
                .setId(opNumber)
                .setIncarnation(incarnation)
                .setInstanceId(request.getInstanceId())
                .setValue(request.getValue())
                .setReleaseTimeoutMillis(
                        releaseTimeoutMillis == 0 ? Limits.DEFAULT_RELEASE_TIMEOUT_MILLIS : releaseTimeoutMillis);
    }

    private MemberSettings addPreparationSettings(JoinShardSetRequest request, MemberSettings.Builder settings) {
        if (table.hasFeatureLevel(FeatureLevel.SHARD_PREPARATIONS)) {
            settings.setZone(request.getZone()).setVersion(request.getVersion());
            if (request.getPrepares()) {
                long timeoutMillis = request.getPreparationTimeoutMillis();
                settings.setPrepares(true)
                        .setPreparationTimeoutMillis(
                                timeoutMillis == 0 ? Limits.DEFAULT_PREPARATION_TIMEOUT_MILLIS : timeoutMillis);
            }
        }
        return settings.build();
    }

    ShardMember addMember(Session session, MemberSettings settings) {
        ShardMember member = new ShardMember(session, settings);
        if (members.put(session.id, member) != null) {
            throw new IllegalStateException(
                    "session_id=" + session.id + " is a member of shard_set=" + name + " already");
        }
        membersBySessionId.put(session.id, member);
        registerMember(session, settings.getValue());
        table.budget.addBytes(member.getLabelBytes());
        return member;
    }

    void startLeaving(ShardMember member) {
        Worker worker = member.worker;
        if (worker == null) {
            takeovers.cancelTakeover(member);
        } else if (!takeovers.tryReinstate(worker)) {
            // Only an identity can show later whether the process has outlived its expired session.
            if ((member.hasFailed || member.hasExited || (member.isExpired && worker.process != null))
                    && table.hasFeatureLevel(FeatureLevel.ABSENT_CRASH_LOOPS)) {
                workers.recordCrashBeforeJoin(worker);
            }
            workers.markAbsent(worker);
            workers.mergeDuplicates(worker);
            assignment.clearOperatorMoves();
        }
    }

    @Override
    public void removeMember(Session session, boolean isExpired) {
        ShardMember member = getMember(session);
        isAbandoned = members.size() == 1 && (member.hasFailed || (isExpired && member.worker != null));
        member.isExpired = isExpired;
        boolean isCrashRecorded = member.hasFailed && table.hasFeatureLevel(FeatureLevel.ABSENT_CRASH_LOOPS);
        if (isExpired
                && member.worker == null
                && !isCrashRecorded
                && table.hasFeatureLevel(FeatureLevel.FAILED_LEAVES)) {
            workers.recordCrash(member);
        }
        startLeaving(member);
        members.remove(session.id);
        membersBySessionId.remove(session.id);
        unregisterMember(session, member.settings.getValue());
        table.budget.addBytes(-member.getLabelBytes());
        restartRetentionTimer();
    }

    @Override
    public void endGrant(Election election, @Nullable ShardResignReason reason) {
        if (election.hold != null) {
            heldShardCount++;
            joinCounts.onShardHeld(getMember(requireNonNull(election.leader)));
        }
        handoffs.endGrant(election, reason);
    }

    @Override
    public void onHoldEnded(Election election) {
        if (--heldShardCount == 0) {
            joinCounts.heldCounts = List.of();
        }
        handoffs.markShard(election.shardIndex);
    }

    @Override
    public void onGrantsResumed() {
        elections.forEach(election -> handoffs.markShard(election.shardIndex));
    }

    void resize(int shardCount) {
        if (shardCount == getShardCount()) {
            return;
        }
        if (hashesKeys && mayHaveGrants()) {
            throw new RequestException(
                    FailureCode.FAILED_PRECONDITION,
                    "the workers of shard_set=" + name + " hash keys with shard_count=" + getShardCount()
                            + "; stop them all before a resize to shard_count=" + shardCount);
        }
        table.budget.checkCapacity(computeAddedBytes(shardCount, 0));
        table.elections.checkShardNames(name, elections.size(), shardCount);
        joinCounts.beforeResize();
        if (!formerShardCounts.contains(getShardCount())) {
            formerShardCounts.add(getShardCount());
        }
        if (!table.hasFeatureLevel(FeatureLevel.SHARD_SET_RETENTION)
                && formerShardCounts.size() > MAX_FORMER_SHARD_COUNTS) {
            formerShardCounts.removeInt(1);
        }
        addElections(shardCount);
        assignment.clearOperatorMoves();
        assignment.resize(shardCount);
        preparations.endPreparationsFrom(shardCount);
    }

    @Override
    public void updateGrants(long token) {
        assignment.beforeGrants();
        handoffs.updateGrants(token);
        // A removed shard keeps its election until it is free, so that growing again cannot give it a second owner.
        while (elections.size() > getShardCount() && elections.getLast().isFree()) {
            handoffs.clearPhase(assignment.shards.removeLast());
            removeLastElection();
        }
        table.observer.onSetChanged(this);
    }

    @Override
    public void drop() {
        List.copyOf(workers.getWorkers()).forEach(workers::removeWorker);
        assignment.shards.forEach(handoffs::clearPhase);
        assignment.close();
        cancelRetentionTimer();
        super.drop();
        table.observer.onSetDropped(this);
    }

    @Override
    public ShardSetInfo toInfo(long revision) {
        return ShardSetReports.createInfo(this, revision);
    }

    @Override
    public ShardSetSummary toSummary() {
        return ShardSetReports.createSummary(this);
    }

    @Override
    public Supplier<ShardSetState> captureState() {
        ByteString managedState = ShardSetCodec.encodeState(this).toByteString();
        Supplier<ShardSetState.Builder> capturedElections = captureElections();
        return () -> capturedElections.get().setManaged(managedState).build();
    }

    @Override
    public void restoreState(ShardSetState state, SessionTable sessions) throws IOException {
        ShardSetCodec.restoreState(this, state, sessions);
    }
}
