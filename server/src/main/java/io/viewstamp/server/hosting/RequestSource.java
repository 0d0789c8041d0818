package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** A client connection or the control plane, as one replica loop sees it. Used on that loop only. */
abstract class RequestSource {
    private final Long2ObjectMap<GroupCaller> callers = new Long2ObjectOpenHashMap<>(2);

    /** Never calls back into a service. */
    abstract void send(Response response);

    abstract boolean isWritable();

    abstract boolean isNode();

    abstract int getFeatureLevel();

    /** Returns true for another member, which has admitted the requests, and which knows the view. */
    boolean isForwardingMember() {
        return false;
    }

    /** Ends the connection because its client has violated the protocol. */
    abstract void abort(String detail);

    /** Returns the callers by group id. */
    final Long2ObjectMap<GroupCaller> getCallers() {
        return callers;
    }

    final void notifyWritable() {
        List.copyOf(callers.values()).forEach(caller -> caller.getRequests().onCallerWritable(caller));
    }

    final void notifyClosed() {
        List.copyOf(callers.values()).forEach(caller -> caller.getRequests().onCallerClosed(caller));
    }
}
