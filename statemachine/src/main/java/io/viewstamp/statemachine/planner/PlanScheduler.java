package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.ShardLoadReport;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.format.ShardPlan;
import io.viewstamp.statemachine.format.ShardSetPlan;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTimers;
import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.ShardRequestValidator;
import io.viewstamp.statemachine.shards.ShardSet;
import io.viewstamp.statemachine.shards.ShardSetObserver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the planners of a namespace for one period as primary, and appends their decisions. It plans at the end of the
 * event loop iteration in which a set has changed, without waiting for earlier decisions. Its entries are not charged to
 * the write windows, so they never wait behind the writes of clients.
 */
public final class PlanScheduler implements ShardSetObserver {
    /** The limit on decisions that are logged and not applied, so that no commit occupies an event loop for long. */
    static final int MAX_PENDING_DECISIONS = 4096;

    static final int MAX_DECISIONS_PER_ENTRY = 1024;

    private static final int MAX_READ_SHARDS_PER_STEP = 512;

    /** A new primary runs the planner before it is compiled, when a step takes many times as long. */
    static final long MAX_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Ends a round on a coarse or simulated clock too. */
    private static final int MAX_STEPS_PER_ROUND = 16;

    /** Enough to fill {@link #MAX_PENDING_DECISIONS} between two long entries. */
    private static final int MAX_POSTPONED_ROUNDS = MAX_PENDING_DECISIONS / MAX_DECISIONS_PER_ENTRY;

    /** An overload can last for ever, so a pause of moves ends after this time. */
    static final long MAX_PAUSE_MILLIS = 60_000;

    private static final long MIN_MILLIS_BETWEEN_PAUSES = 1000;

    private static final long MIN_LATE_RENEWAL_DELAY_MILLIS = 500;

    /** A backlog postpones expiry for up to 10 s after its last evidence, but moves only for this long. */
    static final long PAUSE_MILLIS_PER_LATE_RENEWAL = 1000;

    /** A planned entry, with the planner of each of its sets. */
    private record PendingPlan(ShardPlan plan, List<SetPlanner> planners, int decisionCount) {}

    private final ServiceContext context;
    private final NamespaceState state;
    private final LogWriter log;
    private final SessionTimers sessionTimers;
    private final UnservedTimeWriter timeWriter;
    private final NamespaceLoads loads = new NamespaceLoads();
    private final Map<ManagedShardSet, SetFollower> followers = new HashMap<>();

    /** The sets with changes that their planner has not seen. */
    private final SequencedSet<SetFollower> changedSets = new LinkedHashSet<>();

    private final SequencedSet<SetFollower> dueSets = new LinkedHashSet<>();

    /** The sets whose planner waits for a time. */
    private final SequencedSet<SetFollower> waitingSets = new LinkedHashSet<>();

    private final Set<SetFollower> setsAwaitingRenewals = new HashSet<>();
    private final ArrayDeque<PendingPlan> loggedPlans = new ArrayDeque<>();

    /** The counters of the sets that were dropped, so that the totals never decrease. */
    private final ShardStatistics.Builder droppedStatistics = ShardStatistics.newBuilder();

    /** The plan that a full log has rejected. No other is made until it is logged. */
    private @Nullable PendingPlan rejectedPlan;

    private long pauseStartMillis = SetPlanner.NEVER;
    private long pauseEndMillis = Long.MIN_VALUE;
    private int pendingDecisionCount;
    private boolean isStarted;
    private boolean isRoundScheduled;
    private boolean isStopped;

    /** A round has met an unfinished entry. Consecutive long entries leave no tick or iteration end between them. */
    private boolean isRoundPostponed;

    /** A shard that has changed since the last scheduled round has no owner. */
    private boolean hasFreeShard;

    public PlanScheduler(ServiceContext context, NamespaceState state, LogWriter log, SessionTimers sessionTimers) {
        this.context = context;
        this.state = state;
        this.log = log;
        this.timeWriter = new UnservedTimeWriter(log);
        this.sessionTimers = sessionTimers;
    }

    @Override
    public void onSetChanged(ManagedShardSet shardSet) {
        markChanged(shardSet);
    }

    @Override
    public void onWorkerChanged(ManagedShardSet shardSet, long workerId) {
        markChanged(shardSet).changedWorkerIds.add(workerId);
    }

    @Override
    public void onShardChanged(ManagedShardSet shardSet, int index) {
        markChanged(shardSet).changedIndexes.set(index);
        hasFreeShard |= shardSet.elections.get(index).leader == null;
    }

    @Override
    public void onOwnerExpired(ManagedShardSet shardSet, int index, Session session) {
        // A session that ends before its deadline has a proof of exit, which follows the exit at once.
        long silenceMillis = sessionTimers.getRemainingMillis(session) > 0 ? 0 : session.ttlMillis;
        markChanged(shardSet).unservedTimes.markUnserved(index, getNowMillis() - silenceMillis);
    }

    @Override
    public void onSetDropped(ManagedShardSet shardSet) {
        SetFollower follower = followers.remove(shardSet);
        if (follower != null) {
            follower.planner.close();
            follower.addStatistics(droppedStatistics, getNowMillis());
            droppedStatistics.clearLoadRatio().clearOversizedShardCount().clearMaxUnservedMillis();
            timeWriter.removeSet(follower);
            changedSets.remove(follower);
            dueSets.remove(follower);
            waitingSets.remove(follower);
            setsAwaitingRenewals.remove(follower);
        }
    }

    private SetFollower markChanged(ManagedShardSet shardSet) {
        SetFollower follower = followers.computeIfAbsent(shardSet, _ -> new SetFollower(shardSet, loads, timeWriter));
        changedSets.add(follower);
        return follower;
    }

    /** Call this after the last step of each entry that can change a shard set. */
    public void onApplied(LogEntry entry) {
        if (entry.hasShardPlan()) {
            PendingPlan applied = loggedPlans.remove();
            pendingDecisionCount -= applied.decisionCount();
            for (int position = 0; position < applied.planners().size(); position++) {
                applied.plan()
                        .getShardSets(position)
                        .getDecisionsList()
                        .forEach(applied.planners().get(position)::onApplied);
            }
        }
        startIfEnabled();
        for (int count = 0;
                isRoundPostponed && count < MAX_POSTPONED_ROUNDS && (hasWork() || rejectedPlan != null);
                count++) {
            runRound();
        }
        isRoundPostponed = false;
        if (hasWork() && !isRoundScheduled) {
            isRoundScheduled = true;
            context.runAtIterationEnd(this::runRoundOrDefer);
        }
    }

    /** Passes a renewal and its loads to the planners. The next tick plans with them. */
    public void onRenewed(RenewSessionsRequest request) {
        if (Integer.toUnsignedLong(request.getDelayMillis()) >= MIN_LATE_RENEWAL_DELAY_MILLIS) {
            pauseEndMillis = getNowMillis() + PAUSE_MILLIS_PER_LATE_RENEWAL;
        }
        passRenewals(request.getSessionsList());
        if (request.getShardLoadsCount() > 0 && ShardRequestValidator.findLoadError(request) == null) {
            request.getShardLoadsList().forEach(this::passLoads);
        }
    }

    private void passLoads(ShardLoadReport report) {
        Session session = state.sessions.findSession(report.getSessionId(), 0);
        SetFollower follower = session == null
                ? null
                : findFollower(state.shardSets.getShardSets(session).get(report.getShardSet()));
        if (session != null && follower != null) {
            boolean hadLoads = follower.planner.loads.hasLoads();
            follower.passLoads(session, report, getNowMillis());
            if (follower.planner.loads.hasLoads() != hadLoads) {
                dueSets.add(follower);
            }
        }
    }

    private @Nullable SetFollower findFollower(@Nullable ShardSet shardSet) {
        return shardSet instanceof ManagedShardSet managedSet ? followers.get(managedSet) : null;
    }

    /** Returns the totals of all sets. */
    public ShardStatistics computeStatistics() {
        ShardStatistics.Builder statistics = droppedStatistics.clone();
        followers.values().forEach(follower -> follower.addStatistics(statistics, getNowMillis()));
        return statistics.build();
    }

    /** Returns {@code info}, the description of {@code shardSet}, with what only this primary knows. */
    public ShardSetInfo addStatistics(ShardSet shardSet, ShardSetInfo info) {
        SetFollower follower = findFollower(shardSet);
        if (follower == null) {
            return info;
        }
        ShardSetInfo.Builder extended = info.toBuilder();
        follower.addStatistics(extended.getStatisticsBuilder(), getNowMillis());
        follower.planner.loads.addLoads(extended);
        follower.unservedTimes.addTimes(extended, getNowMillis());
        return extended.build();
    }

    private void passRenewals(List<SessionRef> references) {
        if (setsAwaitingRenewals.isEmpty()) {
            return;
        }
        for (SessionRef reference : references) {
            Session session = state.sessions.findSession(reference);
            if (session == null) {
                continue;
            }
            for (ShardSet shardSet : state.shardSets.getShardSets(session).values()) {
                SetFollower follower = findFollower(shardSet);
                if (follower != null && follower.planner.recordRenewal(session.id)) {
                    dueSets.add(follower);
                }
            }
        }
    }

    public void tick() {
        startIfEnabled();
        long nowMillis = getNowMillis();
        for (SetFollower follower : waitingSets) {
            if (follower.planner.getNextPlanMillis() <= nowMillis) {
                dueSets.add(follower);
            }
        }
        if (!isRoundScheduled) {
            runRound();
        }
        if (state.hasFeatureLevel(FeatureLevel.UNSERVED_TIMES)) {
            timeWriter.writeIfDue(nowMillis);
        }
    }

    public long getTickDelayMillis() {
        if (!isStarted || hasWork() || rejectedPlan != null) {
            return 0;
        }
        long nowMillis = getNowMillis();
        long nextMillis =
                state.hasFeatureLevel(FeatureLevel.UNSERVED_TIMES) ? timeWriter.getNextWriteMillis() : SetPlanner.NEVER;
        for (SetFollower follower : waitingSets) {
            nextMillis = Math.min(nextMillis, follower.planner.getNextPlanMillis());
        }
        return nextMillis == SetPlanner.NEVER ? Long.MAX_VALUE : Math.max(nextMillis, nowMillis) - nowMillis;
    }

    public void stop() {
        isStopped = true;
        state.shardSets.setObserver(ShardSetObserver.NONE);
    }

    private void startIfEnabled() {
        if (!isStarted && state.hasFeatureLevel(FeatureLevel.SHARD_DECISIONS) && !state.isSuspended()) {
            isStarted = true;
            timeWriter.startClock(state.shardSets.timers.clock.getMillis(context.getNanoTime()), getNowMillis());
            state.shardSets.setObserver(this);
            for (ManagedShardSet shardSet : state.shardSets.getManagedSets()) {
                markChanged(shardSet).restoreSet(getNowMillis());
            }
        }
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(context.getNanoTime());
    }

    private boolean hasWork() {
        return (!changedSets.isEmpty() || !dueSets.isEmpty())
                && pendingDecisionCount < MAX_PENDING_DECISIONS
                && rejectedPlan == null;
    }

    /** The output of an iteration leaves after this call, so a round that frees no shard would only delay its grants. */
    private void runRoundOrDefer() {
        if (hasFreeShard) {
            runScheduledRound();
        } else {
            context.runInNextIteration(this::runScheduledRound);
        }
    }

    private void runScheduledRound() {
        isRoundScheduled = false;
        hasFreeShard = false;
        runRound();
    }

    private void runRound() {
        if (isStopped || !state.isActive() || state.isSuspended()) {
            isRoundPostponed = true;
            return;
        }
        if (rejectedPlan != null) {
            submitPlan(rejectedPlan);
        }
        long startNanos = context.getNanoTime();
        int initialCount = pendingDecisionCount;
        for (int stepCount = 0; stepCount < MAX_STEPS_PER_ROUND && hasWork(); stepCount++) {
            if (tryPassChanges(getNowMillis())) {
                planDueSets(getNowMillis());
            }
            if (pendingDecisionCount != initialCount || context.getNanoTime() - startNanos >= MAX_ROUND_NANOS) {
                break;
            }
        }
        if (hasWork() && !isRoundScheduled) {
            isRoundScheduled = true;
            context.runInNextIteration(this::runScheduledRound);
        }
    }

    /** Returns true if every planner has seen all changes. No set is planned before, because each depends on the others. */
    private boolean tryPassChanges(long nowMillis) {
        int remainingCount = MAX_READ_SHARDS_PER_STEP;
        while (!changedSets.isEmpty() && remainingCount > 0) {
            SetFollower follower = changedSets.getFirst();
            remainingCount -= follower.passChanges(nowMillis, remainingCount);
            if (!follower.hasChanges()) {
                dueSets.add(changedSets.removeFirst());
            }
        }
        return changedSets.isEmpty();
    }

    private void planDueSets(long nowMillis) {
        ShardPlan.Builder plan = ShardPlan.newBuilder();
        List<SetPlanner> planners = new ArrayList<>();
        int initialCount = pendingDecisionCount;
        int maxPendingCount = Math.min(MAX_PENDING_DECISIONS, initialCount + MAX_DECISIONS_PER_ENTRY);
        boolean pausesMoves = updatePause(nowMillis);
        for (int setCount = dueSets.size(); setCount > 0 && pendingDecisionCount < maxPendingCount; setCount--) {
            SetFollower follower = dueSets.removeFirst();
            List<ShardDecision> decisions =
                    follower.planner.plan(nowMillis, maxPendingCount - pendingDecisionCount, pausesMoves);
            if (!decisions.isEmpty() || follower.planner.loads.hasReviewedLoads() != follower.hasLoggedLoads) {
                follower.hasLoggedLoads = follower.planner.loads.hasReviewedLoads();
                plan.addShardSets(ShardSetPlan.newBuilder()
                        .setHasLoads(follower.hasLoggedLoads)
                        .setShardSet(follower.shardSet.name)
                        .addAllDecisions(decisions));
                planners.add(follower.planner);
                pendingDecisionCount += decisions.size();
            }
            if (follower.planner.awaitsRenewals()) {
                setsAwaitingRenewals.add(follower);
            } else {
                setsAwaitingRenewals.remove(follower);
            }
            long nextPlanMillis = follower.planner.getNextPlanMillis();
            waitingSets.remove(follower);
            if (nextPlanMillis != SetPlanner.NEVER) {
                (nextPlanMillis <= nowMillis ? dueSets : waitingSets).add(follower);
            }
        }
        if (!planners.isEmpty()) {
            submitPlan(new PendingPlan(plan.build(), planners, pendingDecisionCount - initialCount));
        }
    }

    /** Returns true while moves would add to a backlog in which renewals wait. Those on slow links are late without one. */
    private boolean updatePause(long nowMillis) {
        if (nowMillis >= pauseEndMillis
                || !context.mayRenewalsBeWaiting()
                || !(context.hasRecentLoopDelay() || context.isLoopSaturated())) {
            pauseStartMillis = SetPlanner.NEVER;
            return false;
        }
        if (pauseStartMillis == SetPlanner.NEVER
                || nowMillis - pauseStartMillis >= MAX_PAUSE_MILLIS + MIN_MILLIS_BETWEEN_PAUSES) {
            pauseStartMillis = nowMillis;
        }
        return nowMillis - pauseStartMillis < MAX_PAUSE_MILLIS;
    }

    private void submitPlan(PendingPlan pending) {
        boolean isLogged = log.submit(LogEntry.newBuilder().setShardPlan(pending.plan()));
        rejectedPlan = isLogged ? null : pending;
        if (isLogged) {
            loggedPlans.add(pending);
        }
    }
}
