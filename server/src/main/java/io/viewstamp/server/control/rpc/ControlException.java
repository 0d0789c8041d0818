package io.viewstamp.server.control.rpc;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;

/** An expected failure of a control operation, which travels to the caller as a {@link Failure}. */
public final class ControlException extends RuntimeException {
    private final Failure failure;

    public ControlException(Failure failure) {
        super(failure.getMessage(), null, false, false);
        this.failure = failure;
    }

    public ControlException(FailureCode code, String message) {
        this(Failure.newBuilder().setCode(code).setMessage(message).build());
    }

    public Failure getFailure() {
        return failure;
    }

    public FailureCode getCode() {
        return failure.getCode();
    }

    /** Returns true if repeating the operation may succeed without any other change. */
    boolean isRetryable() {
        return switch (getCode()) {
            case NOT_PRIMARY, OUTCOME_UNKNOWN, OVERLOADED, UNAVAILABLE -> true;
            default -> false;
        };
    }

    /** Returns a retryable failure under {@code code}, prefixed with {@code context}, and any other unchanged. */
    public ControlException explainIfRetryable(FailureCode code, String context) {
        return isRetryable() ? new ControlException(code, context + ": " + failure.getMessage()) : this;
    }
}
