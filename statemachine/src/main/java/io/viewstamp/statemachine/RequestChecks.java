package io.viewstamp.statemachine;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;

/** The checks of single values from which the validation of requests is composed. */
public final class RequestChecks {
    private RequestChecks() {}

    public static void checkLimit(String name, long value, long limit) {
        if (value > limit) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED, name + " is " + value + ", above the limit of " + limit);
        }
    }

    public static void checkSize(String name, long sizeBytes, long maxBytes) {
        if (sizeBytes > maxBytes) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    FailureReason.REQUEST_TOO_LARGE,
                    name + " size in bytes is " + sizeBytes + ", above the limit of " + maxBytes);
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
