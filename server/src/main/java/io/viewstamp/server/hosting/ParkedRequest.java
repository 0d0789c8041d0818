package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Request;

/** An admitted request that has waited since {@code parkedNanos} to be dispatched. */
record ParkedRequest(Request request, int weight, GroupCaller caller, long parkedNanos) {
    /** False once the caller has cancelled the request or disconnected. */
    boolean isOpen() {
        return caller.isOpen(request.getId());
    }
}
