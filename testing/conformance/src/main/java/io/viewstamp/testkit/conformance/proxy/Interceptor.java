package io.viewstamp.testkit.conformance.proxy;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;

/** Decides what a {@link WireProxy} does with each message. The threads of all connections call it concurrently. */
public interface Interceptor {
    Interceptor FORWARD = new Interceptor() {};

    default void onRequest(ProxiedConnection connection, Request request) {
        connection.sendToNode(request);
    }

    /** {@code request} is the default instance for an unsolicited response. */
    default void onResponse(ProxiedConnection connection, Request request, Response response) {
        connection.sendToClient(response);
    }
}
