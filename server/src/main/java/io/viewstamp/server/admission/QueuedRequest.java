package io.viewstamp.server.admission;

import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.concurrent.TimeUnit;

/** What a {@link RequestQueue} knows of a request. */
public abstract class QueuedRequest {
    /** A client with a backlog sends calls that have little time left. Refusing each of them would starve it. */
    private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    public final ClientRequest request;
    public final long arrivalNanos;

    /** The estimated cost of its execution, in small requests. */
    public final int queueWeight;

    /** The time from the arrival to the latest attempt to dispatch it. */
    public long queueDelayNanos;

    /** Its client was refused recently, and goes first. */
    boolean goesFirst;

    protected QueuedRequest(ClientRequest request, int queueWeight, long arrivalNanos) {
        this.request = request;
        this.queueWeight = queueWeight;
        this.arrivalNanos = arrivalNanos;
    }

    /** Identifies the client that takes turns. The requests with one key keep their order. */
    protected abstract Object getBacklogKey();

    /** Returns false once the request has ended in the queue, as when its connection has closed. */
    protected boolean isOpen() {
        return true;
    }

    /** Returns true for a request of this node's own control plane, whose refusal would relieve no socket. */
    boolean isLocal() {
        return false;
    }

    /** Returns the longest wait after which the rest of the timeout suffices for the execution. */
    final long getMaxWaitNanos() {
        long thirdNanos = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(request.timeoutMillis())) / 3;
        return thirdNanos == 0 ? Long.MAX_VALUE : Math.clamp(MIN_WAIT_NANOS, thirdNanos, 2 * thirdNanos);
    }
}
