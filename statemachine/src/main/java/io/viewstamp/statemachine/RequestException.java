package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;

/** Ends a request with a typed failure. Whoever throws it has changed no state, or the change is rolled back. */
final class RequestException extends RuntimeException {
    private static final int OVERLOAD_RETRY_DELAY_MILLIS = 10;

    private final Failure failure;

    RequestException(FailureCode code, String message) {
        this(Failure.newBuilder().setCode(code).setMessage(message).build());
    }

    RequestException(Failure failure) {
        super(failure.getMessage(), null, false, false);
        this.failure = failure;
    }

    Failure getFailure() {
        return failure;
    }

    static RequestException newOverloaded(String message) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.OVERLOADED)
                .setMessage(message)
                .setRetryDelayMillis(OVERLOAD_RETRY_DELAY_MILLIS)
                .build());
    }
}
