package io.viewstamp.server.admission;

import io.viewstamp.statemachine.codec.ClientRequest;

/** The group that a {@link GroupCaller} addresses. */
public interface CallerListener {
    void onRequest(ClientRequest request, int weight, long arrivalNanos, GroupCaller caller);

    void onCallerWritable(GroupCaller caller);

    void onCallerClosed(GroupCaller caller);
}
