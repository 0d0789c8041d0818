package io.viewstamp.server.admission;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** A client connection or the control plane, as one replica loop sees it. Used on that loop only. */
public abstract class RequestSource {
    /** An operation of a transaction is a protobuf message on every member, and costs about two flat puts. */
    private static final int WEIGHT_PER_OPERATION = 2;

    private final Long2ObjectMap<GroupCaller> callers = new Long2ObjectOpenHashMap<>(2);

    /** Never calls back into a service. */
    public abstract void send(ClientResponse response);

    public final void send(Response response) {
        send(ClientResponse.fromMessage(response));
    }

    public abstract boolean isWritable();

    public boolean hasBufferCapacity() {
        return true;
    }

    public abstract boolean isNode();

    /** Returns true for a client that is told the view, and so can be served by a backup without taking it for the primary. */
    public boolean acceptsAnyMember() {
        return true;
    }

    /** Returns true for another member, which has admitted the requests, and which knows the view. */
    public boolean isForwardingMember() {
        return false;
    }

    /** Returns true for a source that stands for many connections, and has kept each within its share. */
    public boolean hasManyClients() {
        return isForwardingMember();
    }

    /** Returns the part of a queue's quantum that {@code request} uses, whose memory has {@code weight}. One written KiB costs about as much as a small request. */
    public int getQueueWeight(ClientRequest request, int weight) {
        if (request.getBodyCase() != Request.BodyCase.WRITE) {
            return weight;
        }
        int operationCount = request instanceof ClientRequest.General(Request message)
                ? message.getWrite().getCommand().getTxn().getSuccessCount()
                : 1;
        return 2 * weight - 1 + WEIGHT_PER_OPERATION * Math.max(0, operationCount - 1);
    }

    /** The group has stopped, or this source has closed. */
    public void onCallerRemoved(long groupId) {}

    /** Ends the connection because its client has violated the protocol. */
    public abstract void abort(String detail);

    /** Returns the callers by group id. */
    public final Long2ObjectMap<GroupCaller> getCallers() {
        return callers;
    }

    public final void notifyWritable() {
        List.copyOf(callers.values()).forEach(caller -> caller.getListener().onCallerWritable(caller));
    }

    public final void notifyClosed() {
        List.copyOf(callers.values()).forEach(caller -> caller.getListener().onCallerClosed(caller));
    }
}
