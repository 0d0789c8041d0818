package io.viewstamp.server.admission;

import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.ClientResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** A client connection or the control plane, as one replica loop sees it. Used on that loop only. */
public abstract class RequestSource {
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
