package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.elections.Elections;
import io.viewstamp.statemachine.elections.GrantChanges;
import io.viewstamp.statemachine.format.ShardPlan;
import io.viewstamp.statemachine.format.ShardSetPlan;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.ShardSettingsState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.format.UnservedShards;
import io.viewstamp.statemachine.format.UnservedTimeUpdate;
import io.viewstamp.statemachine.log.LoggedTimers;
import io.viewstamp.statemachine.sessions.Incarnations;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionIndex;
import io.viewstamp.statemachine.sessions.SessionTable;
import io.viewstamp.statemachine.work.ReplayCost;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The shard sets of a namespace: their creation and removal, and what they have in common. */
public final class ShardSets {
    private final FeatureLevelSource features;
    final GrantChanges changes;
    public final Elections elections;
    final ElectionBudget budget;
    final ReplayCost replayCost;
    public final LoggedTimers timers = new LoggedTimers(this::needsTimerProgress);
    public final Incarnations incarnations;
    public final SettingsTable settings;
    public final UnnumberedProcesses unnumberedProcesses = new UnnumberedProcesses(this);

    private final TreeMap<String, ShardSet> shardSets = new TreeMap<>();

    /** By name, because the assignment of one set depends on those of the others. */
    private final TreeMap<String, ShardSet> dirtyShardSets = new TreeMap<>();

    final SessionIndex<ShardSet> shardSetsBySession = new SessionIndex<>();
    private final UnmanagedShardSet.Factory unmanagedSetFactory;
    private final ShardAssignment.Factory computedAssignmentFactory;
    private boolean isManaged;

    /** Not replicated, and without influence on the state. */
    ShardSetObserver observer = ShardSetObserver.NONE;

    public ShardSets(
            FeatureLevelSource features,
            GrantChanges changes,
            Elections elections,
            UnmanagedShardSet.Factory unmanagedSetFactory,
            ShardAssignment.Factory computedAssignmentFactory) {
        this.computedAssignmentFactory = computedAssignmentFactory;
        this.unmanagedSetFactory = unmanagedSetFactory;
        this.features = features;
        this.incarnations = new Incarnations(features);
        this.changes = changes;
        this.elections = elections;
        this.budget = elections.budget;
        this.replayCost = elections.replayCost;
        this.settings = new SettingsTable(budget);
    }

    boolean hasFeatureLevel(int level) {
        return features.hasFeatureLevel(level);
    }

    /** Returns, by name, the sets of which {@code session} is a member. */
    public NavigableMap<String, ShardSet> getShardSets(Session session) {
        return shardSetsBySession.getValues(session);
    }

    /** Returns the number of sets, including those that are not visible. */
    public int getShardSetCount() {
        return shardSets.size();
    }

    /** Returns the highest {@code property} of the workers with the instance id of {@code request} in all sets, or 0. */
    long findHighestValue(JoinShardSetRequest request, ToLongFunction<Worker> property) {
        replayCost.chargeScan(shardSets.size());
        long highestValue = 0;
        for (ShardSet shardSet : shardSets.values()) {
            Worker worker = shardSet instanceof ManagedShardSet managedSet
                    ? managedSet.workers.findWorker(request.getInstanceId(), request.getValue())
                    : null;
            if (worker != null) {
                highestValue = Math.max(highestValue, property.applyAsLong(worker));
            }
        }
        return highestValue;
    }

    List<ShardSet> getVisibleShardSets() {
        return shardSets.values().stream().filter(ShardSet::isVisible).toList();
    }

    public @Nullable ShardSet findShardSet(String name) {
        ShardSet shardSet = shardSets.get(name);
        return shardSet != null && shardSet.isVisible() ? shardSet : null;
    }

    /** As {@link #findShardSet}, but includes an unlisted set that {@link #manage} accepts. */
    public @Nullable ShardSet findManageableSet(String name) {
        ShardSet shardSet = shardSets.get(name);
        return shardSet != null && !shardSet.isReplaceable() ? shardSet : findShardSet(name);
    }

    /** As {@link #findShardSet}, but includes an unlisted set that {@link #join} reuses for {@code request}. */
    public @Nullable ShardSet findJoinTarget(JoinShardSetRequest request) {
        ShardSet shardSet = shardSets.get(request.getShardSet());
        return shardSet != null && shardSet.acceptsShardCount(request) ? shardSet : findShardSet(request.getShardSet());
    }

    public ShardSet getShardSet(String name) {
        ShardSet shardSet = findShardSet(name);
        if (shardSet == null) {
            throw new RequestException(FailureCode.NOT_FOUND, "shard_set=" + name + " has no members");
        }
        return shardSet;
    }

    public List<String> getNames() {
        return getVisibleShardSets().stream().map(shardSet -> shardSet.name).toList();
    }

    public List<ShardSetSummary> getSummaries() {
        return getVisibleShardSets().stream().map(ShardSet::getSummary).toList();
    }

    public ShardSetSummary computeTotals(Function<ShardSet, ShardSetSummary> summarizer) {
        ShardSetSummary.Builder totals = ShardSetSummary.newBuilder();
        for (ShardSet shardSet : getVisibleShardSets()) {
            ShardSetSummary summary = summarizer.apply(shardSet);
            totals.setShardCount(totals.getShardCount() + summary.getShardCount())
                    .setMemberCount(totals.getMemberCount() + summary.getMemberCount())
                    .setUnownedShardCount(totals.getUnownedShardCount() + summary.getUnownedShardCount())
                    .setReservedShardCount(totals.getReservedShardCount() + summary.getReservedShardCount())
                    .setReleasingShardCount(totals.getReleasingShardCount() + summary.getReleasingShardCount())
                    .setStuckShardCount(totals.getStuckShardCount() + summary.getStuckShardCount())
                    .setPreparingShardCount(totals.getPreparingShardCount() + summary.getPreparingShardCount())
                    .setMissingStandbyShardCount(
                            totals.getMissingStandbyShardCount() + summary.getMissingStandbyShardCount())
                    .setStuckMemberCount(totals.getStuckMemberCount() + summary.getStuckMemberCount());
        }
        return totals.build();
    }

    /** Switches to the behaviour of feature level 2. Every grant and release request stays as it is. */
    public void enableManagedSets() {
        isManaged = true;
        for (ShardSet shardSet : List.copyOf(shardSets.values())) {
            if (shardSet instanceof UnmanagedShardSet unmanagedSet) {
                ManagedShardSet converted = ManagedShardSet.convert(unmanagedSet);
                shardSets.put(converted.name, converted);
                markDirty(converted);
            }
        }
    }

    /** Switches to the behaviour of {@link FeatureLevel#SHARD_DECISIONS}, after {@link #enableManagedSets}. */
    public void enableDecisions() {
        getManagedSets().forEach(ManagedShardSet::enableDecisions);
    }

    ShardAssignment createAssignment(ManagedShardSet shardSet) {
        return hasFeatureLevel(FeatureLevel.SHARD_DECISIONS)
                ? new DecidedAssignment(shardSet)
                : computedAssignmentFactory.createAssignment(shardSet);
    }

    /** Returns all sets by name, including those that are not visible. Requires feature level 2. */
    public List<ManagedShardSet> getManagedSets() {
        return shardSets.values().stream().map(ManagedShardSet.class::cast).toList();
    }

    public void setObserver(ShardSetObserver observer) {
        this.observer = observer;
    }

    /** Executes the decisions whose conditions still hold, and ignores the others. */
    public void applyPlan(ShardPlan plan, long opNumber) {
        for (ShardSetPlan setPlan : plan.getShardSetsList()) {
            if (shardSets.get(setPlan.getShardSet()) instanceof ManagedShardSet shardSet) {
                shardSet.applyPlan(setPlan, opNumber);
            }
        }
    }

    public void applyUnservedTimes(UnservedTimeUpdate update) {
        timers.clock.setLoggedMillis(update.getClockMillis());
        for (UnservedShards unserved : update.getShardSetsList()) {
            replayCost.chargeScan(unserved.getShardsCount());
            if (shardSets.get(unserved.getShardSet()) instanceof ManagedShardSet shardSet) {
                for (int position = 0; position < unserved.getShardsCount(); position++) {
                    shardSet.recordUnservedSince(
                            unserved.getShards(position),
                            update.getClockMillis() - unserved.getDurationsMillis(position));
                }
            }
        }
    }

    /**
     * Returns the membership, or null below feature level 2.
     *
     * @param maxIncarnation the join's number among the {@link Incarnations}
     * @param seed differs between namespaces, so that their sets prefer different workers
     */
    public @Nullable ShardMembershipInfo join(
            JoinShardSetRequest request, Session session, long opNumber, long maxIncarnation, long seed) {
        Elections.checkCandidateTtl(session);
        ShardSet shardSet = shardSets.get(request.getShardSet());
        if (shardSet == null || !shardSet.acceptsShardCount(request)) {
            shardSet = replaceShardSet(shardSet, request);
        }
        if (!getShardSets(session).containsKey(shardSet.name)) {
            budget.checkCapacity(getMemberBytes(request)
                    + shardSet.computeAddedBytes(
                            shardSet.elections.size(), request.getValue().size()));
            switch (shardSet) {
                case UnmanagedShardSet unmanagedSet -> unmanagedSet.addMember(session, request.getValue());
                case ManagedShardSet managedSet -> managedSet.join(request, session, opNumber, maxIncarnation, seed);
            }
            markDirty(shardSet);
        }
        return shardSet instanceof ManagedShardSet managedSet
                ? managedSet.getMember(session).toMembershipInfo()
                : null;
    }

    private long getMemberBytes(JoinShardSetRequest request) {
        return ElectionBudget.getEntryBytes(request.getShardSet(), request.getValue())
                + (hasFeatureLevel(FeatureLevel.SHARD_PREPARATIONS)
                        ? request.getZone().length() + request.getVersion().length()
                        : 0)
                + (isManaged ? ElectionBudget.getEntryBytes(request.getInstanceId(), request.getValue()) : 0);
    }

    /** Creates the set for a join that is then certain to succeed. */
    private ShardSet replaceShardSet(@Nullable ShardSet former, JoinShardSetRequest request) {
        String name = request.getShardSet();
        if (former != null && !former.isReplaceable()) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "shard_count=" + request.getShardCount() + " differs from the " + former.getShardCount()
                            + " shards of shard_set=" + name);
        }
        budget.checkCapacity(getMemberBytes(request)
                + request.getShardCount() * ElectionBudget.getEntryBytes(name, request.getValue())
                + (former == null ? 0 : former.computeAddedBytes(0, 0)));
        elections.checkShardNames(name, 0, request.getShardCount());
        if (former != null) {
            former.drop();
        }
        return addShardSet(name, request.getShardCount());
    }

    ShardSet addShardSet(String name, int shardCount) {
        ShardSet shardSet = isManaged
                ? new ManagedShardSet(name, shardCount, this)
                : unmanagedSetFactory.createShardSet(name, shardCount, this);
        shardSets.put(name, shardSet);
        return shardSet;
    }

    void removeShardSet(ShardSet shardSet) {
        shardSets.remove(shardSet.name);
        dirtyShardSets.remove(shardSet.name);
        if (shardSets.isEmpty()) {
            timers.clock.setLoggedMillis(0);
        }
        changes.changedShardSets.add(shardSet.name);
    }

    /** Records that the member of {@code session} is about to leave because its application has failed. */
    public void markFailed(String name, Session session) {
        if (hasFeatureLevel(FeatureLevel.FAILED_LEAVES)
                && getShardSets(session).get(name) instanceof ManagedShardSet shardSet) {
            shardSet.getMember(session).hasFailed = true;
        }
    }

    /** Records that {@code session} is about to expire because an agent has reported the exit of its process. */
    public void markExited(Session session) {
        for (ShardSet shardSet : getShardSets(session).values()) {
            if (shardSet instanceof ManagedShardSet managedSet) {
                managedSet.getMember(session).hasExited = true;
            }
        }
    }

    public void startLeaving(String name, Session session) {
        if (getShardSets(session).get(name) instanceof ManagedShardSet shardSet) {
            shardSet.startLeaving(shardSet.getMember(session));
            markDirty(shardSet);
        }
    }

    /** Ends the listed grants that {@code session} still has, and ignores the others. */
    public void resignShards(ResignShardsRequest request, Session session) {
        ShardSet shardSet = getShardSets(session).get(request.getShardSet());
        if (shardSet == null) {
            return;
        }
        for (int position = 0; position < request.getShardsCount(); position++) {
            int index = request.getShards(position);
            Election election = index >= 0 && index < shardSet.elections.size() ? shardSet.elections.get(index) : null;
            if (election != null && election.isLedBy(session) && election.token == request.getTokens(position)) {
                shardSet.endGrant(election, request.getReasons(position));
                markDirty(shardSet);
            }
        }
    }

    public void clearStuckMember(String name, Session session) {
        if (getShardSets(session).get(name) instanceof ManagedShardSet shardSet) {
            shardSet.handoffs.clearTimedOutRelease(shardSet.getMember(session));
            markDirty(shardSet);
        }
    }

    public void reportPreparations(ReportPreparationsRequest request, Session session, long opNumber) {
        if (getShardSets(session).get(request.getShardSet()) instanceof ManagedShardSet shardSet) {
            shardSet.preparations.applyReport(shardSet.getMember(session), request.getResultsList(), opNumber);
            markDirty(shardSet);
        }
    }

    public void leave(String name, Session session) {
        ShardSet shardSet = getShardSets(session).get(name);
        if (shardSet != null) {
            removeMember(shardSet, session, false);
        }
    }

    /** Ends the memberships of a session, with their grants. */
    public void removeSession(Session session, boolean isExpired) {
        List.copyOf(getShardSets(session).values()).forEach(shardSet -> removeMember(shardSet, session, isExpired));
    }

    private void removeMember(ShardSet shardSet, Session session, boolean isExpired) {
        for (Election election : shardSet.getOwnedShards(session)) {
            shardSet.endGrant(election, null);
            if (isExpired && shardSet instanceof ManagedShardSet managedSet) {
                observer.onOwnerExpired(managedSet, election.shardIndex, session);
            }
        }
        shardSet.removeMember(session, isExpired);
        markDirty(shardSet);
    }

    /** Executes an operator's command, and returns the sessions that the caller must revoke. */
    public List<Session> manage(ManageShardSetRequest request) {
        if (request.hasConfigure()) {
            configureSet(request.getShardSet(), request.getConfigure());
            return List.of();
        }
        // An unlisted set that refuses other counts must still accept a resize.
        ManagedShardSet shardSet =
                shardSets.get(request.getShardSet()) instanceof ManagedShardSet kept && !kept.isReplaceable()
                        ? kept
                        : (ManagedShardSet) getShardSet(request.getShardSet());
        List<Session> evictedSessions = new ShardSetOperations(shardSet).execute(request);
        markDirty(shardSet);
        return evictedSessions;
    }

    private void configureSet(String name, ShardSetSettings change) {
        ShardSet shardSet = shardSets.get(name);
        settings.changeSettings(name, change, shardSet == null ? 0 : shardSet.getShardCount());
        if (shardSet != null) {
            markDirty(shardSet);
        }
    }

    /** Returns true if a set has a reservation, the only timer whose restart would leave shards unowned for longer. */
    private boolean needsTimerProgress() {
        return hasFeatureLevel(FeatureLevel.TIMER_PROGRESS)
                && shardSets.values().stream()
                        .anyMatch(shardSet -> ((ManagedShardSet) shardSet).workers.hasReservations());
    }

    public void onGrantsResumed() {
        shardSets.values().forEach(ShardSet::onGrantsResumed);
        dirtyShardSets.putAll(shardSets);
    }

    void markDirty(ShardSet shardSet) {
        dirtyShardSets.put(shardSet.name, shardSet);
    }

    /** Makes every grant and release request that the preceding changes allow, and drops unused sets. */
    public void updateGrants(long token) {
        if (!dirtyShardSets.isEmpty() && isManaged && budget.isHalfUsed()) {
            // The memory of former workers only saves moves, so it must not keep others from joining.
            shardSets.values().forEach(shardSet -> ((ManagedShardSet) shardSet).workers.freeBudget());
            replayCost.chargeScan(shardSets.size());
        }
        while (!dirtyShardSets.isEmpty()) {
            ShardSet shardSet = dirtyShardSets.pollFirstEntry().getValue();
            if (shardSet.isUnused()) {
                shardSet.drop();
            } else {
                shardSet.updateGrants(token);
                shardSet.cachedSummary = null;
                changes.changedShardSets.add(shardSet.name);
            }
        }
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    public Consumer<SnapshotHeader.Builder> captureState() {
        long lastTimerId = timers.lastId;
        long lastJoinId = unnumberedProcesses.lastJoinId;
        long lastBoundedJoinId = unnumberedProcesses.lastBoundedJoinId;
        long clockMillis = timers.clock.getLoggedMillis();
        long lastIncarnation = incarnations.lastNumber;
        List<Supplier<ShardSetState>> captured =
                shardSets.values().stream().map(ShardSet::captureState).toList();
        List<ShardSettingsState> capturedSettings = settings.encodeState();
        return header -> {
            header.addAllShardSettings(capturedSettings);
            header.setLastUnnumberedJoinId(lastJoinId).setLastBoundedJoinId(lastBoundedJoinId);
            header.setLastTimerId(lastTimerId)
                    .setLastIncarnation(lastIncarnation)
                    .setLoggedClockMillis(clockMillis);
            captured.forEach(shardSet -> header.addShardSets(shardSet.get().toByteString()));
        };
    }

    /** Restores the sets. The holds must be restored, and the feature level raised, before this call. */
    public void restoreState(SnapshotHeader header, SessionTable sessions) throws IOException {
        unnumberedProcesses.lastJoinId = header.getLastUnnumberedJoinId();
        unnumberedProcesses.lastBoundedJoinId = header.getLastBoundedJoinId();
        timers.lastId = header.getLastTimerId();
        timers.clock.setLoggedMillis(header.getLoggedClockMillis());
        incarnations.lastNumber = header.getLastIncarnation();
        settings.restoreState(header.getShardSettingsList());
        for (ByteString encoded : header.getShardSetsList()) {
            ShardSetState state = ShardSetState.parseFrom(encoded);
            addShardSet(state.getName(), state.getShardsCount()).restoreState(state, sessions);
            changes.clear();
        }
    }
}
