package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.PutResponse;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Executes the key operations of one request, which share one limit on the size of the response. */
final class Transaction {
    /** The bytes beyond the page size for the records that no page may omit: first keys and previous values. */
    private static final int RESPONSE_RESERVE_BYTES = 2 * 1024 * 1024;

    private final NamespaceState state;
    private final KeyStore keys;
    private long remainingBytes;

    Transaction(NamespaceState state) {
        this.state = state;
        this.keys = state.keys;
        this.remainingBytes = state.settings.getMaxResponseBytes();
    }

    RangeResponse readRange(RangeRequest request) {
        RangeView view = keys.getView(KeyRange.of(request.getKey(), request.getRangeEnd()), request.getRevision());
        RangeResponse.Builder response = RangeResponse.newBuilder().setRevision(keys.getPendingRevision());
        if (request.getCountOnly() || request.getWithCount()) {
            response.setCount(view.countRecords());
        }
        if (request.getCountOnly()) {
            return response.build();
        }
        if (request.getSortTarget() == RangeRequest.SortTarget.KEY) {
            view.scan(
                    request.getDescending(),
                    record -> !passesFilters(record, request) || addToPage(record, request, response));
            return response.build();
        }
        for (byte[] record : sortRecords(view, request)) {
            if (!addToPage(record, request, response)) {
                break;
            }
        }
        return response.build();
    }

    /** Returns the first {@code limit + 1} records, or all without a limit. Ties are in key order. */
    private static List<byte[]> sortRecords(RangeView view, RangeRequest request) {
        Comparator<byte[]> ascending = getSortOrder(request.getSortTarget());
        Comparator<byte[]> order =
                (request.getDescending() ? ascending.reversed() : ascending).thenComparing(Records::compareKeys);
        PriorityQueue<byte[]> lastFirst = new PriorityQueue<>(order.reversed());
        view.scan(false, record -> {
            boolean isFull = request.getLimit() != 0 && lastFirst.size() > request.getLimit();
            if (passesFilters(record, request) && (!isFull || order.compare(record, lastFirst.element()) < 0)) {
                if (isFull) {
                    lastFirst.remove();
                }
                lastFirst.add(record);
            }
            return true;
        });
        List<byte[]> records = new ArrayList<>(lastFirst);
        records.sort(order);
        return records;
    }

    private static Comparator<byte[]> getSortOrder(RangeRequest.SortTarget target) {
        return switch (target) {
            case VERSION -> Comparator.comparingLong(Records::getVersion);
            case CREATE_REVISION -> Comparator.comparingLong(Records::getCreateRevision);
            case MOD_REVISION -> Comparator.comparingLong(Records::getModRevision);
            case VALUE -> Records::compareValues;
            case KEY, UNRECOGNIZED -> Records::compareKeys;
        };
    }

    private static boolean passesFilters(byte[] record, RangeRequest request) {
        return isWithin(Records.getModRevision(record), request.getMinModRevision(), request.getMaxModRevision())
                && isWithin(
                        Records.getCreateRevision(record),
                        request.getMinCreateRevision(),
                        request.getMaxCreateRevision());
    }

    private static boolean isWithin(long revision, long min, long max) {
        return revision >= min && (max == 0 || revision <= max);
    }

    private boolean addToPage(byte[] record, RangeRequest request, RangeResponse.Builder response) {
        int count = response.getKeyValuesCount();
        boolean withValue = !request.getKeysOnly();
        boolean isFull = !request.getRequireComplete() && getResponseBytes(record, withValue) > remainingBytes;
        if (count > 0 && (count == request.getLimit() || isFull)) {
            response.setMore(true);
            return false;
        }
        response.addKeyValues(toKeyValue(record, withValue));
        return true;
    }

    private static int getResponseBytes(byte[] record, boolean withValue) {
        return withValue ? record.length : Records.getKeyEnd(record);
    }

    private KeyValue toKeyValue(byte[] record, boolean withValue) {
        remainingBytes -= getResponseBytes(record, withValue);
        if (remainingBytes < -RESPONSE_RESERVE_BYTES) {
            long limitBytes = (long) state.settings.getMaxResponseBytes() + RESPONSE_RESERVE_BYTES;
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED, "the response exceeds " + limitBytes + " bytes; request fewer values");
        }
        KeyValue keyValue = Records.toKeyValue(record, withValue);
        // A cached result must not keep a value reachable that its size does not account for.
        return withValue
                ? keyValue
                : keyValue.toBuilder()
                        .setKey(UnsafeByteOperations.unsafeWrap(Records.copyKey(record)))
                        .build();
    }

    PutResponse put(PutRequest request) {
        byte[] key = request.getKey().toByteArray();
        byte[] previous = keys.tree.get(key);
        ByteString value = request.getValue();
        long sessionId = request.getSessionId();
        if (sessionId != 0) {
            state.sessions.getSession(sessionId, 0);
            GrantDelay.checkElapsed(state);
        }
        if (request.getKeepValue() || request.getKeepSession()) {
            if (previous == null) {
                throw new RequestException(
                        FailureCode.NOT_FOUND, "keep_value or keep_session is set, but the key is absent");
            }
            value = request.getKeepValue() ? Records.getValue(previous) : value;
            sessionId = request.getKeepSession() ? Records.getSessionId(previous) : sessionId;
        }
        PutResponse response = previous != null && request.getReturnPrevious()
                ? PutResponse.newBuilder()
                        .setPrevious(toKeyValue(previous, true))
                        .build()
                : PutResponse.getDefaultInstance();
        keys.put(key, previous, value, sessionId);
        return response;
    }

    DeleteRangeResponse deleteRange(DeleteRangeRequest request) {
        List<byte[]> records = new ArrayList<>();
        keys.tree.scan(KeyRange.of(request.getKey(), request.getRangeEnd()), false, records::add);
        DeleteRangeResponse.Builder response = DeleteRangeResponse.newBuilder().setDeletedCount(records.size());
        for (byte[] record : records) {
            if (request.getReturnPrevious()) {
                response.addPrevious(toKeyValue(record, true));
            }
            keys.delete(record);
        }
        return response.build();
    }

    /** As in etcd, all comparisons, nested ones included, see the state before the first operation. */
    TxnResponse execute(TxnRequest request) {
        ArrayDeque<Boolean> branches = new ArrayDeque<>(2);
        chooseBranches(request, branches);
        return executeBranch(request, branches);
    }

    private void chooseBranches(TxnRequest request, ArrayDeque<Boolean> branches) {
        boolean succeeded = true;
        for (int index = 0; succeeded && index < request.getComparesCount(); index++) {
            succeeded = evaluateCompare(request.getCompares(index));
        }
        branches.add(succeeded);
        for (TxnOperation operation : succeeded ? request.getSuccessList() : request.getFailureList()) {
            if (operation.hasTxn()) {
                chooseBranches(operation.getTxn(), branches);
            }
        }
    }

    private TxnResponse executeBranch(TxnRequest request, ArrayDeque<Boolean> branches) {
        boolean succeeded = branches.removeFirst();
        TxnResponse.Builder response = TxnResponse.newBuilder().setSucceeded(succeeded);
        for (TxnOperation operation : succeeded ? request.getSuccessList() : request.getFailureList()) {
            TxnOperationResult.Builder result = TxnOperationResult.newBuilder();
            response.addResults(
                    switch (operation.getBodyCase()) {
                        case RANGE -> result.setRange(readRange(operation.getRange()));
                        case PUT -> result.setPut(put(operation.getPut()));
                        case DELETE_RANGE -> result.setDeleteRange(deleteRange(operation.getDeleteRange()));
                        case TXN -> result.setTxn(executeBranch(operation.getTxn(), branches));
                        case BODY_NOT_SET -> throw new IllegalStateException("a logged operation has no known body");
                    });
        }
        return response.setRevision(keys.getPendingRevision()).build();
    }

    private boolean evaluateCompare(Compare compare) {
        if (compare.hasFence()) {
            return state.elections.isCurrent(compare.getFence());
        }
        KeyRange range = KeyRange.of(compare.getKey(), compare.getRangeEnd());
        boolean isEmpty = keys.tree.scan(range, false, _ -> false);
        if (isEmpty) {
            // An absent key has no value, and all its numbers are 0.
            return !compare.hasValue() && holdsFor(compare, new byte[Records.HEADER_BYTES]);
        }
        return keys.tree.scan(range, false, record -> holdsFor(compare, record));
    }

    private static boolean holdsFor(Compare compare, byte[] record) {
        int order = switch (compare.getTargetCase()) {
            case VERSION -> Long.compare(Records.getVersion(record), compare.getVersion());
            case CREATE_REVISION -> Long.compare(Records.getCreateRevision(record), compare.getCreateRevision());
            case MOD_REVISION -> Long.compare(Records.getModRevision(record), compare.getModRevision());
            case SESSION_ID -> Long.compare(Records.getSessionId(record), compare.getSessionId());
            case VALUE ->
                ByteString.unsignedLexicographicalComparator().compare(Records.getValue(record), compare.getValue());
            case FENCE, TARGET_NOT_SET ->
                throw new IllegalStateException("target=" + compare.getTargetCase() + " is not a field of a key");
        };
        return switch (compare.getOperator()) {
            case EQUAL -> order == 0;
            case GREATER -> order > 0;
            case LESS -> order < 0;
            case NOT_EQUAL -> order != 0;
            case UNRECOGNIZED ->
                throw new IllegalStateException("operator=" + compare.getOperatorValue() + " is unknown");
        };
    }
}
