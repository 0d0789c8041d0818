package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;

/** One connection as the services of one event loop see it; the same instance for all its requests. */
public interface Caller {
    /** Queues a response; does nothing once the connection is closed. Never calls back into the service. */
    void send(Response response);

    /** Returns false while the send buffer is full. Streams then pause until {@link GroupService#onCallerWritable}. */
    boolean isWritable();

    /** Returns true for a node's control plane, which may send lifecycle commands. */
    boolean isNode();

    default void sendFailure(Request request, Failure failure) {
        send(Response.newBuilder().setId(request.getId()).setFailure(failure).build());
    }
}
