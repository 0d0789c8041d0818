package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.statemachine.codec.GetBatch;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Limits the rate of one kind of request to one group, with a token bucket. Requests above the rate wait briefly, and their
 * clients take turns. Immediate refusals would give the tokens to the client that retries most often.
 */
public final class RequestThrottle {
    /** The bucket holds the tokens of this period. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Bounds how long requests that did not wait for a token can stop the others. */
    private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MIN_RETRY_DELAY_MILLIS = 20;

    /** A client pauses all its writes for the retry delay, also a resignation. */
    private static final int MAX_RETRY_DELAY_MILLIS = 100;

    private record WaitingRequest(OpenRequest open, boolean needsToken) {}

    /** The waiting requests of one client. The first of them needs a token. */
    private static final class Backlog {
        final ArrayDeque<WaitingRequest> requests = new ArrayDeque<>();

        /** The requests that were admitted before their turns, which the client's next turns pay for. */
        int owedTokenCount;
    }

    private final String limitName;
    private final LongSupplier clock;
    private final Consumer<OpenRequest> output;
    private final SequencedMap<Object, Backlog> backlogsByClient = new LinkedHashMap<>();

    /** The clients that owe tokens and have no waiting request. They pay only while no request waits. */
    private final SequencedMap<Object, Backlog> idleDebtsByClient = new LinkedHashMap<>();

    /** 0 without a limit. */
    private long requestsPerSecond;

    /** The time at which the bucket will be full. */
    private long fullNanos;

    private long admittedCount;

    /** {@code output} receives the admitted requests, and those of one client in their order. */
    public RequestThrottle(String limitName, LongSupplier clock, Consumer<OpenRequest> output) {
        this.limitName = limitName;
        this.clock = clock;
        this.output = output;
    }

    public void setRate(long newRequestsPerSecond) {
        if (newRequestsPerSecond != requestsPerSecond) {
            requestsPerSecond = newRequestsPerSecond;
            fullNanos = clock.getAsLong();
        }
    }

    public boolean isIdle() {
        return backlogsByClient.isEmpty() && idleDebtsByClient.isEmpty();
    }

    /** Returns false if every request may bypass this throttle. */
    public boolean isActive() {
        return requestsPerSecond > 0 || !isIdle();
    }

    public void addRequest(OpenRequest request, Object client) {
        Backlog backlog = backlogsByClient.computeIfAbsent(
                client, _ -> Objects.requireNonNullElseGet(idleDebtsByClient.remove(client), Backlog::new));
        backlog.requests.add(new WaitingRequest(request, true));
        admitRequests();
    }

    /**
     * Keeps the order of a request that needs no token, and returns false if it may proceed at once. The waiting requests
     * of {@code client} then precede it without tokens, unless the client has yet to pay for earlier ones.
     */
    public boolean tryDelayUnlimitedRequest(OpenRequest request, Object client) {
        Backlog backlog = backlogsByClient.get(client);
        if (backlog == null) {
            return false;
        }
        if (backlog.owedTokenCount > 0) {
            backlog.requests.add(new WaitingRequest(request, false));
            return true;
        }
        backlogsByClient.remove(client);
        while (!backlog.requests.isEmpty()) {
            WaitingRequest waiting = backlog.requests.remove();
            backlog.owedTokenCount += waiting.needsToken() ? 1 : 0;
            output.accept(waiting.open());
        }
        retainDebt(client, backlog);
        return false;
    }

    private void retainDebt(Object client, Backlog emptyBacklog) {
        if (emptyBacklog.owedTokenCount > 0) {
            idleDebtsByClient.put(client, emptyBacklog);
        }
    }

    /** Takes the tokens for requests that were admitted without one. */
    public void chargeDebt(long requestCount) {
        long maxFullNanos = Math.max(fullNanos, clock.getAsLong() + MAX_DEBT_NANOS);
        takeTokens(requestCount);
        fullNanos = Math.min(fullNanos, maxFullNanos);
    }

    /** Returns the number of requests that have taken a token since the previous call. */
    public long pollAdmittedCount() {
        long count = admittedCount;
        admittedCount = 0;
        return count;
    }

    public void tick() {
        admitRequests();
        long nowNanos = clock.getAsLong();
        for (Iterator<Map.Entry<Object, Backlog>> backlogs =
                        backlogsByClient.entrySet().iterator();
                backlogs.hasNext(); ) {
            Map.Entry<Object, Backlog> entry = backlogs.next();
            Backlog backlog = entry.getValue();
            OpenRequest first = backlog.requests.getFirst().open();
            // The writes behind a refused one would be out of order.
            if (nowNanos - first.arrivalNanos > Math.min(MAX_WAIT_NANOS, first.getTimeoutNanos() / 2)) {
                retainDebt(entry.getKey(), backlog);
                backlogs.remove();
                Failure refusal = createRefusal(nowNanos);
                while (!backlog.requests.isEmpty()) {
                    OpenRequest request = backlog.requests.remove().open();
                    request.caller.sendFailure(request.request.id(), refusal);
                }
            }
        }
    }

    private void admitRequests() {
        while (!isIdle() && (requestsPerSecond == 0 || fullNanos - clock.getAsLong() <= BURST_NANOS)) {
            Map.Entry<Object, Backlog> turn =
                    (backlogsByClient.isEmpty() ? idleDebtsByClient : backlogsByClient).pollFirstEntry();
            Backlog backlog = turn.getValue();
            if (backlog.owedTokenCount > 0) {
                backlog.owedTokenCount--;
                takeTokens(1);
            } else {
                do {
                    admitRequest(backlog.requests.remove());
                } while (!backlog.requests.isEmpty()
                        && !backlog.requests.getFirst().needsToken());
            }
            if (backlog.requests.isEmpty()) {
                retainDebt(turn.getKey(), backlog);
            } else {
                backlogsByClient.put(turn.getKey(), backlog);
            }
        }
    }

    private void admitRequest(WaitingRequest waiting) {
        OpenRequest request = waiting.open();
        if (!request.open) {
            return;
        }
        if (waiting.needsToken()) {
            int requestCount = request.request instanceof GetBatch batch ? batch.getSize() : 1;
            takeTokens(requestCount);
            admittedCount += requestCount;
        }
        output.accept(request);
    }

    private void takeTokens(long count) {
        if (requestsPerSecond > 0) {
            fullNanos = Math.max(fullNanos, clock.getAsLong()) + TimeUnit.SECONDS.toNanos(count) / requestsPerSecond;
        }
    }

    private Failure createRefusal(long nowNanos) {
        long delayMillis = TimeUnit.NANOSECONDS.toMillis(fullNanos - BURST_NANOS - nowNanos);
        int retryDelayMillis = Math.clamp(delayMillis, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
        return Failure.newBuilder()
                .setCode(FailureCode.OVERLOADED)
                .setReason(FailureReason.RATE_LIMITED)
                .setMessage("the namespace has reached its limit of " + limitName + "=" + requestsPerSecond
                        + "; retry after " + retryDelayMillis + " ms")
                .setRetryDelayMillis(retryDelayMillis)
                .build();
    }
}
