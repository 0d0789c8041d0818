package io.viewstamp.statemachine;

import io.viewstamp.protocol.FailureCode;

/** The checks of single values from which the validation of requests is composed. */
public final class RequestChecks {
    private RequestChecks() {}

    public static void checkLimit(String name, long value, long limit) {
        if (value > limit) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED, name + " is " + value + ", above the limit of " + limit);
        }
    }

    public static void checkBounds(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw newInvalidArgument(name + "=" + value + " is outside [" + min + ", " + max + "]");
        }
    }

    public static RequestException newInvalidArgument(String message) {
        return new RequestException(FailureCode.INVALID_ARGUMENT, message);
    }
}
