package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.codec.ClientRequest;
import org.jspecify.annotations.Nullable;

/** An admitted request until its response, or a stream until its end. */
public final class OpenRequest extends QueuedRequest {
    /** An operation of a transaction is a protobuf message on every member, and costs about two flat puts. */
    private static final int WEIGHT_PER_OPERATION = 2;

    public final GroupCaller caller;

    /** 0 once a stream is established, as it lives too long to count as load. */
    int weight;

    /** Set while it counts toward that limit. */
    @Nullable
    InFlightLimit inFlightLimit;

    /** See {@link InFlightLimit}. */
    int limitGeneration;

    /** Set if the request has taken a token, and its client repeats it with a release ticket after FENCED. */
    @Nullable
    RequestThrottle chargingThrottle;

    public boolean open = true;

    OpenRequest(ClientRequest request, GroupCaller caller, int weight, long arrivalNanos) {
        super(request, getQueueWeight(request, weight), arrivalNanos);
        this.caller = caller;
        this.weight = weight;
    }

    /** The memory of {@code request} has {@code weight}. One written KiB costs about as much as a small request. */
    private static int getQueueWeight(ClientRequest request, int weight) {
        if (request.getBodyCase() != Request.BodyCase.WRITE) {
            return weight;
        }
        int operationCount = request instanceof ClientRequest.General(Request message)
                ? message.getWrite().getCommand().getTxn().getSuccessCount()
                : 1;
        return 2 * weight - 1 + WEIGHT_PER_OPERATION * Math.max(0, operationCount - 1);
    }

    /** A forwarding member has one key for each writer, like a direct connection. */
    @Override
    protected Object getBacklogKey() {
        return caller.getSource().isForwardingMember() && request.getBodyCase() == Request.BodyCase.WRITE
                ? WriteNumbers.of(request).clientId()
                : caller;
    }

    @Override
    protected boolean isOpen() {
        return open;
    }

    @Override
    boolean isLocal() {
        return caller.isNode();
    }

    public void refuse(Failure refusal) {
        caller.sendFailure(request.id(), refusal);
    }
}
