package io.viewstamp.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Visits the operations of all branches of a transaction, nested ones included. */
public final class TxnOperations {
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
        return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
                .anyMatch(operation -> operation.hasTxn()
                        ? containsOperation(operation.getTxn(), condition)
                        : condition.test(operation));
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
