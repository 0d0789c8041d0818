package io.viewstamp.client.internal.session;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.concurrent.VoidFuture;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One session: its leadership deadline, its candidacies and shard memberships, and the stream that reports its grants.
 *
 * <p>A grant ends only by this session's resignation or with the session. A grant that has not been resigned is
 * therefore valid whenever the session's deadline has not passed, no matter how late its report arrives.
 */
public final class DefaultSession implements Session {

    private final DefaultRawNamespace namespace;
    private final ClientContext context;
    private final SessionKeeper keeper;
    private final SessionRef reference;
    private final long groupId;
    private final long ttlNanos;

    /** The TTL minus the drift margin. */
    private final long validityNanos;

    private final Map<String, Candidacy> candidacies = new LinkedHashMap<>();

    private final SessionShards shards;
    private final RenewalLateness lateness;

    /** Each grant of an election or a shard adds itself, and stays until it has expired or its callbacks have returned. */
    private final Set<DefaultLeadership> grants = new LinkedHashSet<>();

    /**
     * By election, the latest grant without a kind that has arrived during a candidacy. It is that of a shard only if it
     * is newer than the candidacy's resignation, or the campaign is refused.
     */
    private final Map<String, Grant> ambiguousGrants = new HashMap<>(0);

    /**
     * The elections with an unacknowledged resignation. It has no token, so it may end the grant of a shard with that
     * name, which therefore waits in {@link #ambiguousGrants} too.
     */
    private final Set<String> resigningElections = new HashSet<>(0);

    private final Signal ended = new Signal();
    private final VoidFuture endedFuture;
    private final AtomicReference<@Nullable LossReason> stopReason = new AtomicReference<>();
    private volatile long deadlineNanos;
    private final GrantStream grantStream = new GrantStream(this);

    /** The highest revision at which a resignation of a candidacy was acknowledged. */
    private long resignedRevision;

    private boolean acceptsResignShards;
    private boolean closeSent;
    private boolean isOffline;
    private volatile boolean hasEnded;

    DefaultSession(DefaultRawNamespace namespace, SessionKeeper keeper, SessionInfo info, long firstSendNanos) {
        this.namespace = namespace;
        this.context = namespace.getContext();
        this.keeper = keeper;
        this.reference = SessionRef.newBuilder()
                .setSessionId(info.getSessionId())
                .setGeneration(info.getGeneration())
                .build();
        this.groupId = namespace.getChannel().getGroupId();
        this.ttlNanos = TimeUnit.MILLISECONDS.toNanos(info.getTtlMillis());
        this.validityNanos =
                ttlNanos - (long) (ttlNanos * context.getRuntime().getSettings().driftMarginFraction());
        this.deadlineNanos = firstSendNanos + validityNanos;
        this.endedFuture = context.createEventFuture();
        this.lateness = new RenewalLateness(ttlNanos);
        this.shards = keeper.createShards(this);
    }

    @Override
    public long getId() {
        return reference.getSessionId();
    }

    @Override
    public Duration getTtl() {
        return Duration.ofNanos(ttlNanos);
    }

    @Override
    public boolean isOpen() {
        return stopReason.get() == null;
    }

    @Override
    public long getDeadlineNanos() {
        return context.toSystemNanos(deadlineNanos);
    }

    @Override
    public CompletableFuture<Void> whenEnded() {
        return endedFuture.copy();
    }

    @Override
    public CompletableFuture<Leadership> campaignAsync(String election, ByteString value) {
        ClientFuture<Leadership> future = new ClientFuture<>(context.getResultExecutor());
        Candidacy candidacy = new Candidacy(this, election, value, future::succeed, future::fail, future::isDone);
        context.runOnLoop(() -> addCandidacy(election, candidacy));
        future.runUnlessDelivered(() -> context.runOnLoop(candidacy::withdraw));
        return future;
    }

    @Override
    public CompletableFuture<Optional<Leadership>> tryCampaignAsync(
            String election, ByteString value, Duration timeout) {
        long timeoutNanos = Durations.toPositiveNanos("timeout", timeout);
        ClientFuture<Optional<Leadership>> future = new ClientFuture<>(context.getResultExecutor());
        Candidacy candidacy = new Candidacy(
                this,
                election,
                value,
                leadership -> future.succeed(Optional.of(leadership)),
                future::fail,
                future::isDone);
        context.runOnLoop(() -> {
            candidacy.withdrawAfter(timeoutNanos, () -> future.succeed(Optional.empty()));
            addCandidacy(election, candidacy);
        });
        future.runUnlessDelivered(() -> context.runOnLoop(candidacy::withdraw));
        return future;
    }

    @Override
    public CompletableFuture<ShardMembership> joinShardSetAsync(
            String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener) {
        return shards.joinShardSet(shardSet, shardCount, workerName, options, listener);
    }

    @Override
    public CompletableFuture<Void> closeAsync() {
        stopReason.compareAndSet(null, LossReason.RESIGNED);
        return context.runRelease(
                "closing session " + getId(),
                namespace.getTimeoutNanos(),
                this::startClose,
                shards::createStoppedSignal,
                shards::createHangSignal,
                shards.isCallbackBlocking());
    }

    /** Returns a session that the cluster does not know: it sends nothing, and each of its commands succeeds at once. */
    public DefaultSession createOfflineSession() {
        SessionInfo info =
                SessionInfo.newBuilder().setTtlMillis(getTtl().toMillis()).build();
        DefaultSession offline = new DefaultSession(namespace, keeper, info, context.getNowNanos());
        offline.isOffline = true;
        return offline;
    }

    public DefaultRawNamespace getNamespace() {
        return namespace;
    }

    public ClientContext getContext() {
        return context;
    }

    public SessionShards getShards() {
        return shards;
    }

    public SessionKeeper getKeeper() {
        return keeper;
    }

    public SessionRef getReference() {
        return reference;
    }

    public long getGroupId() {
        return groupId;
    }

    public long getTtlNanos() {
        return ttlNanos;
    }

    public long getDriftMarginNanos() {
        return ttlNanos - validityNanos;
    }

    /** Returns the deadline on the time scale of {@link ClientContext#getNowNanos}. */
    long getCoreDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns why no grant of this session is valid at {@code nowNanos}, or null. Callable from any thread. */
    @Nullable
    LossReason findLossReason(long nowNanos) {
        LossReason reason = stopReason.get();
        return reason == null && nowNanos >= deadlineNanos ? LossReason.DEADLINE_PASSED : reason;
    }

    /** Returns why the cluster may have ended this session's grants, or null. Callable from any thread. */
    @Nullable
    public LossReason findExpiryReason() {
        if (hasEnded) {
            return LossReason.SESSION_ENDED;
        }
        return context.getNowNanos() >= deadlineNanos ? LossReason.DEADLINE_PASSED : null;
    }

    public boolean canLead() {
        return findLossReason(context.getNowNanos()) == null;
    }

    /** Returns true from the time at which the deadline passes until a renewal is timely. */
    public boolean isLate() {
        return lateness.awaitsTimelyRenewal() || context.getNowNanos() >= deadlineNanos;
    }

    /** Returns true if the session has been late for so long that other workers must get its shards. */
    public boolean exceedsLatenessLimit() {
        return lateness.exceedsLimit();
    }

    public boolean acceptsResignShards() {
        return acceptsResignShards;
    }

    public Failure createEndedFailure() {
        return Failures.create(FailureCode.SESSION_NOT_FOUND, "session " + getId() + " has ended");
    }

    public VoidFuture runWithTimeout(String description, Supplier<Signal> operation) {
        return context.runWithTimeout(description, namespace.getTimeoutNanos(), operation);
    }

    /** Returns true if the deadline is still ahead, and otherwise ends every leadership. */
    boolean checkDeadline(long nowNanos) {
        if (nowNanos >= deadlineNanos) {
            expireGrants(LossReason.DEADLINE_PASSED);
        }
        return nowNanos < deadlineNanos;
    }

    void addGrant(DefaultLeadership grant) {
        grants.add(grant);
    }

    void removeGrant(DefaultLeadership grant) {
        grants.remove(grant);
    }

    private void expireGrants(LossReason reason) {
        List.copyOf(grants).forEach(grant -> grant.expireGrant(reason));
    }

    void extendDeadline(long firstSendNanos) {
        // A deadline that passed unnoticed, as in a pause of the process, still ends its leaderships.
        boolean wasValid = checkDeadline(context.getNowNanos());
        deadlineNanos = Math.max(deadlineNanos, firstSendNanos + validityNanos);
        boolean wasLate = !wasValid || lateness.awaitsTimelyRenewal();
        lateness.recordAcknowledgement(wasValid, deadlineNanos, context.getNowNanos());
        if (!wasValid) {
            List.copyOf(candidacies.values()).forEach(Candidacy::deliverGrant);
        }
        if (wasLate) {
            shards.onRenewedAfterDeadline();
        }
        if (shards.hasMemberships() || candidacies.values().stream().anyMatch(Candidacy::isWaiting)) {
            grantStream.reopenIfIdle(context.getNowNanos());
        }
    }

    /** Executes an idempotent command without a deadline, repeating it while its outcome is unknown. */
    public void executeUntilResponse(Command command, Consumer<CommandResult> onResult, Consumer<Failure> onFailure) {
        executeUntilResponse(command, onResult, onFailure, onFailure);
    }

    /** {@code onRepetitionFailure} replaces {@code onFailure} once an earlier execution may have taken effect. */
    public void executeUntilResponse(
            Command command,
            Consumer<CommandResult> onResult,
            Consumer<Failure> onFailure,
            Consumer<Failure> onRepetitionFailure) {
        Failure localFailure = hasEnded ? createEndedFailure() : Failures.checkRequestSize(command);
        if (localFailure != null) {
            onFailure.accept(localFailure);
            return;
        }
        if (isOffline) {
            onResult.accept(CommandResult.getDefaultInstance());
            return;
        }
        Completion completion = Completion.of(response -> onResult.accept(response.getWrite()), failure -> {
            if (failure.getCode() == FailureCode.OUTCOME_UNKNOWN) {
                context.runOnLoop(
                        () -> executeUntilResponse(command, onResult, onRepetitionFailure, onRepetitionFailure));
                return;
            }
            if (isSessionGone(failure)) {
                end(LossReason.SESSION_ENDED, failure);
            }
            onFailure.accept(failure);
        });
        Call.createWrite(namespace.getChannel(), command, completion)
                .pinToGroup(groupId)
                .start();
    }

    /**
     * Sends a resignation or a leave and fires {@code released} once its grants are certain to have ended. If the
     * command is refused, the session is given up: it would keep grants that nobody uses.
     */
    public void releaseGrants(Command command, LongConsumer onRevision, Signal released) {
        if (hasEnded || closeSent) {
            ended.addListener(released::fire);
            return;
        }
        executeUntilResponse(
                command,
                result -> {
                    onRevision.accept(result.getRevision());
                    released.fire(null);
                },
                failure -> {
                    end(LossReason.SESSION_ENDED, failure);
                    ended.addListener(released::fire);
                });
    }

    /** Like {@link #releaseGrants}, but sends nothing if a close is about to end the grants too. */
    public void releaseGrantsUnlessClosing(Command command, LongConsumer onRevision, Signal released) {
        if (isOpen() || shards.hasRunningGrants()) {
            releaseGrants(command, onRevision, released);
        } else {
            ended.addListener(released::fire);
        }
    }

    /** Ends this session's candidacy or grant in a plain election. */
    void resign(String election, Signal released) {
        if (shards.hasGrant(election)) {
            // A campaign for a shard has had no effect, and the resignation would end the shard's grant.
            released.fire(null);
            return;
        }
        resigningElections.add(election);
        ResignRequest.Builder request =
                ResignRequest.newBuilder().setElection(election).setSession(reference);
        releaseGrantsUnlessClosing(
                Command.newBuilder().setResign(request).build(), revision -> onResigned(election, revision), released);
    }

    private void onResigned(String election, long revision) {
        resigningElections.remove(election);
        resignedRevision = Math.max(resignedRevision, revision);
        shards.onElectionResigned(election, revision);
    }

    public long getResignedRevision() {
        return resignedRevision;
    }

    public void openGrantStream() {
        if (!hasEnded && !isOffline) {
            grantStream.open();
        }
    }

    /** Stops leading; renewals continue until the application has released its shards. */
    public Signal startClose() {
        stopLeading(LossReason.RESIGNED);
        shards.startLeave();
        shards.createStoppedSignal().addListener(failure -> sendClose());
        return ended;
    }

    /** Ends the session locally. {@code failure} is null after a confirmed close. */
    public void end(LossReason reason, @Nullable Failure failure) {
        if (hasEnded) {
            return;
        }
        hasEnded = true;
        stopLeading(reason);
        expireGrants(Objects.requireNonNull(stopReason.get()));
        shards.onSessionEnded();
        stopRenewing();
        ended.fire(
                failure == null || isSessionGone(failure)
                        ? null
                        : Failures.create(
                                FailureCode.OUTCOME_UNKNOWN,
                                "session " + getId() + " is no longer renewed and expires after its TTL: "
                                        + failure.getMessage()));
        endedFuture.finish(
                failure == null || stopReason.get() == LossReason.RESIGNED
                        ? null
                        : Failures.create(FailureCode.SESSION_NOT_FOUND, failure.getMessage()));
    }

    static boolean isSessionGone(Failure failure) {
        return failure.getCode() == FailureCode.SESSION_NOT_FOUND
                || failure.getCode() == FailureCode.NAMESPACE_NOT_FOUND;
    }

    private void addCandidacy(String election, Candidacy candidacy) {
        Candidacy previous = candidacies.get(election);
        Failure invalidName = Failures.checkName("election", election);
        if (invalidName != null) {
            candidacy.fail(invalidName);
        } else if (!isOpen()) {
            candidacy.fail(createEndedFailure());
        } else if (previous != null && previous.isActive()) {
            candidacy.fail(Failures.create(
                    FailureCode.ALREADY_EXISTS,
                    "session " + getId() + " already campaigns in or leads election '" + election + "'"));
        } else {
            candidacies.put(election, candidacy);
            candidacy.getFinished().addListener(failure -> {
                candidacies.remove(election, candidacy);
                Grant grant = ambiguousGrants.remove(election);
                if (grant != null) {
                    shards.onGrant(grant);
                }
                candidacy.startSuccessor();
            });
            candidacy.startAfter(previous);
        }
    }

    public void dispatchUpdate(GrantsUpdate update) {
        acceptsResignShards |= update.getAcceptsResignShards();
        update.getReplacedMembershipsList().forEach(shards::onReplaced);
        update.getGrantsList().forEach(this::dispatchGrant);
        shards.updatePreparations(update);
    }

    private void dispatchGrant(Grant grant) {
        String election = grant.getElection();
        Candidacy candidacy = grant.getKind() == Grant.Kind.SHARD ? null : candidacies.get(election);
        if (candidacy != null) {
            if (grant.getKind() == Grant.Kind.UNSPECIFIED) {
                ambiguousGrants.put(election, grant);
            }
            candidacy.onGrant(grant.getToken());
        } else if (grant.getKind() == Grant.Kind.SHARD && resigningElections.contains(election)) {
            ambiguousGrants.put(election, grant);
        } else if (grant.getKind() != Grant.Kind.ELECTION) {
            shards.onGrant(grant);
        }
    }

    private void stopLeading(LossReason reason) {
        stopReason.compareAndSet(null, reason);
        LossReason firstReason = Objects.requireNonNull(stopReason.get());
        for (Candidacy candidacy : List.copyOf(candidacies.values())) {
            candidacy.loseLeadership(firstReason);
            candidacy.fail(createEndedFailure());
            candidacy.withdraw();
        }
    }

    private void stopRenewing() {
        keeper.removeSession(this);
        grantStream.close();
    }

    private void sendClose() {
        if (!closeSent && !hasEnded) {
            closeSent = true;
            Completion completion = Completion.of(
                    response -> end(LossReason.RESIGNED, null), failure -> end(LossReason.RESIGNED, failure));
            Call.createWrite(
                            namespace.getChannel(),
                            Command.newBuilder().setCloseSession(reference).build(),
                            completion)
                    .pinToGroup(groupId)
                    .withDeadline(namespace.computeDeadlineNanos())
                    .start();
        }
    }
}
