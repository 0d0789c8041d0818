package io.viewstamp.protocol;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Visits the operations of all branches of a transaction, nested ones included. */
public final class TxnOperations {
    private static final ByteString LONGEST_COUNTER_VALUE = ByteString.copyFromUtf8(Long.toString(Long.MIN_VALUE));

    private TxnOperations() {}

    public static void forEachOperation(TxnRequest request, Consumer<TxnOperation> action) {
        for (List<TxnOperation> operations : List.of(request.getSuccessList(), request.getFailureList())) {
            for (TxnOperation operation : operations) {
                if (operation.hasTxn()) {
                    forEachOperation(operation.getTxn(), action);
                } else {
                    action.accept(operation);
                }
            }
        }
    }

    public static boolean containsOperation(TxnRequest txn, Predicate<TxnOperation> condition) {
        return containsOperation(txn.getSuccessList(), condition) || containsOperation(txn.getFailureList(), condition);
    }

    private static boolean containsOperation(List<TxnOperation> branch, Predicate<TxnOperation> condition) {
        for (TxnOperation operation : branch) {
            if (operation.hasTxn() ? containsOperation(operation.getTxn(), condition) : condition.test(operation)) {
                return true;
            }
        }
        return false;
    }

    /** Returns true for a put or an increment. */
    public static boolean storesValue(TxnOperation operation) {
        return operation.hasPut() || operation.hasIncrement();
    }

    /**
     * Returns the put of {@code operation}, or the largest put that its increment can amount to. Any other operation
     * gives an empty message.
     */
    public static PutRequest getLargestPut(TxnOperation operation) {
        return operation.hasIncrement()
                ? PutRequest.newBuilder()
                        .setKey(operation.getIncrement().getKey())
                        .setValue(LONGEST_COUNTER_VALUE)
                        .setKeepSession(true)
                        .build()
                : operation.getPut();
    }

    /** Returns the puts that {@code command} can execute, in any branch, and the largest put of each increment. */
    public static List<PutRequest> listPuts(Command command) {
        if (command.hasPut()) {
            return List.of(command.getPut());
        }
        List<PutRequest> puts = new ArrayList<>(0);
        forEachOperation(command.getTxn(), operation -> {
            if (storesValue(operation)) {
                puts.add(getLargestPut(operation));
            }
        });
        return puts;
    }

    /** Returns the deletions that {@code command} can execute, in any branch. */
    public static List<DeleteRangeRequest> listDeletions(Command command) {
        if (command.hasDeleteRange()) {
            return List.of(command.getDeleteRange());
        }
        List<DeleteRangeRequest> deletions = new ArrayList<>(0);
        forEachOperation(command.getTxn(), operation -> {
            if (operation.hasDeleteRange()) {
                deletions.add(operation.getDeleteRange());
            }
        });
        return deletions;
    }
}
