package io.viewstamp.client;

import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.Arrays;
import java.util.List;

/** An atomic, immutable {@code when(conditions).then(operations).otherwise(operations)}. */
public record Transaction(TxnRequest request) {
    /** Starts a transaction whose {@link #then} branch runs if all {@code conditions} hold. */
    public static Transaction when(Condition... conditions) {
        return new Transaction(TxnRequest.newBuilder()
                .addAllCompares(
                        Arrays.stream(conditions).map(Condition::compare).toList())
                .build());
    }

    /** Returns a transaction without conditions. */
    public static Transaction of(Operation... operations) {
        return when().then(operations);
    }

    public Transaction then(Operation... operations) {
        return new Transaction(
                request.toBuilder().addAllSuccess(unwrapOperations(operations)).build());
    }

    public Transaction otherwise(Operation... operations) {
        return new Transaction(
                request.toBuilder().addAllFailure(unwrapOperations(operations)).build());
    }

    private static List<TxnOperation> unwrapOperations(Operation[] operations) {
        return Arrays.stream(operations).map(Operation::operation).toList();
    }
}
