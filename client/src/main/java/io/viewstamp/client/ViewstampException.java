package io.viewstamp.client;

import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;

/** The failure of an operation: either a {@link NotAppliedException} or an {@link OutcomeUnknownException}. */
public abstract sealed class ViewstampException extends RuntimeException
        permits NotAppliedException, OutcomeUnknownException {
    private final Failure failure;

    ViewstampException(Failure failure) {
        super(failure.getMessage());
        this.failure = failure;
    }

    /** Returns the exception of the most specific type for {@code failure}. */
    public static ViewstampException from(Failure failure) {
        return switch (failure.getCode()) {
            case OUTCOME_UNKNOWN -> new OutcomeUnknownException(failure);
            case UNAVAILABLE, OVERLOADED, NOT_PRIMARY -> new UnavailableException(failure);
            case INVALID_ARGUMENT, LIMIT_EXCEEDED -> new InvalidArgumentException(failure);
            case FENCED -> new FencedException(failure);
            case COMPACTED -> new CompactedException(failure);
            case SESSION_NOT_FOUND -> new SessionEndedException(failure);
            case NAMESPACE_NOT_FOUND -> new NamespaceNotFoundException(failure);
            case QUOTA_EXCEEDED -> new QuotaExceededException(failure);
            default -> new NotAppliedException(failure);
        };
    }

    public static ViewstampException of(FailureCode code, String message) {
        return from(Failure.newBuilder().setCode(code).setMessage(message).build());
    }

    /** The stack of an I/O thread says nothing about the call, and under overload it is the largest cost of a failure. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return IoThreads.isCurrentThread() ? this : super.fillInStackTrace();
    }

    public FailureCode getCode() {
        return failure.getCode();
    }

    public Failure getFailure() {
        return failure;
    }
}
