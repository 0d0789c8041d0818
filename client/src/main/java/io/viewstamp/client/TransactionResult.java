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
        TxnOperationResult result = results.get(operationIndex);
        if (!result.hasRange()) {
            throw new IllegalArgumentException(
                    "operationIndex=" + operationIndex + " is " + result.getBodyCase() + ", not a get");
        }
        return result.getRange().getKeyValuesList().stream().map(Entry::from).toList();
    }
}
