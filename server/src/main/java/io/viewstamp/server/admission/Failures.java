package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import org.jspecify.annotations.Nullable;

/** Builds the failure responses that the node itself sends. */
public final class Failures {
    private static final int OVERLOAD_RETRY_DELAY_MILLIS = 20;

    private Failures() {}

    public static Response createFailure(long requestId, FailureCode code, String message) {
        return createFailure(requestId, code, message, null);
    }

    public static Response createFailure(long requestId, FailureCode code, String message, @Nullable Route route) {
        Failure.Builder failure = Failure.newBuilder().setCode(code).setMessage(message);
        if (route != null) {
            failure.setRoute(route);
        }
        if (code == FailureCode.OVERLOADED) {
            failure.setRetryDelayMillis(OVERLOAD_RETRY_DELAY_MILLIS);
        }
        return Response.newBuilder().setId(requestId).setFailure(failure).build();
    }

    public static Response createOverloaded(long requestId, Failure refusal) {
        return Response.newBuilder()
                .setId(requestId)
                .setFailure(refusal.toBuilder().setRetryDelayMillis(OVERLOAD_RETRY_DELAY_MILLIS))
                .build();
    }

    public static Response createOverloaded(long requestId, String message) {
        return createFailure(requestId, FailureCode.OVERLOADED, message);
    }

    public static Failure createOverloaded(String message) {
        return createOverloaded(0, message).getFailure();
    }

    public static Response createRedirect(long requestId, String nodeName, long groupId, @Nullable Route route) {
        String message = "node " + nodeName + " is not the serving primary of group " + groupId;
        return createFailure(requestId, FailureCode.NOT_PRIMARY, message, route);
    }
}
