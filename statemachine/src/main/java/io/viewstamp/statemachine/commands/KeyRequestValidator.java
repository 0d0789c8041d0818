package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.RequestChecks.checkLimit;
import static io.viewstamp.statemachine.RequestChecks.checkSize;
import static io.viewstamp.statemachine.RequestChecks.newInvalidArgument;
import static io.viewstamp.statemachine.elections.ElectionRequestValidator.validateElectionName;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** The checks of reads, puts, deletions and transactions that need no state. */
public final class KeyRequestValidator {
    public static final int MAX_TXN_DEPTH = 16;

    /** Comparisons and operations of all branches together; a flat transaction within its limits cannot exceed it. */
    private static final int MAX_TXN_ELEMENT_COUNT = 3 * Limits.MAX_TXN_OPERATIONS;

    private KeyRequestValidator() {}

    static void validatePut(PutRequest request) {
        validateKeyAndValue(request.getKey().size(), request.getValue());
        if (request.getKeepValue() && !request.getValue().isEmpty()) {
            throw newInvalidArgument("value is provided together with keep_value");
        }
        if (request.getKeepSession() && request.getSessionId() != 0) {
            throw newInvalidArgument("session_id is provided together with keep_session");
        }
    }

    public static void validateKeyAndValue(int keyBytes, ByteString value) {
        validateKeyRange(keyBytes, 0);
        checkSize("value", value.size(), Limits.MAX_VALUE_BYTES);
    }

    public static void validateKeyRange(ByteString key, ByteString rangeEnd) {
        validateKeyRange(key.size(), rangeEnd.size());
    }

    private static void validateKeyRange(int keyBytes, int rangeEndBytes) {
        if (keyBytes == 0 && rangeEndBytes == 0) {
            throw newInvalidArgument("key is empty");
        }
        // The next page starts at the last key followed by a zero byte.
        checkSize("key", keyBytes, Limits.MAX_KEY_BYTES + (rangeEndBytes == 0 ? 0 : 1));
        checkSize("range_end", rangeEndBytes, Limits.MAX_KEY_BYTES + 1);
    }

    public static void validateRange(RangeRequest request) {
        validateKeyRange(request.getKey(), request.getRangeEnd());
        checkBounds("limit", request.getLimit(), 0, Long.MAX_VALUE);
        checkBounds("revision", request.getRevision(), 0, Long.MAX_VALUE);
        if (request.getSortTarget() == RangeRequest.SortTarget.UNRECOGNIZED) {
            throw newInvalidArgument("sort_target=" + request.getSortTargetValue() + " is unknown");
        }
    }

    private record Mutation(KeyRange range, boolean isPut) {
        boolean conflictsWith(Mutation other) {
            return (isPut && other.range.containsKey(range.start))
                    || (other.isPut && range.containsKey(other.range.start));
        }
    }

    /** Returns true if any branch of {@code request} contains a put or a deletion. */
    public static boolean validateTxn(TxnRequest request) {
        checkLimit(
                "comparison and operation count of the transaction", countElements(request, 1), MAX_TXN_ELEMENT_COUNT);
        return !validateBranches(request).isEmpty();
    }

    private static int countElements(TxnRequest request, int depth) {
        checkLimit("transaction depth", depth, MAX_TXN_DEPTH);
        checkLimit("comparison count", request.getComparesCount(), Limits.MAX_TXN_OPERATIONS);
        return request.getComparesCount()
                + countElements(request.getSuccessList(), depth)
                + countElements(request.getFailureList(), depth);
    }

    private static int countElements(List<TxnOperation> branch, int depth) {
        checkLimit("operation count", branch.size(), Limits.MAX_TXN_OPERATIONS);
        int count = branch.size();
        for (TxnOperation operation : branch) {
            count += operation.hasTxn() ? countElements(operation.getTxn(), depth + 1) : 0;
        }
        return count;
    }

    private static List<Mutation> validateBranches(TxnRequest request) {
        request.getComparesList().forEach(KeyRequestValidator::validateCompare);
        // The two branches exclude each other, so their mutations cannot conflict.
        List<Mutation> mutations = validateBranch(request.getSuccessList());
        mutations.addAll(validateBranch(request.getFailureList()));
        return mutations;
    }

    private static List<Mutation> validateBranch(List<TxnOperation> branch) {
        List<Mutation> mutations = new ArrayList<>();
        for (TxnOperation operation : branch) {
            List<Mutation> added = validateOperation(operation);
            for (Mutation earlier : mutations) {
                if (added.stream().anyMatch(earlier::conflictsWith)) {
                    throw new RequestException(
                            FailureCode.INVALID_ARGUMENT,
                            FailureReason.DUPLICATE_KEY,
                            "duplicate key: the transaction puts a key that it also puts or deletes");
                }
            }
            mutations.addAll(added);
        }
        return mutations;
    }

    private static List<Mutation> validateOperation(TxnOperation operation) {
        return switch (operation.getBodyCase()) {
            case RANGE -> {
                validateRange(operation.getRange());
                yield List.of();
            }
            case PUT, INCREMENT -> {
                PutRequest put = TxnOperations.getLargestPut(operation);
                validatePut(put);
                yield List.of(new Mutation(KeyRange.of(put.getKey(), ByteString.EMPTY), true));
            }
            case DELETE_RANGE -> {
                DeleteRangeRequest request = operation.getDeleteRange();
                validateKeyRange(request.getKey(), request.getRangeEnd());
                yield List.of(new Mutation(KeyRange.of(request.getKey(), request.getRangeEnd()), false));
            }
            case TXN -> validateBranches(operation.getTxn());
            case BODY_NOT_SET -> throw newInvalidArgument("operation has no known body");
        };
    }

    private static void validateCompare(Compare compare) {
        if (compare.hasFence()) {
            validateElectionName(compare.getFence().getElection());
            return;
        }
        validateKeyRange(compare.getKey(), compare.getRangeEnd());
        if (compare.getTargetCase() == Compare.TargetCase.TARGET_NOT_SET) {
            throw newInvalidArgument("comparison has no known target");
        }
        if (compare.getOperator() == Compare.Operator.UNRECOGNIZED) {
            throw newInvalidArgument("operator=" + compare.getOperatorValue() + " is unknown");
        }
    }
}
