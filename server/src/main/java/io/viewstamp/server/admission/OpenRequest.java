package io.viewstamp.server.admission;

import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An admitted request until its response, or a stream until its end. */
public final class OpenRequest {
    public final ClientRequest request;
    public final GroupCaller caller;
    public final long arrivalNanos;

    /** 0 once a stream is established, as it lives too long to count as load. */
    int weight;

    /** The estimated cost of its execution, in small requests. */
    final int queueWeight;

    /** Set once that queue has dispatched it. */
    @Nullable
    RequestQueue queue;

    /** See {@link InFlightLimit}. */
    int limitGeneration;

    public long queueDelayNanos;
    public boolean open = true;

    OpenRequest(ClientRequest request, GroupCaller caller, int weight, long arrivalNanos) {
        this.request = request;
        this.caller = caller;
        this.weight = weight;
        this.arrivalNanos = arrivalNanos;
        this.queueWeight = caller.getSource().getQueueWeight(request, weight);
    }

    /** Identifies the client that takes turns. A forwarding member has one for each writer, like a direct connection. */
    Object getBacklogKey() {
        if (!isForwardedWrite()) {
            return caller;
        }
        return WriteNumbers.of(request).clientId();
    }

    /** Returns the weight that has arrived from its client in this iteration, or that it has pending through a member. */
    long countArrival(long iterationNumber) {
        // A member forwards the renewals of thousands of clients, which one quantum per iteration would not cover.
        if (caller.getSource().isForwardingMember() && request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS) {
            return queueWeight;
        }
        if (!isForwardedWrite()) {
            return caller.countArrival(queueWeight, iterationNumber);
        }
        WriteNumbers numbers = WriteNumbers.of(request);
        return queueWeight
                * Math.clamp(numbers.requestNumber() - numbers.lowestPendingNumber() + 1, 1L, Integer.MAX_VALUE);
    }

    private boolean isForwardedWrite() {
        return caller.getSource().isForwardingMember() && request.getBodyCase() == Request.BodyCase.WRITE;
    }

    long getTimeoutNanos() {
        return getTimeoutNanos(request);
    }

    static long getTimeoutNanos(ClientRequest request) {
        long timeoutMillis = Integer.toUnsignedLong(request.timeoutMillis());
        return timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }

    public void refuseAsOverloaded(String message) {
        caller.send(Failures.createOverloaded(request.id(), message));
    }
}
