package io.viewstamp.statemachine.commands;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.PutResponse;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.keys.AdoptionState;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyReader;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.KeyTree;
import io.viewstamp.statemachine.keys.RangeRead;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.legacy.LockKeys;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.tickets.KeyAdoptions;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Executes a transaction. As in etcd, all comparisons, nested ones included, see the state before the first operation. */
public final class Transaction implements ResumableTask<TxnResponse> {
    private final NamespaceState state;
    private final KeyReader reader;
    private final ResponseLimit limit;
    private final DeletionGuard guard;

    /** Evaluated at the start, because elections may change between the steps of a read. */
    private final Set<Fence> currentFences = new HashSet<>();

    private final Branch root;

    /** For a read. */
    public Transaction(NamespaceState state, KeyReader reader, TxnRequest request) {
        this(state, reader, request, DeletionGuard.NONE, KeyAdoptions::checkRead);
    }

    /** For a write. */
    Transaction(NamespaceState state, KeyReader reader, TxnRequest request, DeletionGuard guard) {
        this(state, reader, request, guard, KeyAdoptions::adoptKeys);
    }

    private Transaction(
            NamespaceState state,
            KeyReader reader,
            TxnRequest request,
            DeletionGuard guard,
            BiConsumer<KeyStore, TxnRequest> adoption) {
        if (request.getAdoptsKeys()
                && state.keys.getEphemeralKeyCount() > 0
                && state.hasFeatureLevel(FeatureLevel.KEY_ADOPTIONS)) {
            adoption.accept(state.keys, request);
        }
        this.state = state;
        this.guard = guard;
        this.reader = reader;
        this.limit = new ResponseLimit(state.settings);
        this.root = new Branch(request, false);
        evaluateFences(request);
    }

    private void evaluateFences(TxnRequest request) {
        for (Compare compare : request.getComparesList()) {
            if (compare.hasFence() && state.elections.isCurrent(compare.getFence())) {
                currentFences.add(compare.getFence());
            }
        }
        for (List<TxnOperation> operations : List.of(request.getSuccessList(), request.getFailureList())) {
            for (TxnOperation operation : operations) {
                if (operation.hasTxn()) {
                    evaluateFences(operation.getTxn());
                }
            }
        }
    }

    @Override
    public @Nullable TxnResponse advance(WorkBudget budget) {
        return root.chooseBranches(budget) ? root.advance(budget) : null;
    }

    /** The progress of the transaction, or of a nested one. */
    private final class Branch implements ResumableTask<TxnResponse> {
        private final TxnRequest request;
        // This transaction or an enclosing one compares a key.
        private final boolean isConditional;
        private final TxnResponse.Builder response = TxnResponse.newBuilder().setSucceeded(true);
        private final ArrayDeque<Branch> nestedBranches = new ArrayDeque<>(0);
        private int evaluatedCompareCount;
        private int visitedOperationCount;
        private boolean isChosen;
        private @Nullable ResumableTask<Boolean> comparison;
        private @Nullable ResumableTask<TxnOperationResult.Builder> operation;

        Branch(TxnRequest request, boolean isParentConditional) {
            this.request = request;
            boolean comparesKey = isParentConditional;
            for (int index = 0; !comparesKey && index < request.getComparesCount(); index++) {
                comparesKey = !request.getCompares(index).hasFence()
                        && !request.getCompares(index).getIsGuard();
            }
            this.isConditional = comparesKey;
        }

        private List<TxnOperation> getOperations() {
            return response.getSucceeded() ? request.getSuccessList() : request.getFailureList();
        }

        /** Returns true once the comparisons of this transaction and of those in its chosen branch are evaluated. */
        boolean chooseBranches(WorkBudget budget) {
            while (response.getSucceeded() && evaluatedCompareCount < request.getComparesCount()) {
                if (comparison == null) {
                    comparison = startComparison(request.getCompares(evaluatedCompareCount));
                }
                Boolean holds = comparison.advance(budget);
                if (holds == null) {
                    return false;
                }
                response.setSucceeded(holds);
                comparison = null;
                evaluatedCompareCount++;
            }
            while (!isChosen
                    && (nestedBranches.isEmpty() || nestedBranches.getLast().chooseBranches(budget))) {
                isChosen = visitedOperationCount == getOperations().size();
                TxnOperation visited = isChosen ? null : getOperations().get(visitedOperationCount++);
                if (visited != null && visited.hasTxn()) {
                    nestedBranches.add(new Branch(visited.getTxn(), isConditional));
                }
            }
            return isChosen;
        }

        @Override
        public @Nullable TxnResponse advance(WorkBudget budget) {
            while (response.getResultsCount() < getOperations().size()) {
                if (operation == null) {
                    operation = startOperation(getOperations().get(response.getResultsCount()));
                }
                TxnOperationResult.Builder result = budget.isExhausted() ? null : operation.advance(budget);
                if (result == null) {
                    return null;
                }
                response.addResults(result);
                operation = null;
            }
            return response.setRevision(reader.getRevision()).build();
        }

        private ResumableTask<TxnOperationResult.Builder> startOperation(TxnOperation next) {
            TxnOperationResult.Builder result = TxnOperationResult.newBuilder();
            return switch (next.getBodyCase()) {
                case RANGE -> new RangeRead(reader, next.getRange(), limit).mapResult(result::setRange);
                case PUT -> budget -> result.setPut(putKey(state, next.getPut(), isConditional, limit, budget));
                case INCREMENT ->
                    budget -> result.setIncrement(Counters.incrementKey(state, next.getIncrement(), limit, budget));
                case DELETE_RANGE ->
                    guard.startDeletion(state.keys, next.getDeleteRange(), limit)
                            .mapResult(result::setDeleteRange);
                case TXN -> nestedBranches.remove().mapResult(result::setTxn);
                case BODY_NOT_SET -> throw new IllegalStateException("a logged operation has no known body");
            };
        }
    }

    static PutResponse putKey(
            NamespaceState state, PutRequest request, boolean isConditional, ResponseLimit limit, WorkBudget budget) {
        byte[] key = request.getKey().toByteArray();
        byte[] previous = state.keys.tree.get(key);
        ByteString value = request.getValue();
        long sessionId = request.getSessionId();
        state.checkKeyOwner(key, value, sessionId, isConditional);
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
                        .setPrevious(limit.addRecord(previous, true))
                        .build()
                : PutResponse.getDefaultInstance();
        budget.chargeRecord(value.size() + (previous == null ? 0 : previous.length));
        state.keys.put(key, previous, value, sessionId);
        if (request.getIsWithdrawable() && state.hasFeatureLevel(FeatureLevel.KEY_ADOPTIONS)) {
            state.keys.setAdoptionState(requireNonNull(state.keys.tree.get(key)), AdoptionState.WITHDRAWABLE);
        }
        state.recordRewrite(previous, sessionId, request.getReacquiresLock());
        return response;
    }

    private ResumableTask<Boolean> startComparison(Compare compare) {
        if (compare.hasFence()) {
            return _ -> currentFences.contains(compare.getFence());
        }
        KeyRange range = KeyRange.of(compare.getKey(), compare.getRangeEnd());
        boolean isEmpty = reader.getTree().scan(range, false, _ -> false);
        if (isEmpty) {
            // An absent key has no value, and all its numbers are 0.
            return _ -> !compare.hasValue() && holdsFor(compare, new byte[Records.HEADER_BYTES]);
        }
        KeyTree.Cursor records = reader.getTree().openCursor(range, false);
        return budget -> {
            while (!budget.isExhausted()) {
                byte[] record = records.pollRecord();
                if (record == null) {
                    return true;
                }
                // An upper bound for every operator and result: unequal values may differ only in their last byte.
                state.replayCost.chargeComparison(
                        Math.min(record.length, compare.getValue().size()));
                if (!holdsFor(compare, record)) {
                    return false;
                }
                budget.chargeRecord(compare.getValue().size());
            }
            return null;
        };
    }

    private boolean holdsFor(Compare compare, byte[] record) {
        if (compare.getExcludesAdopted() && Records.getAdoptionState(record) == AdoptionState.ADOPTED) {
            return false;
        }
        int order = switch (compare.getTargetCase()) {
            case VERSION -> Long.compare(Records.getVersion(record), compare.getVersion());
            case CREATE_REVISION -> Long.compare(Records.getCreateRevision(record), compare.getCreateRevision());
            case MOD_REVISION ->
                Long.compare(
                        compare.getAcquisitionsOnly() && state.acquisitions.isRecording()
                                ? (LockKeys.isLock(record) ? state.acquisitions.computeAcquisitionRevision(record) : 0)
                                : Records.getModRevision(record),
                        compare.getModRevision());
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
