package io.viewstamp.server.admission;

import io.viewstamp.protocol.Request;

/** Classifies requests for admission. */
public final class RequestKinds {
    private RequestKinds() {}

    /** Returns true for a request that refers to a stream and has no response of its own. */
    public static boolean isStreamControl(Request request) {
        return request.hasCancelStream() || request.hasRequestProgress();
    }

    public static boolean hasPriority(Request request) {
        return request.hasRenewSessions() || request.hasWatchGrants();
    }
}
