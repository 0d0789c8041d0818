package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Limits the rate of one kind of request to one group, with a token bucket. Requests above the rate wait briefly, and their
 * clients take turns. Immediate refusals would give the tokens to the client that retries most often.
 *
 * <p>Every limited request takes a token. So that a resignation need not wait behind its client's puts, those may take theirs
 * from one reserve, which refills by taking turns like a client.
 */
public final class RequestThrottle {
    /** The bucket holds the tokens of this period. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Bounds how long the requests that other members have admitted can stop those of this one. */
    private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MIN_RETRY_DELAY_MILLIS = 20;

    /** A client pauses all its writes for the retry delay, also a resignation. */
    private static final int MAX_RETRY_DELAY_MILLIS = 100;

    static final int RESERVE_TOKEN_COUNT = 32;

    /** Bounds the burst that the credits of cancelled calls allow. */
    private static final int MAX_RETRY_CREDIT_COUNT = 256;

    /** The key of the reserve's turns, whose backlog is empty. */
    private static final Object RESERVE = new Object();

    private record WaitingRequest(OpenRequest open, boolean needsToken) {}

    private final String limitName;
    private final LongSupplier clock;
    private final Consumer<OpenRequest> output;

    /** In the order of their turns. The first request of a backlog needs a token. */
    private final SequencedMap<Object, ArrayDeque<WaitingRequest>> backlogsByClient = new LinkedHashMap<>();

    private int reserveTokenCount = RESERVE_TOKEN_COUNT;

    /** The tokens of etcd writes that were refused as FENCED. Each admits one write with a release ticket. */
    private int retryCreditCount;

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
        return backlogsByClient.isEmpty();
    }

    /** Returns false if every request may bypass this throttle. */
    public boolean isActive() {
        return requestsPerSecond > 0 || !isIdle();
    }

    public void addRequest(OpenRequest request, Object client) {
        backlogsByClient.computeIfAbsent(client, _ -> new ArrayDeque<>()).add(new WaitingRequest(request, true));
        admitRequests();
    }

    /**
     * Keeps the order of a request that needs no token, and returns false if it may proceed at once. If it {@code isUrgent},
     * the waiting requests of {@code client} precede it now, provided that the reserve has their tokens.
     */
    public boolean tryDelayUnlimitedRequest(OpenRequest request, Object client, boolean isUrgent) {
        ArrayDeque<WaitingRequest> backlog = backlogsByClient.get(client);
        if (backlog == null) {
            return false;
        }
        if (!isUrgent || backlog.size() > reserveTokenCount) {
            backlog.add(new WaitingRequest(request, false));
            return true;
        }
        backlogsByClient.remove(client);
        backlogsByClient.putIfAbsent(RESERVE, new ArrayDeque<>(0));
        for (WaitingRequest waiting : backlog) {
            reserveTokenCount -= waiting.needsToken() ? 1 : 0;
            output.accept(waiting.open());
        }
        return false;
    }

    void addRetryCredit() {
        retryCreditCount = Math.min(MAX_RETRY_CREDIT_COUNT, retryCreditCount + 1);
    }

    private boolean hasRetryCredit(WaitingRequest waiting) {
        return retryCreditCount > 0
                && waiting.needsToken()
                && waiting.open().request.releaseTicket() != 0;
    }

    /** Takes the tokens for requests that another member has admitted. */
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
        for (Iterator<ArrayDeque<WaitingRequest>> backlogs =
                        backlogsByClient.values().iterator();
                backlogs.hasNext(); ) {
            ArrayDeque<WaitingRequest> backlog = backlogs.next();
            // The writes behind a refused one would be out of order.
            if (!backlog.isEmpty() && isLate(backlog.getFirst().open(), nowNanos)) {
                backlogs.remove();
                Failure refusal = createRefusal(nowNanos);
                backlog.forEach(waiting -> waiting.open().refuse(refusal));
            }
        }
    }

    private static boolean isLate(OpenRequest request, long nowNanos) {
        return nowNanos - request.arrivalNanos > Math.min(MAX_WAIT_NANOS, request.getMaxWaitNanos());
    }

    private void admitRequests() {
        while (!isIdle() && (requestsPerSecond == 0 || fullNanos - clock.getAsLong() <= BURST_NANOS)) {
            Map.Entry<Object, ArrayDeque<WaitingRequest>> turn = backlogsByClient.pollFirstEntry();
            if (turn.getKey().equals(RESERVE) ? refillReserve() : runTurn(turn.getValue())) {
                backlogsByClient.put(turn.getKey(), turn.getValue());
            }
        }
    }

    /** Returns true if the reserve needs another turn. */
    private boolean refillReserve() {
        takeTokens(1);
        return ++reserveTokenCount < RESERVE_TOKEN_COUNT;
    }

    /** Returns true if {@code backlog} needs another turn. */
    private boolean runTurn(ArrayDeque<WaitingRequest> backlog) {
        do {
            admitRequest(backlog.remove());
        } while (!backlog.isEmpty() && (!backlog.getFirst().needsToken() || hasRetryCredit(backlog.getFirst())));
        return !backlog.isEmpty();
    }

    private void admitRequest(WaitingRequest waiting) {
        OpenRequest request = waiting.open();
        if (!request.open) {
            return;
        }
        if (hasRetryCredit(waiting)) {
            retryCreditCount--;
        } else if (waiting.needsToken()) {
            if (request.request.confirmedRevision() != 0 || request.request.releaseTicket() != 0) {
                request.chargingThrottle = this;
            }
            takeTokens(1);
            admittedCount++;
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
