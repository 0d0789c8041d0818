package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.connection.OpenRequest;
import io.viewstamp.client.core.flow.SendScheduler;
import io.viewstamp.client.core.routing.Member;
import io.viewstamp.client.core.routing.MemberSelector;
import io.viewstamp.client.core.routing.RouteTracker;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends the calls of one namespace to the members of its group, until each has a result or its deadline passes. */
public final class NamespaceChannel {
    /** A call waits for a batch for at most its timeout divided by this. */
    private static final int BATCH_TIMEOUT_DIVISOR = 5;

    private static final long RATE_REFUSAL_RETENTION_NANOS = 10 * SECOND_NANOS;

    /** So many calls of a late member are repeated at once. */
    private static final int MAX_UNTRIED_CALL_COUNT = 4;

    private static final long TRIAL_TIMEOUT_NANOS = SECOND_NANOS;

    private final ClientCore core;
    private final ClientRuntime runtime;
    private final String name;
    private final MemberSelector selector;
    private final RouteTracker routes;
    private final PendingCalls calls;
    private final RenewalSender renewals;
    private final OutageDetector outageDetector;
    private final Runnable sendTask = this::sendCalls;
    private @Nullable Consumer<Failure> groupEndListener;

    @SuppressWarnings("UnusedVariable") // Only its reachability matters.
    private @Nullable Object owner;

    private @Nullable Failure overloadFailure;
    private @Nullable Failure rateRefusal;
    private long rateRefusalNanos;
    private @Nullable Map<Integer, NamespaceChannel> channelsByPipelineIndex;

    /** The member that is known to have all established streams. */
    private @Nullable Member streamMember;

    /** See {@link #moveLateCalls}; null while no member with calls is late. */
    private @Nullable Attempt trialAttempt;

    private boolean addedToCore;
    private boolean usedSinceSweep;
    private boolean registering;

    /** Callable from any thread. */
    public NamespaceChannel(ClientCore core, String name) {
        this.core = core;
        this.runtime = core.getRuntime();
        this.name = name;
        this.selector = new MemberSelector(runtime, core.getConnections());
        this.routes = new RouteTracker(runtime, core.getAnyNodeCalls(), name, selector, new RouteListener());
        this.outageDetector =
                new OutageDetector(runtime, name, () -> routes.getProblem().getMessage());
        this.calls = new PendingCalls(core, routes::getGroupId);
        this.renewals = new RenewalSender(this, runtime, selector, routes, calls);
    }

    public String getName() {
        return name;
    }

    /** Returns a further channel to this namespace, with the same connections and its own client id. Callable from any thread. */
    public synchronized NamespaceChannel getPipelineChannel(int pipelineIndex) {
        if (channelsByPipelineIndex == null) {
            channelsByPipelineIndex = new HashMap<>();
        }
        return channelsByPipelineIndex.computeIfAbsent(pipelineIndex, index -> {
            NamespaceChannel channel = new NamespaceChannel(core, name);
            channel.setOwner(this);
            return channel;
        });
    }

    /** Returns the current group id, or 0. Inside a successful completion it is the group that answered. */
    public long getGroupId() {
        return routes.getGroupId();
    }

    /** Sets the listener that learns that the current group was deleted or replaced. */
    public void setGroupEndListener(Consumer<Failure> listener) {
        groupEndListener = listener;
    }

    /** Keeps {@code handle} reachable for as long as this channel is. Call before the channel is shared. */
    public void setOwner(Object handle) {
        owner = handle;
    }

    /** Sets the group id that look-ups present instead of the read right. */
    public void setKnownGroupId(long groupId) {
        routes.setKnownGroupId(groupId);
    }

    /** Adopts {@code route} if it is newer than the known one. */
    public void offerRoute(Route route) {
        addToCore();
        routes.offerRoute(route, null);
    }

    void submitCall(Call call) {
        if (core.tryAdmitCall()) {
            call.admitted = true;
            runtime.getLoop().execute(call);
        } else {
            runtime.getMonitor().incrementCount(ClientCounter.CALLS);
            runtime.getMonitor().incrementCount(ClientCounter.FAILED_CALLS);
            call.completion.onFailure(Failures.create(
                    FailureCode.OVERLOADED,
                    "the client has reached maxPendingCalls="
                            + runtime.getSettings().maxPendingCalls()));
        }
    }

    void startCall(Call call) {
        runtime.getMonitor().incrementCount(ClientCounter.CALLS);
        long nowNanos = runtime.getNowNanos();
        if (runtime.isClosed()) {
            calls.failCalls(List.of(call), Failures.CLIENT_CLOSED);
        } else if (call.pinnedGroupId != 0 && call.pinnedGroupId != getGroupId()) {
            calls.failCalls(List.of(call), createGroupEndedFailure(call.pinnedGroupId));
        } else if (call.kind == Call.Kind.RENEWAL) {
            addToCore();
            core.recordNamespaceUse(getGroupId(), nowNanos);
            renewals.startRenewal(call, nowNanos);
        } else {
            enqueueOrShed(call, nowNanos);
        }
    }

    private void enqueueOrShed(Call call, long nowNanos) {
        call.startNanos = nowNanos;
        CallQueue queue = calls.getQueue(call);
        if (call.admitted && !queue.hasRoom(call, nowNanos)) {
            List<Call> staleCalls = queue.listStaleCalls(nowNanos);
            if (!staleCalls.isEmpty()) {
                calls.enqueueCall(call, nowNanos);
            }
            calls.failCalls(staleCalls.isEmpty() ? List.of(call) : staleCalls, getOverloadFailure());
        } else {
            addToCore();
            core.recordNamespaceUse(getGroupId(), nowNanos);
            calls.enqueueCall(call, nowNanos);
        }
        sendCalls(nowNanos);
    }

    void cancelStream(Call call) {
        calls.removeCall(call);
        runtime.wakeAt(0);
    }

    void requestProgress(Call call) {
        calls.requestProgress(call);
    }

    void onTimer(long nowNanos) {
        List<Call> expiredCalls = calls.listExpiredCalls(nowNanos);
        if (!expiredCalls.isEmpty()) {
            calls.failCalls(expiredCalls, createTimeoutFailure());
        }
        if (calls.hasQueuedCalls() || renewals.hasRenewals()) {
            outageDetector.onTimer(nowNanos);
            renewals.sendRenewals(nowNanos);
            selector.markLateMembers(nowNanos);
            sendCalls(nowNanos);
        }
        if (selector.prepareToLeaveStoppingMembers(nowNanos)) {
            calls.retryCalls(member -> false, member -> member.connection.isStopping());
            sendCalls(nowNanos);
        }
        if (calls.hasEstablishedStreams()) {
            maintainStreams(nowNanos);
        }
    }

    /**
     * Does for a namespace with only streams, such as a router's, what responses do for the others. The pings of a connection
     * with streams run the timer often enough.
     */
    private void maintainStreams(long nowNanos) {
        routes.checkStandby(nowNanos);
        Member preferred = selector.acquireSpreadMember(nowNanos);
        if (preferred != null) {
            moveStreamsToPreferred(preferred);
            sendCalls(nowNanos);
        }
    }

    void onConnectionChanged(NodeConnection connection) {
        if (!connection.isReady()) {
            calls.onConnectionLost(connection);
            renewals.onConnectionLost(connection);
        }
        routes.onConnectionChanged(connection, runtime.getNowNanos());
        renewals.sendRenewals(runtime.getNowNanos());
        sendCalls();
    }

    void onAddressChanged(RouteMember member) {
        routes.updateAddress(member);
    }

    void onRouteChanged(Route route, NodeConnection sender) {
        routes.offerNotice(route, sender);
    }

    void onMembersChanged() {
        Predicate<Member> removed = member -> !selector.getMembers().contains(member);
        calls.retryCalls(removed, removed.or(selector::mustMoveStreams));
        renewals.sendRenewals(runtime.getNowNanos());
        sendCalls();
    }

    boolean usesConnection(NodeConnection connection) {
        return selector.getMembers().stream().anyMatch(member -> member.connection == connection);
    }

    boolean needsConnection(NodeConnection connection) {
        return usesConnection(connection) && !selector.hasConnectedMember(runtime.getNowNanos());
    }

    void collectMemberAddresses(Set<String> addresses) {
        selector.getMembers().forEach(member -> addresses.add(member.connection.getAddress()));
    }

    void close(boolean unregister) {
        if (unregister && calls.writes.isRegisteredAndIdle()) {
            selector.getMembers().stream()
                    .map(member -> member.connection)
                    .filter(NodeConnection::isReady)
                    .findFirst()
                    .ifPresent(connection -> connection.sendRequest(
                            calls.writes.createUnregistration().setGroupId(getGroupId()),
                            OpenRequest.create(OpenRequest.Kind.PROMPT, (response, nowNanos) -> {}),
                            runtime.getNowNanos()));
        }
        failAllCalls(Failures.CLIENT_CLOSED);
    }

    private void failAllCalls(Failure failure) {
        renewals.failRenewals(failure);
        calls.failCalls(calls.listCalls(), failure);
    }

    /** Returns true if the core may drop this channel, which then adds itself again at its next use. */
    boolean detachIfUnused() {
        boolean mustKeepClientId = calls.hadUnknownOutcome() && getGroupId() != 0;
        if (!usedSinceSweep
                && !mustKeepClientId
                && !calls.hasQueuedCalls()
                && !renewals.hasRenewals()
                && !calls.hasEstablishedStreams()) {
            addedToCore = false;
            routes.setAttached(false);
        }
        usedSinceSweep = false;
        return !addedToCore;
    }

    private void addToCore() {
        usedSinceSweep = true;
        if (!addedToCore) {
            addedToCore = true;
            core.addChannel(this);
            routes.setAttached(true);
        }
    }

    private void sendCalls() {
        sendCalls(runtime.getNowNanos());
    }

    /** Sends what may be sent. Runs no completion, so every caller may use it. */
    private void sendCalls(long nowNanos) {
        if (runtime.isClosed()) {
            return;
        }
        if (calls.writes.needsRegistration(runtime, nowNanos) && !registering) {
            enqueueRegistration(nowNanos);
        }
        boolean hedging = selector.hasLateCalls(nowNanos);
        trialAttempt = hedging ? trialAttempt : null;
        Member member = hedging || calls.hasUnsentCalls() ? routes.acquireMember(nowNanos) : null;
        if (member == null) {
            return;
        }
        if (hedging && !member.isLate(nowNanos)) {
            moveLateCalls(member, nowNanos);
        }
        SendScheduler scheduler = member.connection.getScheduler();
        for (Call call = calls.peekSendable(member, nowNanos);
                call != null;
                call = calls.peekSendable(member, nowNanos)) {
            // Refusing the whole backlog again and again would take the CPU time that a restarted node needs to load.
            if (selector.isBeingProbed(member, nowNanos)) {
                return;
            }
            long latestNanos = call.queuedNanos + (call.deadlineNanos - call.queuedNanos) / BATCH_TIMEOUT_DIVISOR;
            // The calls of a stalled queue must not take the whole window. One prompt response lets it grow.
            boolean skipsWindow = calls.getQueue(call).getInFlightCount() == 0 && !scheduler.isCongested(nowNanos);
            if (!skipsWindow && !scheduler.tryAcquireTurn(sendTask, latestNanos, nowNanos)) {
                return;
            }
            calls.getQueue(call).markSent(call, sendAttempt(call, member, nowNanos));
        }
    }

    /**
     * Repeats the calls of late members on {@code target}. Of a pipeline, one call goes first. If the late member answers before
     * that one does, it was only slow, and the others would have added to the load that made it so.
     */
    private void moveLateCalls(Member target, long nowNanos) {
        Predicate<Member> late = member -> member.isLate(nowNanos);
        Call call = trialAttempt == null && calls.getInFlightCount() > MAX_UNTRIED_CALL_COUNT
                ? calls.findLateCall(late)
                : null;
        if (call != null) {
            trialAttempt = sendAttempt(call, target, nowNanos);
            call.addOpenAttempt(trialAttempt);
        }
        Attempt trial = trialAttempt;
        if (trial != null
                && trial.member.connection.isOpen(trial)
                && trial.viewCount == routes.getViewCount()
                && nowNanos < trial.sentNanos + TRIAL_TIMEOUT_NANOS) {
            runtime.wakeAt(trial.sentNanos + TRIAL_TIMEOUT_NANOS);
        } else {
            calls.retryCalls(late, member -> false);
        }
    }

    private Attempt sendAttempt(Call call, Member member, long nowNanos) {
        int timeoutMillis = Durations.toTimeoutMillis(call.deadlineNanos, nowNanos);
        runtime.getMonitor().incrementCount(ClientCounter.ATTEMPTS);
        Attempt attempt = new Attempt(call, member, routes.getViewCount());
        if (selector.isPreferred(member)) {
            member.connection.retain();
        }
        if (call.range != null) {
            member.connection.sendFlatRequest(
                    getGroupId(), Request.RANGE_FIELD_NUMBER, call.range, timeoutMillis, attempt, nowNanos);
        } else if (call.isPlainPut()) {
            Write write = calls.writes.createAttempt(call);
            member.connection.sendFlatRequest(
                    getGroupId(), Request.WRITE_FIELD_NUMBER, write, timeoutMillis, attempt, nowNanos);
        } else {
            Request.Builder request = call.requestFactory == null
                    ? Request.newBuilder()
                            .setWrite(calls.writes.createAttempt(call))
                            .mergeFrom(call.extraFields)
                    : call.requestFactory.get();
            member.connection.sendRequest(
                    request.setGroupId(getGroupId()).setTimeoutMillis(timeoutMillis), attempt, nowNanos);
        }
        return attempt;
    }

    /** A repeated registration only leaves an unused client-table entry, so it is retried like a read. */
    private void enqueueRegistration(long nowNanos) {
        registering = true;
        WritePipeline writes = calls.writes;
        Completion completion = Completion.of(
                response -> {
                    registering = false;
                    writes.completeRegistrationStep(response.getWrite().getClientId());
                },
                failure -> {
                    registering = false;
                    if (failure.getCode() == FailureCode.CLIENT_EVICTED) {
                        writes.completeRegistrationStep(0);
                    } else if (failure.getCode() != FailureCode.UNAVAILABLE) {
                        List<Call> queuedWrites = new ArrayList<>();
                        writes.getQueue().collectCalls(queuedWrites);
                        calls.failCalls(queuedWrites, failure);
                    }
                });
        calls.enqueueCall(
                Call.createRegistration(this, writes::createRegistrationStep, completion)
                        .withDeadline(computeRegistrationDeadlineNanos(nowNanos)),
                nowNanos);
    }

    /** A registration commits like a write, so it gets as much time as the writes that wait for it. */
    private long computeRegistrationDeadlineNanos(long nowNanos) {
        long deadlineNanos = nowNanos + 10 * SECOND_NANOS;
        for (Call call = calls.writes.getQueue().getHead(); call != null; call = call.next) {
            deadlineNanos = Math.max(deadlineNanos, call.deadlineNanos);
        }
        return deadlineNanos;
    }

    void onResponse(Call call, Attempt attempt, Response response, long nowNanos) {
        if (call.queue == null && !response.hasFailure()) {
            call.completion.onSuccess(response);
            return;
        }
        CallQueue queue = calls.getQueue(call);
        attempt.member.recordResponse(nowNanos);
        if (response.hasFailure()) {
            handleFailure(call, attempt, response, nowNanos);
        } else {
            queue.recordResult(attempt, response, nowNanos);
            if (call.kind == Call.Kind.STREAM) {
                calls.establishStream(call);
                if (call.isUrgent) {
                    routes.markStandbyUrgent(nowNanos);
                }
            } else {
                calls.removeCall(call);
            }
            recordServing(attempt.member, nowNanos);
            moveStreamsToPreferred(attempt.member);
            call.completion.onSuccess(response);
        }
        shedLateCalls(call.kind, attempt.member, nowNanos);
        sendCalls(nowNanos);
    }

    /** Handles the response to an attempt whose call has ended. */
    void onLateResponse(Call.Kind kind, Attempt attempt, Response response, long nowNanos) {
        if (!response.hasFailure()) {
            attempt.member.recordResponse(nowNanos);
            // In an outage only the oldest call is sent, so every result of a slow member may follow its call's
            // deadline.
            attempt.member.clearRefusals();
        } else if (response.getFailure().getCode() == FailureCode.OVERLOADED) {
            calls.getQueue(kind).recordOverload(runtime, attempt, response.getFailure(), nowNanos);
        }
        // Otherwise a queue whose responses all miss their deadlines would never recover.
        shedLateCalls(kind, attempt.member, nowNanos);
        if (attempt == trialAttempt) {
            sendCalls(nowNanos);
        }
    }

    /** Called after each response of {@code member}. Streams are few, and are worth a late attempt. */
    private void shedLateCalls(Call.Kind kind, Member member, long nowNanos) {
        CallQueue queue = calls.getQueue(kind);
        if (queue.hasUnsentCalls() && (kind == Call.Kind.READ || kind == Call.Kind.WRITE)) {
            calls.failCalls(
                    queue.listLateCalls(member.connection.getRoundTrips().getMeanNanos(), nowNanos),
                    getOverloadFailure());
        }
    }

    /** Without this, the streams of spread clients would stay on the primary, where they were opened. */
    private void moveStreamsToPreferred(Member serving) {
        if (!selector.isPreferred(serving) || !selector.isSpreading()) {
            streamMember = null;
        } else if (serving != streamMember) {
            streamMember = serving;
            calls.retryCalls(member -> false, member -> member != serving);
        }
    }

    private void handleFailure(Call call, Attempt attempt, Response response, long nowNanos) {
        Failure failure = response.getFailure();
        CallQueue queue = calls.getQueue(call);
        // The call does not wait for an attempt that it has sent again, so only a result of that attempt matters.
        boolean awaited = attempt == call.attempt || call.kind == Call.Kind.STREAM;
        call.closeAttempt(attempt);
        call.outcomeUnknown |= call.kind == Call.Kind.WRITE && failure.getCode() == FailureCode.OUTCOME_UNKNOWN;
        if (WritePipeline.isExecutedResult(failure.getCode())) {
            queue.recordResult(attempt, response, nowNanos);
            recordServing(attempt.member, nowNanos);
            calls.endAttempts(call);
            call.outcomeUnknown = false;
            calls.failCalls(List.of(call), failure);
        } else if (awaited) {
            handleRefusal(call, attempt, failure, nowNanos);
        }
    }

    private void handleRefusal(Call call, Attempt attempt, Failure failure, long nowNanos) {
        CallQueue queue = calls.getQueue(call);
        switch (failure.getCode()) {
            case NOT_PRIMARY, UNAVAILABLE, OUTCOME_UNKNOWN -> {
                calls.scheduleRetry(call);
                routes.recordRefusal(attempt.member, attempt.viewCount, failure, nowNanos);
            }
            case OVERLOADED, OUT_OF_ORDER -> {
                recordServing(attempt.member, nowNanos);
                if (failure.getReason() == FailureReason.RATE_LIMITED) {
                    rateRefusal = failure;
                    rateRefusalNanos = nowNanos;
                }
                // No predecessor explains OUT_OF_ORDER for the first pending write, which must not retry in a loop.
                if (failure.getCode() == FailureCode.OVERLOADED || call == queue.getHead()) {
                    queue.recordOverload(runtime, attempt, failure, nowNanos);
                    routes.setLastError(failure);
                }
                calls.scheduleRetry(call);
            }
            case NAMESPACE_NOT_FOUND -> {
                calls.scheduleRetry(call);
                routes.retireGroup();
            }
            case CLIENT_EVICTED -> {
                // The pause keeps a full client table from causing a loop of registrations.
                queue.markNotInFlight(call);
                calls.writes.getQueue().recordOverload(runtime, attempt, failure, nowNanos);
                recordServing(attempt.member, nowNanos);
                if (call.kind == Call.Kind.WRITE && calls.writes.awaitsDecidingResponse(nowNanos)) {
                    calls.scheduleRetry(call);
                    return;
                }
                calls.failCalls(
                        call.kind == Call.Kind.WRITE
                                ? calls.writes.recoverFromEviction(calls::endAttempts)
                                : List.of(call),
                        failure);
            }
            default -> calls.failCalls(List.of(call), failure);
        }
    }

    void recordServing(Member member, long nowNanos) {
        routes.recordServing(member, nowNanos);
        outageDetector.onServed();
    }

    Failure createTimeoutFailure() {
        return Failures.createTimeout(
                "timeout elapsed for namespace '" + name + "'",
                Objects.requireNonNullElseGet(findRecentRateRefusal(), routes::getProblem));
    }

    /** A rate limit serves some calls between its refusals, and remains the likeliest cause of the timeouts of the others. */
    private @Nullable Failure findRecentRateRefusal() {
        return runtime.getNowNanos() - rateRefusalNanos < RATE_REFUSAL_RETENTION_NANOS ? rateRefusal : null;
    }

    private Failure getOverloadFailure() {
        Failure refusal = findRecentRateRefusal();
        if (refusal != null) {
            return Failures.createTimeout("namespace '" + name + "' cannot answer within the timeout", refusal);
        }
        if (overloadFailure == null) {
            overloadFailure = Failures.create(
                    FailureCode.UNAVAILABLE,
                    "namespace '" + name + "' is overloaded, and cannot answer within the timeout");
        }
        return overloadFailure;
    }

    private Failure createGroupEndedFailure(long groupId) {
        return Failures.create(
                FailureCode.NAMESPACE_NOT_FOUND,
                "group " + groupId + " of namespace '" + name + "' was deleted or replaced");
    }

    private final class RouteListener implements RouteTracker.Listener {
        /** The failures are a separate task, because completions may start new calls. */
        @Override
        public Runnable detachFromGroup() {
            Failure failure = createGroupEndedFailure(getGroupId());
            List<Call> failedCalls = calls.detachFromGroup();
            failedCalls.addAll(renewals.detachFromGroup());
            return () -> {
                calls.failCalls(failedCalls, failure);
                if (groupEndListener != null) {
                    groupEndListener.accept(failure);
                }
            };
        }

        @Override
        public void onMembersChanged() {
            NamespaceChannel.this.onMembersChanged();
        }

        @Override
        public void onPrimaryDeposed(Member formerPrimary) {
            calls.retryUrgentStreams(formerPrimary);
        }

        @Override
        public void onResolveFailed(Failure failure) {
            failAllCalls(failure);
        }
    }
}
