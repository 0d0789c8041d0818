package io.viewstamp.client.internal.worker;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.client.internal.worker.ShardResignations.Resignation;
import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.ShardResignReason;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One membership in a shard set, from the join to the acknowledged leave. Each token is acted on at most once, so a
 * repeated or delayed grant cannot revive a shard that was released.
 */
final class DefaultShardMembership implements ShardMembership {
    private static final long JOIN_RETRY_DELAY_NANOS = 250 * Durations.MILLISECOND_NANOS;

    private final DefaultSession session;
    private final ShardRegistry registry;
    private final JoinShardSetRequest join;
    private final String shardSet;
    private final ShardListener listener;
    private final ShardRegistry.SetId setId;
    private final ShardOptions options;
    private final Signal joined = new Signal();
    private final Signal left = new Signal();

    /** The grants that have been handed to the application and not yet released. */
    private final Set<ShardHolder> runningHolders = new LinkedHashSet<>();

    /** The latest of those for each shard. Read by any thread. */
    private final NavigableMap<Integer, ShardHolder> holders = new ConcurrentSkipListMap<>();

    /** Tokens that arrived while the session was late, by shard. */
    private final NavigableMap<Integer, Long> undeliveredTokens = new TreeMap<>();

    private final Map<Integer, Long> highestTokens = new HashMap<>();

    /** By index, the revision at which the session resigned from the plain election with that shard's name. */
    private final Map<Integer, Long> resignedRevisions = new HashMap<>(0);

    private final ShardResignations resignations;

    /** Grants up to this revision belong to an earlier membership or candidacy of the session. */
    private long tokenFloor;

    /** Fires when the shards of the session's earlier memberships in this set have stopped. */
    private Signal previousStopped = Signal.allOf(List.of());

    /** Reports of replaced members may precede the join's result, and may concern an earlier membership. */
    private final Set<Long> replacedMemberIds = new HashSet<>(0);

    /** Null until the join's result arrives, and for a namespace at feature level 1. */
    private @Nullable ShardMembershipInfo info;

    /** Null until the set is told to grant this member nothing more; fires when it has confirmed that. */
    private @Nullable Signal grantsStopped;

    /** The causes for which the set has been told to grant this member nothing, and that have not ended. */
    private int stuckCauseCount;

    /** Fires at the next timely renewal. Null unless shards have been given up for lateness. */
    private @Nullable Signal timelyRenewal;

    /** Null without an instance id. */
    private @Nullable ProcessRecord process;

    private final MemberPreparations preparations = new MemberPreparations(this);
    private final Duration leaveTimeout;

    /** Ends the wait for successors. */
    private final DeadlineTimer leaveTimer;

    /** A leave keeps each grant valid until its release is requested. False before the join's result and after the timeout. */
    private volatile boolean awaitsSuccessors;

    private boolean joinSent;
    private boolean isMember;
    private boolean leaving;
    private boolean leaveSent;
    private volatile boolean replaced;
    private volatile boolean hasFailed;
    private volatile boolean hasLoads;

    DefaultShardMembership(
            DefaultSession session,
            ShardRegistry registry,
            JoinShardSetRequest join,
            ShardOptions options,
            ShardListener listener) {
        this.session = session;
        this.registry = registry;
        this.join = join;
        this.shardSet = join.getShardSet();
        this.listener = listener;
        this.setId = new ShardRegistry.SetId(session.getNamespace().getChannel().getName(), shardSet);
        this.options = options;
        this.resignations = new ShardResignations(session, shardSet);
        this.leaveTimeout = options.getLeaveTimeout()
                .orElse(Duration.ofMillis(join.getPrepares() ? Limits.DEFAULT_LEAVE_TIMEOUT_MILLIS : 0));
        this.leaveTimer =
                new DeadlineTimer(session.getContext().getRuntime(), () -> leaveWithReason(LossReason.RESIGNED));
    }

    @Override
    public Optional<Leadership> getOwnership(int shard) {
        return Optional.ofNullable(holders.get(shard))
                .filter(ShardHolder::isOwner)
                .map(ShardHolder::getOwnership);
    }

    @Override
    public List<Integer> getOwnedShards() {
        return holders.keySet().stream().filter(this::isOwner).toList();
    }

    @Override
    public void reportLoad(int shard, double load) {
        if (!Double.isFinite(load) || load < 0) {
            throw new IllegalArgumentException("load=" + load + " of shard=" + shard + " is negative or not finite");
        }
        ShardHolder holder = holders.get(shard);
        if (holder != null) {
            holder.setLoad((float) Math.min(load, Float.MAX_VALUE));
            hasLoads = true;
        }
    }

    boolean hasLoads() {
        return hasLoads;
    }

    Collection<ShardHolder> getHoldersFrom(int firstShard) {
        return holders.tailMap(firstShard, true).values();
    }

    @Override
    public boolean isReplaced() {
        return replaced;
    }

    @Override
    public CompletableFuture<Void> leaveAfterFailureAsync() {
        hasFailed = true;
        awaitsSuccessors = false;
        return leaveAsync();
    }

    @Override
    public CompletableFuture<Void> leaveAsync() {
        // The leave is queued before the losses, so that no resigned shard is granted to this member again.
        CompletableFuture<Void> future = session.getContext()
                .runRelease(
                        "leaving shard set '" + shardSet + "'",
                        session.getNamespace().getTimeoutNanos(),
                        this::startLeave,
                        this::createStoppedSignal,
                        () -> registry.createHangSignal(
                                other -> session.equals(other.session) && setId.equals(other.setId)),
                        ShardCallbackQueue.isCallbackBlocking(this::equals));
        if (!awaitsSuccessors) {
            holders.values().forEach(holder -> holder.getOwnership().requestLoss(LossReason.RESIGNED));
        }
        return future;
    }

    DefaultSession getSession() {
        return session;
    }

    ShardRegistry.SetId getSetId() {
        return setId;
    }

    ShardOptions getOptions() {
        return options;
    }

    MemberPreparations getPreparations() {
        return preparations;
    }

    /** Callable from any thread. */
    boolean awaitsSuccessors() {
        return awaitsSuccessors;
    }

    void updatePreparations(PreparationList list, boolean isComplete) {
        if (joinSent && !leaving && join.getPrepares()) {
            preparations.applyList(list, isComplete);
        }
    }

    ShardListener getListener() {
        return listener;
    }

    /** True if the callbacks of both memberships may act on the same state of the application. */
    @SuppressWarnings("ReferenceEquality") // Two equal listeners can be different workers.
    boolean isSameWorker(DefaultShardMembership other) {
        return listener == other.listener || join.getValue().equals(other.join.getValue());
    }

    /** Returns a signal that fires once every present grant is released by the listener or has timed out. */
    Signal createStoppedSignal() {
        return Signal.allOf(Stream.concat(
                        Stream.of(previousStopped), runningHolders.stream().map(ShardHolder::getStopped))
                .toList());
    }

    /** Gives up a shard on which work cannot start. */
    void declineShard(ShardHolder holder) {
        if (info != null) {
            holder.getOwnership().endLeadership(LossReason.RESIGNED);
            return;
        }
        // At feature level 1 the set has no backoff, and is likely to grant the shard to this worker again.
        session.getContext()
                .getRuntime()
                .getLoop()
                .schedule(() -> holder.getOwnership().endLeadership(LossReason.RESIGNED), Durations.SECOND_NANOS);
    }

    /** Ends a grant whose work has stopped, and fires {@code released} when the cluster has confirmed that. */
    void releaseShard(ShardHolder holder, Signal released) {
        if (!leaving && !session.isOpen()) {
            // Another thread has noticed the close before its task has run.
            startLeave();
        }
        holders.remove(holder.getShard(), holder);
        runningHolders.remove(holder);
        ShardResignReason reason = holder.getResignReason();
        Resignation resignation =
                new Resignation(holder.getShard(), holder.getOwnership().getToken(), reason, released);
        if (leaving && grantsStopped == null) {
            left.addListener(released::fire);
        } else if (reason == ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED
                && !holder.isReleaseRequested()
                && !leaving
                && session.isLate()) {
            resignations.defer(resignation);
        } else {
            resignations.send(resignation);
        }
        if (reason == ShardResignReason.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT) {
            clearStuckMemberAfter(released, holder.getFinished());
        }
        continueLeave();
    }

    @Nullable
    Failure checkNames() {
        Failure failure = Failures.checkName("shardSet", shardSet);
        return failure != null ? failure : Failures.checkName("instanceId", join.getInstanceId());
    }

    boolean hasGrant(int shard) {
        return holders.containsKey(shard)
                || resignations.isDeferred(shard)
                || (!leaving && undeliveredTokens.containsKey(shard));
    }

    void onElectionResigned(int shard, long revision) {
        resignedRevisions.put(shard, revision);
    }

    boolean isLeaving() {
        return leaving;
    }

    boolean hasRunningGrants() {
        return !runningHolders.isEmpty();
    }

    /** Runs {@code onStart} and sends the join once {@code previous} has left. */
    Signal joinAfter(@Nullable DefaultShardMembership previous, Runnable onStart) {
        if (!join.getInstanceId().isEmpty()) {
            process = registry.selectProcessRecord(join.getInstanceId(), setId, session);
        }
        if (previous == null) {
            onStart.run();
            sendJoinWithIdentity();
        } else {
            previousStopped = previous.createStoppedSignal();
            previous.left.addListener(failure -> {
                tokenFloor = previous.tokenFloor;
                onStart.run();
                sendJoinWithIdentity();
            });
        }
        return joined;
    }

    /** Ends a membership that never took effect. */
    Signal reject(Failure failure) {
        leaving = true;
        joined.fire(failure);
        left.fire(null);
        return joined;
    }

    /** Undoes a join whose future has failed, which is not an orderly leave. */
    void abandonJoin() {
        leaveWithReason(LossReason.RESIGNED);
    }

    Signal startLeave() {
        if (process != null && info != null && !leaving && session.findExpiryReason() == null) {
            process.recordOrderlyLeave(setId);
        }
        if (awaitsSuccessors && !runningHolders.isEmpty()) {
            leaveTimer.wakeAt(session.getContext().getNowNanos() + leaveTimeout.toNanos());
            leaving = true;
            continueLeave();
        } else {
            leaveWithReason(LossReason.RESIGNED);
        }
        return left;
    }

    void onReplaced(long memberId) {
        replacedMemberIds.add(memberId);
        leaveIfReplaced();
    }

    void onGrant(int shard, Grant grant) {
        long token = grant.getToken();
        long highestToken = highestTokens.getOrDefault(shard, tokenFloor);
        if (!joinSent
                || leaveSent
                || left.hasFired()
                || token <= tokenFloor
                || token < highestToken
                || token < resignedRevisions.getOrDefault(shard, 0L)
                || (shard >= join.getShardCount() && !join.getAcceptsResize())) {
            return;
        }
        ShardHolder holder = holders.get(shard);
        if (token > highestToken) {
            highestTokens.put(shard, token);
            undeliveredTokens.put(shard, token);
        }
        if (holder != null && holder.getOwnership().getToken() != token) {
            // The earlier grant has ended, so this is no handoff.
            holder.getOwnership().expireGrant(LossReason.DEADLINE_PASSED);
        } else if (holder != null && grant.getReleaseRequested()) {
            holder.requestRelease();
        }
        if (grant.getReleaseRequested()) {
            resignations.sendDeferred(shard);
            if (undeliveredTokens.remove(shard) != null) {
                resignations.send(
                        new Resignation(shard, token, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED, new Signal()));
            }
        }
        deliverGrants();
    }

    void onRenewedAfterDeadline() {
        if (session.exceedsLatenessLimit()) {
            giveUpUnservedShards();
        } else if (!session.isLate()) {
            sendDeferredResignations();
            deliverGrants();
            Signal renewal = timelyRenewal;
            timelyRenewal = null;
            if (renewal != null) {
                renewal.fire(null);
            }
        }
    }

    void onSessionEnded() {
        preparations.endPreparations();
        sendDeferredResignations();
    }

    private void sendDeferredResignations() {
        resignations.sendAllDeferred(ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED);
    }

    private void deliverGrants() {
        // Only the join's result shows whether the node has understood the options.
        boolean isAccepted = isMember || !ShardJoins.hasBindingOptions(join);
        while (isAccepted && !undeliveredTokens.isEmpty() && !leaving && session.isOpen() && !session.isLate()) {
            Map.Entry<Integer, Long> grant = Objects.requireNonNull(undeliveredTokens.pollFirstEntry());
            ShardHolder holder = new ShardHolder(this, grant.getKey(), grant.getValue());
            holders.put(grant.getKey(), holder);
            runningHolders.add(holder);
            holder.startWork();
        }
    }

    /** Renewals that are acknowledged too late to serve with still keep the session, and its grants, alive. */
    private void giveUpUnservedShards() {
        ShardResignReason reason = ShardResignReason.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
        undeliveredTokens.forEach(
                (shard, token) -> resignations.defer(new Resignation(shard, token, reason, new Signal())));
        undeliveredTokens.clear();
        if (resignations.hasDeferred()) {
            timelyRenewal = Objects.requireNonNullElseGet(timelyRenewal, Signal::new);
            clearStuckMemberAfter(resignations.sendAllDeferred(reason), timelyRenewal);
        }
    }

    private void sendJoinWithIdentity() {
        if (process == null) {
            sendJoin();
        } else {
            process.getNumberSettled().addListener(failure -> sendJoin());
        }
    }

    private void sendJoin() {
        if (leaving || !session.isOpen()) {
            reject(session.createEndedFailure());
            return;
        }
        boolean isFirstAttempt = !joinSent;
        joinSent = true;
        tokenFloor = Math.max(tokenFloor, session.getResignedRevision());
        session.openGrantStream();
        JoinShardSetRequest request = process == null ? join : process.addIdentity(join, setId.namespace());
        session.executeUntilResponse(
                Command.newBuilder().setJoinShardSet(request).build(),
                this::onJoinResult,
                failure -> {
                    if (failure.getCode() == FailureCode.INSTANCE_IN_USE) {
                        retryJoin(failure, isFirstAttempt);
                    } else {
                        reportJoinFailure(failure, () -> reject(failure));
                    }
                },
                failure -> {
                    isMember = true;
                    reportJoinFailure(failure, () -> {});
                    leaveWithReason(LossReason.RESIGNED);
                });
    }

    /** The holder may leave, or another set may show that it is this process's predecessor. */
    private void retryJoin(Failure failure, boolean isFirstAttempt) {
        if (isFirstAttempt) {
            LoggerFactory.getLogger(DefaultShardMembership.class).warn("the join waits: {}", failure.getMessage());
        }
        session.getContext().getRuntime().getLoop().schedule(this::sendJoin, JOIN_RETRY_DELAY_NANOS);
    }

    private void reportJoinFailure(Failure failure, Runnable onReported) {
        leaving = true;
        Consumer<Boolean> report = isReplaced -> {
            if (isReplaced) {
                reportReplacement();
            }
            joined.fire(isReplaced ? null : failure);
            onReported.run();
        };
        if (process == null) {
            report.accept(false);
        } else {
            process.checkReplacement(session, setId, failure, report);
        }
    }

    private void onJoinResult(CommandResult result) {
        isMember = true;
        if (result.hasMembership()) {
            info = result.getMembership();
            awaitsSuccessors = !leaving && !hasFailed && !leaveTimeout.isZero();
            if (process != null) {
                process.recordMembership(setId, info);
            }
            leaveIfReplaced();
        } else if (ShardJoins.hasBindingOptions(join)) {
            leaving = true;
            joined.fire(Failures.create(
                    FailureCode.FAILED_PRECONDITION,
                    "an instance id, a weight and a maximum of shards need feature level 2: upgrade all nodes"));
        }
        deliverGrants();
        joined.fire(null);
        continueLeave();
    }

    ShardRegistry getRegistry() {
        return registry;
    }

    private void leaveIfReplaced() {
        if (info != null && replacedMemberIds.contains(info.getMemberId()) && !leaving && session.isOpen()) {
            reportReplacement();
            grantsStopped = Signal.allOf(List.of());
            leaveWithReason(LossReason.RELEASE_REQUESTED);
        }
    }

    private void reportReplacement() {
        replaced = true;
        LoggerFactory.getLogger(DefaultShardMembership.class)
                .info(
                        "a newer process has taken over instance id '{}' in shard set '{}'",
                        join.getInstanceId(),
                        shardSet);
        Signal.allOf(List.of(left, createStoppedSignal())).addListener(failure -> runOnReplaced());
    }

    /** A serial listener must first return from the callbacks of grants that were given up, also in earlier sessions. */
    private void runOnReplaced() {
        Signal idle = options.hasParallelCallbacks() ? Signal.allOf(List.of()) : registry.createFinishedSignal(this);
        idle.addListener(failure -> session.getContext().createSerialExecutor().execute(listener::onReplaced));
    }

    private void clearStuckMemberAfter(Signal resigned, Signal causeEnded) {
        stuckCauseCount++;
        Signal.allOf(List.of(resigned, causeEnded)).addListener(failure -> onStuckCauseEnded());
    }

    private void onStuckCauseEnded() {
        if (--stuckCauseCount == 0 && info != null && !leaving) {
            ClearStuckMemberRequest.Builder request =
                    ClearStuckMemberRequest.newBuilder().setShardSet(shardSet).setSession(session.getReference());
            // A refusal leaves the member without new shards, which is safe and visible in the set's status.
            session.executeUntilResponse(
                    Command.newBuilder().setClearStuckMember(request).build(), result -> {}, failure -> {});
        }
    }

    private void leaveWithReason(LossReason reason) {
        leaving = true;
        awaitsSuccessors = false;
        continueLeave();
        for (ShardHolder holder : holders.values()) {
            if (reason == LossReason.RELEASE_REQUESTED) {
                holder.requestRelease();
            } else {
                holder.getOwnership().endLeadership(reason);
            }
        }
    }

    /** Stops new grants while shards are being released, and leaves afterwards, unless a close will do that. */
    private void continueLeave() {
        if (leaving) {
            preparations.endPreparations();
        }
        if (!leaving || !isMember || leaveSent) {
            return;
        }
        LeaveShardSetRequest.Builder request = LeaveShardSetRequest.newBuilder()
                .setShardSet(shardSet)
                .setSession(session.getReference())
                .setFailed(hasFailed);
        // A close replaces the leave, so a failure is always reported here as well.
        if (grantsStopped == null && info != null && (hasFailed || !runningHolders.isEmpty())) {
            grantsStopped = new Signal();
            session.releaseGrants(
                    Command.newBuilder().setStartLeavingShardSet(request).build(), revision -> {}, grantsStopped);
        }
        sendDeferredResignations();
        if (runningHolders.isEmpty()) {
            leaveSent = true;
            awaitsSuccessors = false;
            leaveTimer.cancel();
            // A repeated start_leaving_shard_set must not follow the leave, where it could end a later membership.
            Signal.allOf(grantsStopped == null ? List.of() : List.of(grantsStopped))
                    .addListener(failure -> session.releaseGrantsUnlessClosing(
                            Command.newBuilder().setLeaveShardSet(request).build(),
                            revision -> tokenFloor = revision,
                            left));
        }
    }
}
