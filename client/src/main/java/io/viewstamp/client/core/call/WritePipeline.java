package io.viewstamp.client.core.call;

import io.viewstamp.client.core.routing.Member;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the writes to one group and decides which to send. The group executes them in number order and once each.
 *
 * <p>After a rejection, later writes in flight can only be answered with OUT_OF_ORDER. The pipeline therefore sends
 * nothing until they have been answered, and then resends all of them in order. For the same reason, all writes
 * in flight use one member.
 */
final class WritePipeline {
    /** How long an open attempt on a node that answers pings may delay the registration of an evicted client. */
    private static final long DECIDING_RESPONSE_TIMEOUT_NANOS = 5 * Durations.SECOND_NANOS;

    private final CallQueue queue = new CallQueue();

    /** 0 while unregistered. */
    private long clientId;

    private long nextRequestNumber = 1;
    private boolean draining;
    private @Nullable Member currentMember;

    /** Unregisters an evicted client id; precedes the next registration. */
    private Request.@Nullable Builder pendingUnregistration;

    /** True for the failures that the state machine stores as the result of a request number. */
    static boolean isExecutedResult(FailureCode code) {
        return switch (code) {
            case FENCED,
                    SETTINGS_CHANGED,
                    QUOTA_EXCEEDED,
                    SESSION_NOT_FOUND,
                    NOT_FOUND,
                    ALREADY_EXISTS,
                    INSTANCE_REPLACED,
                    INSTANCE_IN_USE,
                    COMPACTED,
                    FUTURE_REVISION,
                    FAILED_PRECONDITION,
                    INVALID_ARGUMENT,
                    LIMIT_EXCEEDED -> true;
            default -> false;
        };
    }

    /** Returns the next step toward a client id. Its answer goes to {@link #completeRegistrationStep}. */
    Request.Builder createRegistrationStep() {
        if (pendingUnregistration != null) {
            return pendingUnregistration;
        }
        return Request.newBuilder()
                .setWrite(Write.newBuilder()
                        .setCommand(Command.newBuilder().setRegisterClient(Empty.getDefaultInstance())));
    }

    CallQueue getQueue() {
        return queue;
    }

    /** A registration waits for the end of a pause, during which a full client table would evict the new id again. */
    boolean needsRegistration(ClientRuntime runtime, long nowNanos) {
        return clientId == 0
                && !queue.isEmpty()
                && (pendingUnregistration != null || !queue.isPaused(runtime, nowNanos));
    }

    /** {@code newClientId} is 0 in the answer to an unregistration. */
    void completeRegistrationStep(long newClientId) {
        clientId = newClientId;
        pendingUnregistration = null;
    }

    /** True while the response to an open attempt may still show whether the first write executed before an eviction. */
    boolean awaitsDecidingResponse(long nowNanos) {
        Call head = queue.getHead();
        if (head == null || head.outcomeUnknown || head.openAttempts == null) {
            return false;
        }
        for (Attempt attempt = head.openAttempts; attempt != null; attempt = attempt.previous) {
            if (attempt.member.connection.isUnresponsive()
                    || nowNanos - attempt.sentNanos >= DECIDING_RESPONSE_TIMEOUT_NANOS) {
                return false;
            }
        }
        return true;
    }

    /**
     * Handles CLIENT_EVICTED like {@link #discardClientId}. The group may have evicted only a result, so the id is
     * unregistered first; otherwise a delayed attempt could execute after the writes of the next id.
     */
    List<Call> recoverFromEviction(Consumer<Call> endAttempt) {
        Request.Builder unregistration = createUnregistration();
        List<Call> uncertainWrites = discardClientId(endAttempt);
        pendingUnregistration = unregistration;
        return uncertainWrites;
    }

    void drainAndResend() {
        draining = true;
    }

    boolean hasUnsentCalls() {
        return clientId != 0 && (draining ? !queue.isEmpty() : queue.hasUnsentCalls());
    }

    @Nullable
    Call peekSendable(ClientRuntime runtime, Member member, long nowNanos) {
        if (clientId == 0 || ((draining || member != currentMember) && queue.getInFlightCount() > 0)) {
            return null;
        }
        currentMember = member;
        if (draining) {
            draining = false;
            queue.rewind(nowNanos);
        }
        Call call = queue.peekSendable(runtime, nowNanos);
        boolean outsideWindow = call != null
                && call.requestNumber == 0
                && nextRequestNumber - getLowestPendingNumber() >= Limits.MAX_PENDING_WRITES_PER_CLIENT;
        return outsideWindow ? null : call;
    }

    /** Builds an attempt of {@code call}. Numbering at the first attempt leaves no gap for a write that is never sent. */
    Write createAttempt(Call call) {
        if (call.requestNumber == 0) {
            call.requestNumber = nextRequestNumber++;
        }
        return createWrite(call.requestNumber, getLowestPendingNumber(), Objects.requireNonNull(call.command));
    }

    boolean isRegisteredAndIdle() {
        return clientId != 0 && queue.isEmpty();
    }

    /** Returns the request that abandons every number used so far and frees the client-table entry. */
    Request.Builder createUnregistration() {
        Command command = Command.newBuilder()
                .setUnregisterClient(Empty.getDefaultInstance())
                .build();
        return Request.newBuilder().setWrite(createWrite(nextRequestNumber, nextRequestNumber, command));
    }

    /**
     * Discards the client id, which is void. Ends all attempts, and returns the writes that may have executed under it;
     * the caller must fail those. The others are sent again under the next client id.
     */
    List<Call> discardClientId(Consumer<Call> endAttempt) {
        List<Call> uncertainWrites = new ArrayList<>();
        // No write executes while a lower pending number has not, so one definite rejection covers all later writes.
        boolean followsRejectedWrite = false;
        for (Call call = queue.getHead(); call != null; call = call.next) {
            followsRejectedWrite |= !call.mayBeApplied();
            call.outcomeUnknown |= !followsRejectedWrite;
            endAttempt.accept(call);
            call.requestNumber = 0;
            if (call.outcomeUnknown) {
                uncertainWrites.add(call);
            }
        }
        clientId = 0;
        pendingUnregistration = null;
        nextRequestNumber = 1;
        draining = true;
        return uncertainWrites;
    }

    private Write createWrite(long requestNumber, long lowestPendingNumber, Command command) {
        return Write.newBuilder()
                .setClientId(clientId)
                .setRequestNumber(requestNumber)
                .setLowestPendingNumber(lowestPendingNumber)
                .setCommand(command)
                .build();
    }

    private long getLowestPendingNumber() {
        Call head = queue.getHead();
        return head == null || head.requestNumber == 0 ? nextRequestNumber : head.requestNumber;
    }
}
