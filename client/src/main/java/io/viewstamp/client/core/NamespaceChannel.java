package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.NEVER;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the pending calls of one namespace, sends them to the primary that {@link PrimaryLocator} names, and retries
 * them until they have a result or their deadline passes. All attempts in flight use the current primary's connection.
 */
public final class NamespaceChannel {
    /** Bounds how often the pending calls are scanned while many of them time out. */
    private static final long MIN_SCAN_INTERVAL_NANOS = 5 * MILLISECOND_NANOS;

    private static final long MAX_SCAN_INTERVAL_NANOS = 50 * MILLISECOND_NANOS;
    private static final long SCAN_INTERVAL_PER_CALL_NANOS = MILLISECOND_NANOS / 10;

    private final ClientCore core;
    private final String name;
    private final PrimaryLocator locator;
    private final CallQueue renewals = new CallQueue();
    private final RenewalTimeout renewalTimeout = new RenewalTimeout();

    /** Also holds the registration. */
    private final CallQueue reads = new CallQueue();

    /** Streams until their first message; separate, so that a node's limit on streams does not pause reads. */
    private final CallQueue openingStreams = new CallQueue();

    private final WritePipeline writes = new WritePipeline();
    private final CallQueue establishedStreams = new CallQueue();
    private @Nullable Consumer<Failure> groupEndListener;

    @SuppressWarnings("UnusedVariable") // Only its reachability matters.
    private @Nullable Object owner;

    private @Nullable Failure overloadFailure;
    private boolean addedToCore;
    private boolean usedSinceSweep;

    /** Such a write may still arrive, and only this channel's client id keeps it from executing after later ones. */
    private boolean hadUnknownOutcome;

    private boolean registering;

    /** No deadline of a pending call is earlier than this, apart from the scan interval. */
    private long nextDeadlineNanos = NEVER;

    /** Callable from any thread. */
    public NamespaceChannel(ClientCore core, String name) {
        this.core = core;
        this.name = name;
        this.locator = new PrimaryLocator(core, this);
    }

    public String getName() {
        return name;
    }

    /** Returns the current group id, or 0. Inside a successful completion it is the group that answered. */
    public long getGroupId() {
        return locator.getGroupId();
    }

    /** Sets the listener that learns that the current group was deleted or replaced. */
    public void setGroupEndListener(Consumer<Failure> listener) {
        groupEndListener = listener;
    }

    /** Keeps {@code handle} reachable for as long as this channel is. Call before the channel is shared. */
    public void setOwner(Object handle) {
        owner = handle;
    }

    /** Adopts {@code route} if it is newer than the known one. */
    public void offerRoute(Route route) {
        addToCore();
        locator.offerRoute(route, core.getNowNanos());
        sendCalls();
    }

    void submitCall(Call call) {
        if (core.tryAdmitCall()) {
            call.admitted = true;
            core.getLoop().execute(call);
        } else {
            call.completion.onFailure(Failures.create(
                    FailureCode.OVERLOADED,
                    "the client has reached maxPendingCalls="
                            + core.getSettings().maxPendingCalls()));
        }
    }

    void startCall(Call call) {
        long nowNanos = core.getNowNanos();
        if (core.isClosed()) {
            removeCall(call);
            call.completion.onFailure(Failures.CLIENT_CLOSED);
        } else if (call.pinnedGroupId != 0 && call.pinnedGroupId != getGroupId()) {
            removeCall(call);
            call.completion.onFailure(createGroupEndedFailure(call.pinnedGroupId));
        } else if (call.admitted && getQueue(call).isTooLongFor(call, nowNanos)) {
            removeCall(call);
            call.completion.onFailure(getOverloadFailure());
        } else {
            addToCore();
            if (call.kind == Call.Kind.RENEWAL) {
                renewalTimeout.recordStart(call.deadlineNanos - nowNanos);
            }
            enqueueCall(call, nowNanos);
            sendCalls(nowNanos);
        }
    }

    void cancelStream(Call call) {
        endAttempt(call);
        removeCall(call);
    }

    void requestProgress(Call call) {
        if (call.queue == establishedStreams) {
            sendStreamControl(call, Request.newBuilder().setRequestProgress(Empty.getDefaultInstance()));
        }
    }

    void onResponse(Call call, Response response, long nowNanos) {
        CallQueue queue = Objects.requireNonNull(call.queue);
        if (response.hasFailure()) {
            handleFailure(call, queue, response.getFailure(), nowNanos);
        } else if (queue == establishedStreams) {
            call.completion.onSuccess(response);
            return;
        } else {
            queue.recordSuccess(call, nowNanos);
            if (call.kind == Call.Kind.RENEWAL) {
                renewalTimeout.recordAnswer(call, nowNanos);
            }
            if (call.kind == Call.Kind.STREAM) {
                queue.remove(call);
                call.deadlineNanos = NEVER;
                call.pinnedGroupId = getGroupId();
                establishedStreams.add(call, nowNanos);
            } else {
                releaseAttempt(call, queue);
                removeCall(call);
            }
            locator.onPrimaryServing(hasAttemptsInFlight(), nowNanos);
            call.completion.onSuccess(response);
        }
        shedLateCalls(nowNanos);
        sendCalls(nowNanos);
    }

    void onTimer(long nowNanos) {
        if (hasPendingCalls()) {
            if (nowNanos >= nextDeadlineNanos) {
                expireCalls(nowNanos);
            }
            core.wakeAt(nextDeadlineNanos);
            checkRenewalTimeout(nowNanos);
            locator.onTimer(nowNanos);
            shedLateCalls(nowNanos);
            sendCalls(nowNanos);
        } else {
            nextDeadlineNanos = NEVER;
        }
    }

    void onConnectionChanged(NodeConnection connection) {
        locator.onConnectionChanged(connection);
        sendCalls();
    }

    void onAddressChanged(RouteMember member) {
        locator.updateAddress(member);
        sendCalls();
    }

    boolean usesConnection(NodeConnection connection) {
        return locator.getPrimary() == connection;
    }

    void collectMemberAddresses(Set<String> addresses) {
        addresses.addAll(locator.listMemberAddresses());
    }

    /** Ends every attempt on the current primary, so that the calls are sent again. */
    void abandonAttempts() {
        for (Call call : listCalls()) {
            call.outcomeUnknown |= call.kind == Call.Kind.WRITE && call.requestId != 0;
            endAttempt(call);
            if (call.queue == establishedStreams) {
                establishedStreams.remove(call);
                openingStreams.add(call, core.getNowNanos());
            }
        }
        for (CallQueue queue : listSendingQueues()) {
            queue.rewind();
            queue.resetFlowControl();
        }
    }

    /** Forgets the congestion on the path to the previous primary. */
    void resetWindows() {
        listSendingQueues().forEach(CallQueue::resetWindow);
    }

    private List<CallQueue> listSendingQueues() {
        return List.of(renewals, reads, openingStreams, writes.getQueue());
    }

    /**
     * Detaches all calls from the current group and returns the task that fails those which must not reach another
     * group. The caller runs it once the route has changed, because completions may start new calls.
     */
    Runnable detachFromGroup() {
        Failure failure = createGroupEndedFailure(getGroupId());
        List<Call> failedCalls = writes.discardClientId(this::endAttempt);
        abandonAttempts();
        listCalls().stream()
                .filter(call -> call.pinnedGroupId != 0 && !call.outcomeUnknown)
                .forEach(failedCalls::add);
        return () -> {
            failCalls(failedCalls, failure);
            if (groupEndListener != null) {
                groupEndListener.accept(failure);
            }
        };
    }

    void failAllCalls(Failure failure) {
        failCalls(listCalls(), failure);
    }

    void close(boolean unregister) {
        NodeConnection primary = locator.getPrimary();
        if (unregister && writes.isRegisteredAndIdle() && primary != null && primary.isReady()) {
            primary.sendRequest(
                    writes.createUnregistration().setGroupId(getGroupId()),
                    (response, nowNanos) -> {},
                    core.getNowNanos());
        }
        failAllCalls(Failures.CLIENT_CLOSED);
    }

    void sendCalls() {
        sendCalls(core.getNowNanos());
    }

    /** Sends what may be sent. Runs no completion, so every caller may use it. */
    private void sendCalls(long nowNanos) {
        if (core.isClosed()) {
            return;
        }
        if (writes.needsRegistration() && !registering) {
            enqueueRegistration(nowNanos);
        }
        for (Call call = peekSendable(nowNanos); call != null; call = peekSendable(nowNanos)) {
            if (call.kind != Call.Kind.RENEWAL && locator.isWaitingForBatch(call, nowNanos)) {
                return;
            }
            NodeConnection primary = locator.acquirePrimary(nowNanos);
            if (primary == null) {
                return;
            }
            Request.Builder request =
                    call.requestFactory == null ? writes.createAttempt(call) : call.requestFactory.get();
            long requestId = primary.sendRequest(request.setGroupId(getGroupId()), call, nowNanos);
            Objects.requireNonNull(call.queue).markSent(call, requestId, nowNanos);
            if (call.kind == Call.Kind.RENEWAL) {
                core.wakeAt(renewalTimeout.getDeadlineNanos(call));
            }
        }
    }

    private @Nullable Call peekSendable(long nowNanos) {
        NodeConnection primary = locator.getPrimary();
        Call call = renewals.peekSendable(core, primary, nowNanos);
        if (call == null) {
            call = writes.peekSendable(core, primary, nowNanos);
        }
        if (call == null) {
            call = openingStreams.peekSendable(core, primary, nowNanos);
        }
        return call != null ? call : reads.peekSendable(core, primary, nowNanos);
    }

    /** Returns true if the core may drop this channel, which then adds itself again at its next use. */
    boolean detachIfUnused() {
        boolean mustKeepClientId = hadUnknownOutcome && getGroupId() != 0;
        if (!usedSinceSweep && !mustKeepClientId && !hasPendingCalls() && establishedStreams.isEmpty()) {
            addedToCore = false;
            locator.forgetPrimary();
        }
        usedSinceSweep = false;
        return !addedToCore;
    }

    private void addToCore() {
        usedSinceSweep = true;
        if (!addedToCore) {
            addedToCore = true;
            core.addChannel(this);
        }
    }

    private CallQueue getQueue(Call call) {
        return switch (call.kind) {
            case RENEWAL -> renewals;
            case WRITE -> writes.getQueue();
            case READ -> reads;
            case STREAM -> openingStreams;
        };
    }

    private void enqueueCall(Call call, long nowNanos) {
        getQueue(call).add(call, nowNanos);
        nextDeadlineNanos = Math.min(nextDeadlineNanos, call.deadlineNanos);
        core.wakeAt(nextDeadlineNanos);
    }

    /** A repeated registration only leaves an unused client-table entry, so it is retried like a read. */
    private void enqueueRegistration(long nowNanos) {
        registering = true;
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
                        List<Call> calls = new ArrayList<>();
                        writes.getQueue().collectCalls(calls);
                        failCalls(calls, failure);
                    }
                });
        enqueueCall(
                Call.createRead(this, writes::createRegistrationStep, completion)
                        .withDeadline(nowNanos + 10 * Durations.SECOND_NANOS),
                nowNanos);
    }

    private void handleFailure(Call call, CallQueue queue, Failure failure, long nowNanos) {
        releaseAttempt(call, queue);
        switch (failure.getCode()) {
            case NOT_PRIMARY, UNAVAILABLE, OUTCOME_UNKNOWN -> {
                call.outcomeUnknown |= call.kind == Call.Kind.WRITE && failure.getCode() == FailureCode.OUTCOME_UNKNOWN;
                scheduleRetry(call, queue);
                locator.onRejected(failure, nowNanos);
            }
            case OVERLOADED, OUT_OF_ORDER -> {
                // Only the first pending write cannot blame a predecessor for OUT_OF_ORDER; it must not retry in a
                // loop.
                if (failure.getCode() == FailureCode.OVERLOADED || call == queue.getHead()) {
                    queue.recordOverload(core, failure, nowNanos);
                    locator.setLastProblem(failure.getMessage());
                }
                scheduleRetry(call, queue);
                locator.onPrimaryServing(hasAttemptsInFlight(), nowNanos);
            }
            case NAMESPACE_NOT_FOUND -> {
                scheduleRetry(call, queue);
                locator.retireGroup();
            }
            case CLIENT_EVICTED -> {
                // The pause keeps a full client table from causing a loop of registrations.
                writes.getQueue().recordOverload(core, failure, nowNanos);
                List<Call> failedCalls =
                        call.kind == Call.Kind.WRITE ? writes.recoverFromEviction(this::endAttempt) : List.of(call);
                locator.onPrimaryServing(hasAttemptsInFlight(), nowNanos);
                failCalls(failedCalls, failure);
            }
            default -> {
                call.outcomeUnknown &= !WritePipeline.isExecutedResult(failure.getCode());
                locator.onPrimaryServing(hasAttemptsInFlight(), nowNanos);
                failCalls(List.of(call), failure);
            }
        }
    }

    private void scheduleRetry(Call call, CallQueue queue) {
        if (call.kind == Call.Kind.WRITE) {
            writes.drainAndResend();
        } else {
            queue.remove(call);
            enqueueCall(call, core.getNowNanos());
        }
    }

    /** Renewals and streams are few, and are worth a late attempt. */
    private void shedLateCalls(long nowNanos) {
        shedLateCalls(reads, nowNanos);
        shedLateCalls(writes.getQueue(), nowNanos);
    }

    private void shedLateCalls(CallQueue queue, long nowNanos) {
        Call nextUnsent = queue.getNextUnsent();
        if (nextUnsent != null && locator.mayPacerHaveDelayed(nextUnsent, nowNanos)) {
            // The calls wait for a batch, not for capacity, and the round trip is that of a past stall.
            return;
        }
        List<Call> lateCalls = queue.listLateCalls(locator.getPrimary(), nowNanos);
        if (!lateCalls.isEmpty()) {
            failCalls(lateCalls, getOverloadFailure());
        }
    }

    private Failure getOverloadFailure() {
        if (overloadFailure == null) {
            overloadFailure = Failures.create(
                    FailureCode.UNAVAILABLE,
                    "namespace '" + name + "' is overloaded, and cannot answer within the timeout");
        }
        return overloadFailure;
    }

    private void checkRenewalTimeout(long nowNanos) {
        Call renewal = renewals.getHead();
        if (renewal == null || renewal.requestId == 0) {
            return;
        }
        long deadlineNanos = renewalTimeout.getDeadlineNanos(renewal);
        NodeConnection primary = Objects.requireNonNull(locator.getPrimary());
        if (nowNanos < deadlineNanos) {
            core.wakeAt(deadlineNanos);
        } else if (nowNanos >= renewalTimeout.getFinalDeadlineNanos(renewal)
                || primary.getLossDetector().hasRecentLoss(nowNanos)) {
            renewalTimeout.recordTimeout();
            primary.failAfterTimeout("no response to a session renewal");
        } else {
            core.wakeAt(nowNanos + LossDetector.POLL_INTERVAL_NANOS);
        }
    }

    private void expireCalls(long nowNanos) {
        List<Call> expiredCalls = new ArrayList<>();
        long earliestNanos = NEVER;
        List<Call> calls = listCalls();
        for (Call call : calls) {
            if (call.deadlineNanos <= nowNanos) {
                expiredCalls.add(call);
            } else {
                earliestNanos = Math.min(earliestNanos, call.deadlineNanos);
            }
        }
        long intervalNanos = Math.min(
                MIN_SCAN_INTERVAL_NANOS + (calls.size() - expiredCalls.size()) * SCAN_INTERVAL_PER_CALL_NANOS,
                MAX_SCAN_INTERVAL_NANOS);
        nextDeadlineNanos = Math.max(earliestNanos, nowNanos + intervalNanos);
        if (!expiredCalls.isEmpty()) {
            failCalls(
                    expiredCalls,
                    Failures.create(
                            FailureCode.UNAVAILABLE,
                            "timeout elapsed for namespace '" + name + "': " + locator.describeProblem()));
        }
    }

    /** Removes all {@code calls} before the first completion runs, so that no completion can cause one to be sent. */
    private void failCalls(List<Call> calls, Failure failure) {
        for (Call call : calls) {
            call.outcomeUnknown |= call.kind == Call.Kind.WRITE && call.requestId != 0;
            hadUnknownOutcome |= call.outcomeUnknown;
            endAttempt(call);
            removeCall(call);
        }
        for (Call call : calls) {
            call.completion.onFailure(call.outcomeUnknown ? Failures.toOutcomeUnknown(failure) : failure);
        }
    }

    /** Stops waiting for the attempt in flight, if there is one. */
    private void endAttempt(Call call) {
        if (call.requestId != 0) {
            if (call.kind == Call.Kind.STREAM) {
                sendStreamControl(call, Request.newBuilder().setCancelStream(Empty.getDefaultInstance()));
            }
            releaseAttempt(call, Objects.requireNonNull(call.queue));
        }
    }

    private void releaseAttempt(Call call, CallQueue queue) {
        Objects.requireNonNull(locator.getPrimary()).releaseRequest(call.requestId);
        queue.markAttemptEnded(call);
    }

    private void sendStreamControl(Call call, Request.Builder request) {
        Objects.requireNonNull(locator.getPrimary())
                .sendMessage(
                        request.setId(call.requestId).setGroupId(getGroupId()).build());
    }

    private void removeCall(Call call) {
        if (call.queue != null) {
            call.queue.remove(call);
        }
        if (call.admitted) {
            call.admitted = false;
            core.releaseCall();
        }
    }

    boolean hasPendingCalls() {
        return !(reads.isEmpty() && writes.getQueue().isEmpty() && renewals.isEmpty() && openingStreams.isEmpty());
    }

    private boolean hasAttemptsInFlight() {
        return reads.getInFlightCount()
                        + writes.getQueue().getInFlightCount()
                        + renewals.getInFlightCount()
                        + openingStreams.getInFlightCount()
                > 0;
    }

    private List<Call> listCalls() {
        List<Call> calls = new ArrayList<>();
        renewals.collectCalls(calls);
        writes.getQueue().collectCalls(calls);
        reads.collectCalls(calls);
        openingStreams.collectCalls(calls);
        establishedStreams.collectCalls(calls);
        return calls;
    }

    private Failure createGroupEndedFailure(long groupId) {
        return Failures.create(
                FailureCode.NAMESPACE_NOT_FOUND,
                "group " + groupId + " of namespace '" + name + "' was deleted or replaced");
    }
}
