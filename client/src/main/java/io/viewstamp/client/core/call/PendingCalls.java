package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;

import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.flow.CongestionWindow;
import io.viewstamp.client.core.routing.Member;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The unfinished calls of one namespace except renewals, by queue, and the end of their attempts. Sends no attempt itself. */
final class PendingCalls {
    /** The responses of this many small calls keep an etcd loop busy for about 2 ms. */
    private static final int MAX_ISOLATED_WEIGHT = 64;

    /** Bounds how often the calls are scanned while many of them time out. */
    private static final long MIN_SCAN_INTERVAL_NANOS = 5 * MILLISECOND_NANOS;

    private static final long MAX_SCAN_INTERVAL_NANOS = 50 * MILLISECOND_NANOS;
    private static final long SCAN_INTERVAL_PER_CALL_NANOS = MILLISECOND_NANOS / 10;

    final WritePipeline writes = new WritePipeline();
    private final ClientCore core;
    private final ClientRuntime runtime;
    private final LongSupplier groupId;
    private final CallQueue reads = new CallQueue();

    /** At most one call; separate, so that the writes that need it do not wait for a backlog of reads. */
    private final CallQueue registrations = new CallQueue();

    /** Streams until their first message; separate, so that a node's limit on streams does not pause reads. */
    private final CallQueue openingStreams = new CallQueue();

    /** Each has exactly one open attempt, and no queue. */
    private final Set<Call> establishedStreams = new LinkedHashSet<>();

    /** Such a write may still arrive, and only the present client id keeps it from executing after later ones. */
    private boolean hadUnknownOutcome;

    /** No deadline is earlier than this, apart from the scan interval. */
    private long nextDeadlineNanos = NEVER;

    PendingCalls(ClientCore core, LongSupplier groupId) {
        this.core = core;
        this.runtime = core.getRuntime();
        this.groupId = groupId;
    }

    boolean hadUnknownOutcome() {
        return hadUnknownOutcome;
    }

    boolean hasEstablishedStreams() {
        return !establishedStreams.isEmpty();
    }

    boolean hasQueuedCalls() {
        return !(reads.isEmpty() && writes.getQueue().isEmpty() && registrations.isEmpty() && openingStreams.isEmpty());
    }

    boolean hasUnsentCalls() {
        return reads.hasUnsentCalls()
                || writes.hasUnsentCalls()
                || registrations.hasUnsentCalls()
                || openingStreams.hasUnsentCalls();
    }

    CallQueue getQueue(Call call) {
        return getQueue(call.kind);
    }

    CallQueue getQueue(Call.Kind kind) {
        return switch (kind) {
            case RENEWAL -> throw new IllegalArgumentException("kind=RENEWAL has no queue");
            case WRITE -> writes.getQueue();
            case READ -> reads;
            case REGISTRATION -> registrations;
            case STREAM -> openingStreams;
        };
    }

    void enqueueCall(Call call, long nowNanos) {
        getQueue(call).add(call, nowNanos);
        nextDeadlineNanos = Math.min(nextDeadlineNanos, call.deadlineNanos);
        runtime.wakeAt(nextDeadlineNanos);
    }

    /** Returns the oldest of the calls that their queues permit. */
    @Nullable
    Call peekSendable(Member member, long nowNanos) {
        return selectOlder(
                selectOlder(peekSendableWrite(member, nowNanos), openingStreams.peekSendable(runtime, nowNanos)),
                exceedsIsolatedWeight(reads, nowNanos) ? null : reads.peekSendable(runtime, nowNanos));
    }

    private boolean exceedsIsolatedWeight(CallQueue queue, long nowNanos) {
        return queue.getInFlightWeight() >= MAX_ISOLATED_WEIGHT && core.isIsolatingNamespaces(nowNanos);
    }

    /**
     * Reads and writes meet the same queue in the node, but have a window each. Writes that keep that queue at its target would hold
     * the window of reads at its minimum, so only one batch of them overtakes a read.
     */
    private @Nullable Call peekSendableWrite(Member member, long nowNanos) {
        if (!registrations.isEmpty()) {
            return registrations.peekSendable(runtime, nowNanos);
        }
        Call write = exceedsIsolatedWeight(writes.getQueue(), nowNanos)
                ? null
                : writes.peekSendable(runtime, member, nowNanos);
        return write != null
                        && writes.getQueue().getInFlightCount() >= CongestionWindow.BATCH_SIZE
                        && reads.hasUnsentCallBefore(write)
                ? null
                : write;
    }

    /** A queue without a call in flight comes first, because it need not wait for the connection's window. */
    private @Nullable Call selectOlder(@Nullable Call first, @Nullable Call second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        boolean isSecondIdle = getQueue(second).getInFlightCount() == 0;
        if (isSecondIdle != (getQueue(first).getInFlightCount() == 0)) {
            return isSecondIdle ? second : first;
        }
        return second.queuedNanos < first.queuedNanos ? second : first;
    }

    void establishStream(Call call) {
        dequeueCall(call);
        releaseAdmission(call);
        call.deadlineNanos = NEVER;
        call.pinnedGroupId = groupId.getAsLong();
        establishedStreams.add(call);
    }

    /** Makes the call wait to be sent again. Its earlier attempts stay open, except a stream's. */
    void scheduleRetry(Call call) {
        if (call.kind == Call.Kind.WRITE) {
            writes.getQueue().markNotInFlight(call);
            writes.drainAndResend();
            return;
        }
        if (call.kind == Call.Kind.STREAM) {
            endAttempts(call);
        }
        dequeueCall(call);
        enqueueCall(call, runtime.getNowNanos());
    }

    /** Retries the calls that wait for a member which is {@code late}, and the streams of one which is {@code failed}. */
    void retryCalls(Predicate<Member> late, Predicate<Member> failed) {
        for (Call call : listCalls()) {
            if (call.attempt != null
                    ? late.test(call.attempt.member)
                    : call.queue == null && failed.test(Objects.requireNonNull(call.openAttempts).member)) {
                scheduleRetry(call);
            }
        }
    }

    int getInFlightCount() {
        return reads.getInFlightCount() + writes.getQueue().getInFlightCount();
    }

    /** Returns the first write that waits for a {@code late} member, or else the first such read, or null. */
    @Nullable
    Call findLateCall(Predicate<Member> late) {
        for (CallQueue queue : List.of(writes.getQueue(), reads)) {
            for (Call call = queue.getHead(); call != null; call = call.next) {
                if (call.attempt != null && late.test(call.attempt.member)) {
                    return call;
                }
            }
        }
        return null;
    }

    /** Reopens the established urgent streams of {@code member}. */
    void retryUrgentStreams(Member member) {
        for (Call call : listCalls()) {
            if (call.isUrgent && call.queue == null && Objects.requireNonNull(call.openAttempts).member == member) {
                scheduleRetry(call);
            }
        }
    }

    void onConnectionLost(NodeConnection connection) {
        for (Call call : listCalls()) {
            for (Attempt attempt = call.openAttempts; attempt != null; attempt = attempt.previous) {
                if (attempt.member.connection == connection) {
                    call.outcomeUnknown |= call.kind == Call.Kind.WRITE;
                    call.closeAttempt(attempt);
                    if (attempt == call.attempt || call.kind == Call.Kind.STREAM) {
                        scheduleRetry(call);
                    }
                }
            }
        }
    }

    /** Ends all attempts on the current group, and returns the calls that must not reach another. */
    List<Call> detachFromGroup() {
        List<Call> failedCalls = writes.discardClientId(this::endAttempts);
        for (Call call : listCalls()) {
            endAttempts(call);
            scheduleRetry(call);
            if (call.pinnedGroupId != 0 && !call.outcomeUnknown) {
                failedCalls.add(call);
            }
        }
        return failedCalls;
    }

    /** Returns the calls whose deadline has passed, and requests a wake-up for the others. */
    List<Call> listExpiredCalls(long nowNanos) {
        if (!hasQueuedCalls()) {
            nextDeadlineNanos = NEVER;
        }
        if (nowNanos < nextDeadlineNanos) {
            runtime.wakeAt(nextDeadlineNanos);
            return List.of();
        }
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
        runtime.wakeAt(nextDeadlineNanos);
        return expiredCalls;
    }

    /** Removes all {@code calls} before the first completion runs, so that no completion can cause one to be sent. */
    void failCalls(List<Call> calls, Failure failure) {
        for (Call call : calls) {
            call.outcomeUnknown = call.mayBeApplied();
            runtime.getMonitor().incrementCount(ClientCounter.FAILED_CALLS);
            hadUnknownOutcome |= call.outcomeUnknown;
            removeCall(call);
        }
        for (Call call : calls) {
            call.completion.onFailure(call.outcomeUnknown ? Failures.toOutcomeUnknown(failure) : failure);
        }
    }

    void removeCall(Call call) {
        endAttempts(call);
        dequeueCall(call);
        releaseAdmission(call);
    }

    private void releaseAdmission(Call call) {
        if (call.admitted) {
            call.admitted = false;
            core.releaseCall();
        }
    }

    private void dequeueCall(Call call) {
        if (call.queue != null) {
            call.queue.markNotInFlight(call);
            call.queue.remove(call);
        } else {
            establishedStreams.remove(call);
        }
    }

    /** Stops waiting for every attempt of the call. */
    void endAttempts(Call call) {
        if (call.queue != null) {
            call.queue.markNotInFlight(call);
        }
        for (Attempt attempt = call.openAttempts; attempt != null; attempt = call.openAttempts) {
            if (call.kind == Call.Kind.STREAM) {
                sendStreamControl(attempt, Request.newBuilder().setCancelStream(Empty.getDefaultInstance()));
                attempt.member.connection.releaseRequest(attempt);
            }
            call.closeAttempt(attempt);
        }
    }

    void requestProgress(Call call) {
        if (establishedStreams.contains(call)) {
            sendStreamControl(
                    Objects.requireNonNull(call.openAttempts),
                    Request.newBuilder().setRequestProgress(Empty.getDefaultInstance()));
        }
    }

    private void sendStreamControl(Attempt attempt, Request.Builder request) {
        attempt.member.connection.sendMessage(
                request.setId(attempt.id).setGroupId(groupId.getAsLong()).build());
    }

    List<Call> listCalls() {
        List<Call> calls = new ArrayList<>();
        writes.getQueue().collectCalls(calls);
        registrations.collectCalls(calls);
        reads.collectCalls(calls);
        openingStreams.collectCalls(calls);
        calls.addAll(establishedStreams);
        return calls;
    }
}
