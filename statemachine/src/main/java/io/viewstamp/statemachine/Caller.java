package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.ClientResponse;

/** One connection as the services of one event loop see it; the same instance for all its requests. */
public interface Caller {
    /** Queues a response; does nothing once the connection is closed. Never calls back into the service. */
    void send(Response response);

    default void send(ClientResponse response) {
        send(response.toMessage());
    }

    /** Returns false while the send buffer is full. Streams then pause until {@link GroupService#onCallerWritable}. */
    boolean isWritable();

    /** Returns false while the responses queued for all connections exceed the node's budget. No notification follows. */
    default boolean hasBufferCapacity() {
        return true;
    }

    /** Returns false once a response to {@code requestId} would be discarded. */
    default boolean isRequestOpen(long requestId) {
        return true;
    }

    /** Returns true for a node's control plane, which may send lifecycle commands. */
    boolean isNode();

    default void sendFailure(Request request, Failure failure) {
        sendFailure(request.getId(), failure);
    }

    default void sendFailure(long requestId, Failure failure) {
        send(Response.newBuilder().setId(requestId).setFailure(failure).build());
    }
}
