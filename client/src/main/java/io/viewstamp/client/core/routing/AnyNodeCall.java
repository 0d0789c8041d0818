package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.connection.OpenRequest;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request that any node can answer. Tries one node after another until it has a result or its deadline passes. An attempt
 * that has timed out may still supply the result, or a slow node would have to outpace the timeout's growth.
 */
abstract class AnyNodeCall {
    private static final ExponentialBackoff ATTEMPT_TIMEOUT_NANOS =
            new ExponentialBackoff(200 * MILLISECOND_NANOS, 4 * SECOND_NANOS);
    private static final ExponentialBackoff RETRY_DELAY_NANOS =
            new ExponentialBackoff(20 * MILLISECOND_NANOS, 500 * MILLISECOND_NANOS);

    final ClientRuntime runtime;
    final long deadlineNanos;
    private final AnyNodeCalls calls;
    private final Completion completion;
    private final Map<OpenRequest, NodeConnection> lateAttempts = new LinkedHashMap<>();
    private List<String> addresses = List.of();
    private int attemptCount;
    private int timeoutCount;

    /** Consecutive nodes that refused the handshake. */
    private int refusalCount;

    private @Nullable NodeConnection connection;
    private @Nullable OpenRequest attempt;
    private long nextAttemptNanos;
    private boolean outcomeUnknown;
    private boolean finished;
    private @Nullable Failure lastError;
    private @Nullable Failure lastRefusal;

    AnyNodeCall(AnyNodeCalls calls, long deadlineNanos, Completion completion) {
        this.calls = calls;
        this.runtime = calls.runtime;
        this.deadlineNanos = deadlineNanos;
        this.completion = completion;
    }

    abstract Request.Builder createRequest(long nowNanos);

    /** True if a healthy node answers at once, so that silence is a reason to ask another node. */
    abstract boolean hasImmediateResponse();

    abstract boolean changesState();

    /** True if the call fails once it has tried each of its nodes. */
    boolean isSinglePass() {
        return false;
    }

    /** Handles a response that is not a temporary failure: calls {@link #succeed}, {@link #fail} or {@link #retry}. */
    abstract void handleResponse(Response response, long nowNanos);

    /** Starts the call; sends nothing and completes nothing before the next timer. */
    public final void start() {
        start(calls.listCandidateAddresses(true));
    }

    /** As {@link #start()}, with only these nodes. */
    final void start(List<String> candidateAddresses) {
        addresses = candidateAddresses;
        calls.addCall(this);
        runtime.wakeAt(0);
    }

    final void cancel() {
        finished = true;
        endAttempt();
        lateAttempts.forEach((lateAttempt, target) -> target.releaseRequest(lateAttempt));
        calls.removeCall(this);
    }

    final void succeed(Response response) {
        cancel();
        completion.onSuccess(response);
    }

    final void fail(Failure failure) {
        if (!finished) {
            cancel();
            completion.onFailure(outcomeUnknown ? Failures.toOutcomeUnknown(failure) : failure);
        }
    }

    /** Continues with the next node after {@code delayNanos}, and backs off each time that all have been tried. */
    final void retry(String problem, long delayNanos, long nowNanos) {
        retry(Failures.create(FailureCode.UNAVAILABLE, problem), delayNanos, nowNanos);
    }

    private void retry(Failure problem, long delayNanos, long nowNanos) {
        endAttempt();
        lastError = problem;
        nextAttemptNanos = nowNanos + delayNanos;
        if (attemptCount % addresses.size() == 0) {
            nextAttemptNanos +=
                    RETRY_DELAY_NANOS.getJitteredDelay(attemptCount / addresses.size() - 1, runtime.getRandom());
        }
        runtime.wakeAt(nextAttemptNanos);
    }

    /** Sends the request again, to the node that has just responded. */
    final void resend(long nowNanos) {
        if (connection != null && attempt == null) {
            sendIfConnected(connection, nowNanos);
        }
    }

    final Failure getProblem() {
        if (lastError != null) {
            return lastError;
        }
        return Failures.create(
                FailureCode.UNAVAILABLE,
                "no response from " + (connection == null ? "any node" : "node " + connection.getAddress()));
    }

    final void onTimer(long nowNanos) {
        if (finished) {
            return;
        }
        if (runtime.isClosed()) {
            fail(Failures.CLIENT_CLOSED);
            return;
        }
        if (nowNanos >= deadlineNanos) {
            Failure problem = getProblem();
            // The last attempt may have gone to a dead endpoint, which says nothing about the cause.
            if (lastRefusal != null && !lastRefusal.getMessage().equals(problem.getMessage())) {
                problem = lastRefusal.toBuilder()
                        .setMessage(lastRefusal.getMessage() + "; last attempt: " + problem.getMessage())
                        .build();
            }
            fail(Failures.createTimeout("timeout elapsed", problem));
            return;
        }
        if (nowNanos >= nextAttemptNanos && connection != null && connection.isConnecting(nowNanos)) {
            // A handshake with each further node would multiply the load that delays this one.
            nextAttemptNanos = connection.getOverdueNanos(nowNanos);
        } else if (nowNanos >= nextAttemptNanos && attemptCount >= addresses.size() && isSinglePass()) {
            fail(getProblem());
            return;
        } else if (nowNanos >= nextAttemptNanos) {
            if (connection != null) {
                timeoutCount++;
                if (attempt != null) {
                    lateAttempts.put(attempt, connection);
                    connection.sendPing(nowNanos);
                    attempt = null;
                }
            }
            connection = calls.connections.getConnection(addresses.get(attemptCount++ % addresses.size()));
            nextAttemptNanos = nowNanos + ATTEMPT_TIMEOUT_NANOS.getJitteredDelay(timeoutCount, runtime.getRandom());
            sendIfConnected(connection, nowNanos);
        }
        runtime.wakeAt(Math.min(nextAttemptNanos, deadlineNanos));
    }

    final void onConnectionChanged(NodeConnection changed) {
        if (changed != connection) {
            return;
        }
        Failure failure = changed.getLastFailure();
        if (failure == null) {
            sendIfConnected(changed, runtime.getNowNanos());
            return;
        }
        refusalCount = isTemporary(failure.getCode()) ? 0 : refusalCount + 1;
        if (refusalCount >= addresses.size()) {
            fail(failure);
        } else {
            retry(failure, 0, runtime.getNowNanos());
        }
    }

    private void onResponse(int attemptNumber, Response response, long nowNanos) {
        if (attemptNumber != attemptCount) {
            if (!response.hasFailure()) {
                handleResponse(response, nowNanos);
            } else if (connection != null && attempt == null) {
                sendIfConnected(connection, nowNanos);
            }
            return;
        }
        attempt = null;
        refusalCount = 0;
        Failure failure = response.getFailure();
        if (isTemporary(failure.getCode())) {
            outcomeUnknown |= changesState() && failure.getCode() == FailureCode.OUTCOME_UNKNOWN;
            lastRefusal = failure;
            long delayNanos = Durations.fromUnsignedMillis(failure.getRetryDelayMillis());
            retry(failure, Math.max(delayNanos, RETRY_DELAY_NANOS.initialDelay()), nowNanos);
        } else if (failure.getCode() == FailureCode.UNSUPPORTED
                && (attemptCount < addresses.size() || lastRefusal != null)) {
            // Another node may be upgraded.
            retry(failure, 0, nowNanos);
        } else {
            handleResponse(response, nowNanos);
        }
    }

    private static boolean isTemporary(FailureCode code) {
        return switch (code) {
            case UNAVAILABLE, OVERLOADED, NOT_PRIMARY, OUTCOME_UNKNOWN -> true;
            default -> false;
        };
    }

    private void sendIfConnected(NodeConnection target, long nowNanos) {
        if (target.ensureConnected(nowNanos) && !awaitsLateResponse(target)) {
            int attemptNumber = attemptCount;
            attempt = OpenRequest.create(
                    hasImmediateResponse() ? OpenRequest.Kind.PROMPT : OpenRequest.Kind.LONG_RUNNING,
                    (response, receivedNanos) -> onResponse(attemptNumber, response, receivedNanos));
            target.sendRequest(createRequest(nowNanos), attempt, nowNanos);
            nextAttemptNanos = hasImmediateResponse()
                    ? Math.max(
                            nextAttemptNanos, nowNanos + target.getRoundTrips().getTimeoutNanos(nowNanos))
                    : NEVER;
        }
    }

    /** A second request would only add to the work of a slow node. */
    private boolean awaitsLateResponse(NodeConnection target) {
        return lateAttempts.keySet().stream().anyMatch(target::isOpen);
    }

    private void endAttempt() {
        if (connection != null && attempt != null) {
            connection.releaseRequest(attempt);
            connection.sendPing(runtime.getNowNanos());
            outcomeUnknown |= changesState();
        }
        connection = null;
        attempt = null;
    }
}
