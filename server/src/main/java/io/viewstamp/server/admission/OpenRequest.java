package io.viewstamp.server.admission;

import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.concurrent.TimeUnit;

/** An admitted request until its response, or a stream until its end. */
public final class OpenRequest {
    public final ClientRequest request;
    public final GroupCaller caller;
    public final long arrivalNanos;

    /** 0 once a stream is established, as it lives too long to count as load. */
    int weight;

    public long queueDelayNanos;
    public boolean open = true;

    OpenRequest(ClientRequest request, GroupCaller caller, int weight, long arrivalNanos) {
        this.request = request;
        this.caller = caller;
        this.weight = weight;
        this.arrivalNanos = arrivalNanos;
    }

    int getQueueWeight() {
        return caller.getSource().getQueueWeight(request, weight);
    }

    long getTimeoutNanos() {
        long timeoutMillis = Integer.toUnsignedLong(request.timeoutMillis());
        return timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }

    public void refuseAsOverloaded(String message) {
        caller.send(Failures.createOverloaded(request.id(), message));
    }
}
