package io.viewstamp.statemachine.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.PutResponse;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.statemachine.RequestException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The reference model of keys, for ASCII keys and values: a full copy of the map for every revision. */
final class NaiveKeyStore {
    private final List<TreeMap<String, KeyValue>> revisions =
            new ArrayList<>(List.of(new TreeMap<>(), new TreeMap<>()));
    private final List<Event> pendingEvents = new ArrayList<>();
    private TreeMap<String, KeyValue> working = new TreeMap<>();
    final List<Event> events = new ArrayList<>();
    long compactRevision = 1;

    long getRevision() {
        return revisions.size() - 1L;
    }

    Response execute(TxnRequest request) {
        working = new TreeMap<>(revisions.getLast());
        pendingEvents.clear();
        try {
            TxnResponse response = executeBranch(request);
            if (!pendingEvents.isEmpty()) {
                revisions.add(working);
                events.addAll(pendingEvents);
            }
            return Response.newBuilder()
                    .setWrite(CommandResult.newBuilder()
                            .setRevision(getRevision())
                            .setTxn(response))
                    .build();
        } catch (RequestException exception) {
            return Response.newBuilder().setFailure(exception.getFailure()).build();
        }
    }

    static boolean isInRange(ByteString candidate, ByteString key, ByteString rangeEnd) {
        String text = candidate.toStringUtf8();
        String end = rangeEnd.toStringUtf8();
        return end.isEmpty()
                ? candidate.equals(key)
                : text.compareTo(key.toStringUtf8()) >= 0 && (end.equals("\0") || text.compareTo(end) < 0);
    }

    private static List<KeyValue> selectKeys(Map<String, KeyValue> map, ByteString key, ByteString rangeEnd) {
        return map.values().stream()
                .filter(entry -> isInRange(entry.getKey(), key, rangeEnd))
                .toList();
    }

    private long getPendingRevision() {
        return getRevision() + (pendingEvents.isEmpty() ? 0 : 1);
    }

    private TxnResponse executeBranch(TxnRequest request) {
        boolean succeeded = request.getComparesList().stream().allMatch(this::evaluateCompare);
        TxnResponse.Builder response = TxnResponse.newBuilder().setSucceeded(succeeded);
        for (TxnOperation operation : succeeded ? request.getSuccessList() : request.getFailureList()) {
            TxnOperationResult.Builder result = TxnOperationResult.newBuilder();
            response.addResults(
                    switch (operation.getBodyCase()) {
                        case RANGE -> result.setRange(readRange(operation.getRange()));
                        case PUT -> result.setPut(putKey(operation.getPut()));
                        case DELETE_RANGE -> result.setDeleteRange(deleteKeys(operation.getDeleteRange()));
                        default -> result.setTxn(executeBranch(operation.getTxn()));
                    });
        }
        return response.setRevision(getPendingRevision()).build();
    }

    private boolean evaluateCompare(Compare compare) {
        List<KeyValue> selected = selectKeys(revisions.getLast(), compare.getKey(), compare.getRangeEnd());
        if (selected.isEmpty() && compare.hasValue()) {
            return false;
        }
        return (selected.isEmpty() ? List.of(KeyValue.getDefaultInstance()) : selected)
                .stream().allMatch(entry -> {
                    long difference = switch (compare.getTargetCase()) {
                        case VERSION -> entry.getVersion() - compare.getVersion();
                        case CREATE_REVISION -> entry.getCreateRevision() - compare.getCreateRevision();
                        case MOD_REVISION -> entry.getModRevision() - compare.getModRevision();
                        default ->
                            entry.getValue()
                                    .toStringUtf8()
                                    .compareTo(compare.getValue().toStringUtf8());
                    };
                    return switch (compare.getOperator()) {
                        case EQUAL -> difference == 0;
                        case GREATER -> difference > 0;
                        case LESS -> difference < 0;
                        default -> difference != 0;
                    };
                });
    }

    private RangeResponse readRange(RangeRequest request) {
        if (request.getRevision() > getRevision()) {
            throw new RequestException(FailureCode.FUTURE_REVISION, "");
        }
        if (request.getRevision() != 0 && request.getRevision() < compactRevision) {
            throw new RequestException(FailureCode.COMPACTED, "");
        }
        List<KeyValue> selected = selectKeys(
                request.getRevision() == 0 ? working : revisions.get((int) request.getRevision()),
                request.getKey(),
                request.getRangeEnd());
        Comparator<KeyValue> order = switch (request.getSortTarget()) {
            case VERSION -> Comparator.comparingLong(KeyValue::getVersion);
            case CREATE_REVISION -> Comparator.comparingLong(KeyValue::getCreateRevision);
            case MOD_REVISION -> Comparator.comparingLong(KeyValue::getModRevision);
            case VALUE -> Comparator.comparing(entry -> entry.getValue().toStringUtf8());
            default -> Comparator.comparing(entry -> entry.getKey().toStringUtf8());
        };
        List<KeyValue> matches = selected.stream()
                .filter(entry -> !request.getCountOnly() && entry.getModRevision() >= request.getMinModRevision())
                .filter(entry -> request.getMaxCreateRevision() == 0
                        || entry.getCreateRevision() <= request.getMaxCreateRevision())
                .sorted(request.getDescending() ? order.reversed() : order)
                .map(entry ->
                        request.getKeysOnly() ? entry.toBuilder().clearValue().build() : entry)
                .toList();
        boolean more = request.getLimit() > 0 && matches.size() > request.getLimit();
        return RangeResponse.newBuilder()
                .setRevision(getPendingRevision())
                .addAllKeyValues(more ? matches.subList(0, (int) request.getLimit()) : matches)
                .setMore(more)
                .setCount(request.getCountOnly() || request.getWithCount() ? selected.size() : 0)
                .build();
    }

    private PutResponse putKey(PutRequest request) {
        KeyValue previous = working.get(request.getKey().toStringUtf8());
        if (request.getSessionId() != 0) {
            throw new RequestException(FailureCode.SESSION_NOT_FOUND, "");
        }
        if (request.getKeepValue() && previous == null) {
            throw new RequestException(FailureCode.NOT_FOUND, "");
        }
        KeyValue entry = KeyValue.newBuilder()
                .setKey(request.getKey())
                .setValue(request.getKeepValue() ? previous.getValue() : request.getValue())
                .setCreateRevision(previous == null ? getRevision() + 1 : previous.getCreateRevision())
                .setModRevision(getRevision() + 1)
                .setVersion(previous == null ? 1 : previous.getVersion() + 1)
                .build();
        working.put(request.getKey().toStringUtf8(), entry);
        Event.Builder event = Event.newBuilder().setKeyValue(entry);
        pendingEvents.add((previous == null ? event : event.setPrevious(previous)).build());
        return previous != null && request.getReturnPrevious()
                ? PutResponse.newBuilder().setPrevious(previous).build()
                : PutResponse.getDefaultInstance();
    }

    private DeleteRangeResponse deleteKeys(DeleteRangeRequest request) {
        List<KeyValue> selected = selectKeys(working, request.getKey(), request.getRangeEnd());
        for (KeyValue entry : selected) {
            working.remove(entry.getKey().toStringUtf8());
            pendingEvents.add(Event.newBuilder()
                    .setDeleted(true)
                    .setPrevious(entry)
                    .setKeyValue(KeyValue.newBuilder().setKey(entry.getKey()).setModRevision(getRevision() + 1))
                    .build());
        }
        return DeleteRangeResponse.newBuilder()
                .setDeletedCount(selected.size())
                .addAllPrevious(request.getReturnPrevious() ? selected : List.of())
                .build();
    }
}
