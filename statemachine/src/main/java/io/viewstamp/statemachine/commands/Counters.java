package io.viewstamp.statemachine.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.IncrementRequest;
import io.viewstamp.protocol.IncrementResponse;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.work.WorkBudget;

/** Increments keys whose values are decimal integers. */
final class Counters {
    /** Bounds the work of parsing, and leaves room for padding. */
    private static final int MAX_VALUE_BYTES = 64;

    private Counters() {}

    static IncrementResponse incrementKey(
            NamespaceState state, IncrementRequest request, ResponseLimit limit, WorkBudget budget) {
        byte[] record = state.keys.tree.get(request.getKey().toByteArray());
        long sum = addDelta(record == null ? 0 : parseValue(Records.getValue(record)), request.getDelta());
        PutRequest put = PutRequest.newBuilder()
                .setKey(request.getKey())
                .setValue(ByteString.copyFromUtf8(Long.toString(sum)))
                .setKeepSession(record != null)
                .build();
        Transaction.putKey(state, put, false, limit, budget);
        return IncrementResponse.newBuilder().setValue(sum).build();
    }

    private static long parseValue(ByteString value) {
        if (value.size() > MAX_VALUE_BYTES) {
            throw createValueFailure(value);
        }
        try {
            // Latin-1 has only the ASCII digits, so the result does not depend on the JDK's Unicode version.
            return Long.parseLong(value.toString(ISO_8859_1).trim());
        } catch (NumberFormatException _) {
            throw createValueFailure(value);
        }
    }

    private static RequestException createValueFailure(ByteString value) {
        return new RequestException(
                FailureCode.FAILED_PRECONDITION,
                "the incremented key has a value of " + value.size() + " bytes that is not a 64-bit decimal integer");
    }

    private static long addDelta(long value, long delta) {
        try {
            return Math.addExact(value, delta);
        } catch (ArithmeticException _) {
            throw new RequestException(
                    FailureCode.FAILED_PRECONDITION,
                    "delta=" + delta + " takes the incremented key beyond the range of a 64-bit integer");
        }
    }
}
