package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;

/** Ends a request with a typed failure. Whoever throws it has changed no state, or the change is rolled back. */
public final class RequestException extends RuntimeException {
    private static final int OVERLOAD_RETRY_DELAY_MILLIS = 10;
    private static final int CLIENT_LIMIT_RETRY_DELAY_MILLIS = 1000;

    private final Failure failure;

    public RequestException(FailureCode code, String message) {
        this(Failure.newBuilder().setCode(code).setMessage(message).build());
    }

    public RequestException(FailureCode code, FailureReason reason, String message) {
        this(Failure.newBuilder()
                .setCode(code)
                .setReason(reason)
                .setMessage(message)
                .build());
    }

    public RequestException(Failure failure) {
        super(failure.getMessage(), null, false, false);
        this.failure = failure;
    }

    public Failure getFailure() {
        return failure;
    }

    /** The failure is final, because a client that repeats a request holds back its later ones, such as a resignation. */
    public static RequestException newClientLimitExceeded(String limitName, long limit) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.QUOTA_EXCEEDED)
                .setReason(FailureReason.CLIENT_LIMITED)
                .setMessage("the client has reached the namespace's limit of " + limitName + "=" + limit
                        + "; close one, or retry after " + CLIENT_LIMIT_RETRY_DELAY_MILLIS + " ms")
                .setRetryDelayMillis(CLIENT_LIMIT_RETRY_DELAY_MILLIS)
                .build());
    }

    public static RequestException newOverloaded(String message) {
        return newOverloaded(FailureReason.FAILURE_REASON_UNSPECIFIED, message);
    }

    public static RequestException newOverloaded(FailureReason reason, String message) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.OVERLOADED)
                .setReason(reason)
                .setMessage(message)
                .setRetryDelayMillis(OVERLOAD_RETRY_DELAY_MILLIS)
                .build());
    }
}
