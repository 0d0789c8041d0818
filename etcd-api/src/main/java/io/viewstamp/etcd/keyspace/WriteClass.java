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
    DELETION(1),

    /** Its result contains values, whose size only the primary knows. */
    DELETION_WITH_VALUES(2),

    /** Leases, locks, other small and conditional writes of ephemeral keys, and compactions. */
    LEASE(3),

    /** Small and unconditional writes of ephemeral keys, which a namespace's limit on writes delays. */
    EPHEMERAL(5),

    SMALL(0),

    /** Large, or possibly large with the values that it copies or returns. */
    LARGE(4);

    /** Leaves room for overheads and results within the 16 KiB up to which a primary counts a write as small. */
    private static final int MAX_SMALL_COMMAND_BYTES = 6 * 1024;

    private static final int MAX_SMALL_ELEMENT_COUNT = 16;

    final int pipelineIndex;

    WriteClass(int pipelineIndex) {
        this.pipelineIndex = pipelineIndex;
    }

    static WriteClass classifyCommand(Command command) {
        if (command.getSerializedSize() > MAX_SMALL_COMMAND_BYTES) {
            return LARGE;
        }
        return switch (command.getBodyCase()) {
            case PUT -> classifyPut(command.getPut(), false);
            case DELETE_RANGE -> classifyDeletion(command.getDeleteRange());
            case TXN -> classifyTxn(command.getTxn());
            default -> LEASE;
        };
    }

    private static WriteClass classifyTxn(TxnRequest txn) {
        if (txn.getComparesCount() + txn.getSuccessCount() + txn.getFailureCount() > MAX_SMALL_ELEMENT_COUNT) {
            return LARGE;
        }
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
        return txnClass;
    }

    private static WriteClass classifyPut(PutRequest put, boolean isConditional) {
        if (put.getReturnPrevious() || put.getKeepValue()) {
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
