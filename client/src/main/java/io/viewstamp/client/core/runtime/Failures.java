package io.viewstamp.client.core.runtime;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.Limits;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Builds the failures that originate in the client. */
public final class Failures {
    public static final Failure CLIENT_CLOSED = create(FailureCode.UNAVAILABLE, "the client is closed");

    /** Reserves bytes for ids and numbers, whose size varies between attempts; all attempts must fit or none. */
    private static final int MAX_BODY_BYTES = Limits.MAX_REQUEST_BYTES - 128;

    private Failures() {}

    public static Failure create(FailureCode code, String message) {
        return Failure.newBuilder().setCode(code).setMessage(message).build();
    }

    /** Returns the failure of a call whose timeout has elapsed, with the reason of its last {@code problem}. */
    public static Failure createTimeout(String description, Failure problem) {
        return create(FailureCode.UNAVAILABLE, description + ": " + problem.getMessage()).toBuilder()
                .setReason(problem.getReason())
                .build();
    }

    /** Returns the failure to report for {@code failure} after an attempt that may have been applied. */
    public static Failure toOutcomeUnknown(Failure failure) {
        return create(FailureCode.OUTCOME_UNKNOWN, "the operation may have been applied: " + failure.getMessage());
    }

    /** Returns the failure for a name that UTF-8 cannot encode, so that a node would see another name, or null. */
    public static @Nullable Failure checkName(String parameter, String name) {
        return StandardCharsets.UTF_8.newEncoder().canEncode(name)
                ? null
                : create(FailureCode.INVALID_ARGUMENT, parameter + "=" + name + " contains an unpaired surrogate");
    }

    /** Returns the failure for a message that a node would refuse to read, or null. */
    public static @Nullable Failure checkRequestSize(MessageLite message) {
        int sizeBytes = message.getSerializedSize();
        return sizeBytes <= MAX_BODY_BYTES
                ? null
                : create(
                                FailureCode.LIMIT_EXCEEDED,
                                "request of " + sizeBytes + " bytes exceeds the limit of " + MAX_BODY_BYTES + " bytes")
                        .toBuilder()
                        .setReason(FailureReason.REQUEST_TOO_LARGE)
                        .build();
    }
}
