package io.viewstamp.server.admission;

import io.viewstamp.protocol.Request;

/** The group that a {@link GroupCaller} addresses. */
public interface CallerListener {
    void onRequest(Request request, int weight, long arrivalNanos, GroupCaller caller);

    void onCallerWritable(GroupCaller caller);

    void onCallerClosed(GroupCaller caller);
}
