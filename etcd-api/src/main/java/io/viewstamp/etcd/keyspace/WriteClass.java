package io.viewstamp.etcd.keyspace;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.List;

/**
 * A primary can delay the writes of one class while it admits those of another. Each class has its own write pipeline, because
 * a delayed write blocks its pipeline for all etcd clients of the event loop. A transaction has the last class, in the order of
 * declaration, of any of its operations.
 */
enum WriteClass {
    /** Also revocations. */
    DELETION(1, true),

    /** Its result contains values, whose size only the primary knows. */
    DELETION_WITH_VALUES(2, true),

    /** A deletion with a large request. */
    LARGE_DELETION(6, true),

    /** Leases, locks, other small and conditional writes of ephemeral keys, and compactions. */
    LEASE(3, false),

    /** Small and unconditional writes of ephemeral keys, which a namespace's limit on writes delays. */
    EPHEMERAL(5, false),

    SMALL(0, false),

    /** Large, or possibly large with the values that it copies or returns. */
    LARGE(4, false);

    /** Leaves room for overheads and results within the 16 KiB up to which a primary counts a write as small. */
    private static final int MAX_SMALL_COMMAND_BYTES = 6 * 1024;

    private static final int MAX_SMALL_ELEMENT_COUNT = 16;

    final int pipelineIndex;

    /** A primary that admits only releases may admit a write of this class. */
    final boolean isRelease;

    WriteClass(int pipelineIndex, boolean isRelease) {
        this.pipelineIndex = pipelineIndex;
        this.isRelease = isRelease;
    }

    /** A ticket would expire behind the backlog of a rate limit, so the writes that have one use a second pipeline. */
    int getPipelineIndex(boolean hasTicket) {
        return hasTicket && this != LEASE ? pipelineIndex + values().length : pipelineIndex;
    }

    static WriteClass classifyCommand(Command command) {
        WriteClass writeClass = switch (command.getBodyCase()) {
            case PUT -> classifyPut(command.getPut(), false);
            case DELETE_RANGE -> classifyDeletion(command.getDeleteRange());
            case TXN -> classifyTxn(command.getTxn());
            case REVOKE_SESSION -> DELETION;
            default -> LEASE;
        };
        return command.getSerializedSize() > MAX_SMALL_COMMAND_BYTES ? writeClass.toLargeClass() : writeClass;
    }

    private WriteClass toLargeClass() {
        return isRelease ? LARGE_DELETION : LARGE;
    }

    private static WriteClass classifyTxn(TxnRequest txn) {
        WriteClass txnClass = DELETION;
        for (List<TxnOperation> branch : List.of(txn.getSuccessList(), txn.getFailureList())) {
            for (TxnOperation operation : branch) {
                WriteClass operationClass = switch (operation.getBodyCase()) {
                    case PUT -> classifyPut(operation.getPut(), txn.getComparesCount() > 0);
                    case DELETE_RANGE -> classifyDeletion(operation.getDeleteRange());
                    case RANGE -> classifyRange(operation.getRange());
                    case TXN -> classifyTxn(operation.getTxn());
                    case INCREMENT, BODY_NOT_SET -> SMALL;
                };
                txnClass = operationClass.compareTo(txnClass) > 0 ? operationClass : txnClass;
            }
        }
        int elementCount = txn.getComparesCount() + txn.getSuccessCount() + txn.getFailureCount();
        return elementCount > MAX_SMALL_ELEMENT_COUNT ? txnClass.toLargeClass() : txnClass;
    }

    private static WriteClass classifyPut(PutRequest put, boolean isConditional) {
        // The rewrite of a recipe copies the value of a lock's key, which is normally as small as the recipe's own put.
        if (put.getReturnPrevious() || (put.getKeepValue() && !put.getReacquiresLock())) {
            return LARGE;
        }
        return put.getSessionId() == 0 ? SMALL : isConditional ? LEASE : EPHEMERAL;
    }

    private static WriteClass classifyDeletion(DeleteRangeRequest deletion) {
        return deletion.getReturnPrevious() ? DELETION_WITH_VALUES : DELETION;
    }

    private static WriteClass classifyRange(RangeRequest range) {
        if (range.getRevision() != 0 || (!range.getRangeEnd().isEmpty() && range.getLimit() != 1)) {
            return LARGE;
        }
        return range.getKeysOnly() ? DELETION : DELETION_WITH_VALUES;
    }
}
