package io.viewstamp.client;

import io.viewstamp.protocol.TxnOperationResult;
import java.util.List;

/**
 * The result of a {@link Transaction}.
 *
 * @param succeeded true if all conditions held
 * @param results one element per operation of the branch that ran
 */
public record TransactionResult(boolean succeeded, long revision, List<TxnOperationResult> results) {
    /** Returns what the get at {@code operationIndex} of the executed branch read. */
    public List<Entry> getEntries(int operationIndex) {
        return getResult(operationIndex, TxnOperationResult.BodyCase.RANGE, "a get")
                .getRange()
                .getKeyValuesList()
                .stream()
                .map(Entry::from)
                .toList();
    }

    /** Returns how many keys the deletion at {@code operationIndex} of the executed branch removed. */
    public long getDeletedCount(int operationIndex) {
        return getResult(operationIndex, TxnOperationResult.BodyCase.DELETE_RANGE, "a deletion")
                .getDeleteRange()
                .getDeletedCount();
    }

    /** Returns the value that the increment at {@code operationIndex} of the executed branch stored. */
    public long getIncrementedValue(int operationIndex) {
        return getResult(operationIndex, TxnOperationResult.BodyCase.INCREMENT, "an increment")
                .getIncrement()
                .getValue();
    }

    private TxnOperationResult getResult(int operationIndex, TxnOperationResult.BodyCase expected, String description) {
        TxnOperationResult result = results.get(operationIndex);
        if (result.getBodyCase() != expected) {
            throw new IllegalArgumentException(
                    "operationIndex=" + operationIndex + " is " + result.getBodyCase() + ", not " + description);
        }
        return result;
    }
}
