package io.viewstamp.statemachine.commands;

import static io.viewstamp.protocol.TxnOperations.containsOperation;
import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateKeyRange;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validatePut;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateTxn;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.cost.WriteCost;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts, deletions, transactions and compactions. */
final class KeyCommands implements CommandHandler {
    /** Ephemeral keys up to this size count as an election, because etcd's locks and elections consist of them. */
    private static final int MAX_LOCK_BYTES = 2048;

    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(
                Command.BodyCase.PUT, Command.BodyCase.DELETE_RANGE, Command.BodyCase.TXN, Command.BodyCase.COMPACT);
    }

    @Override
    public void validate(Command command) {
        switch (command.getBodyCase()) {
            case PUT -> validatePut(command.getPut());
            case DELETE_RANGE ->
                validateKeyRange(
                        command.getDeleteRange().getKey(),
                        command.getDeleteRange().getRangeEnd());
            case TXN -> validateTxn(command.getTxn());
            case COMPACT -> checkBounds("revision", command.getCompact().getRevision(), 0, Long.MAX_VALUE);
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        switch (command.getBodyCase()) {
            case PUT ->
                result.setPut(Transaction.putKey(
                        state, command.getPut(), false, new ResponseLimit(state.settings), execution.getBudget()));
            case DELETE_RANGE ->
                execution.advanceTask(
                        () -> PersistentKeyGuard.selectGuard(state, command)
                                .startDeletion(state.keys, command.getDeleteRange(), new ResponseLimit(state.settings)),
                        result::setDeleteRange);
            case TXN ->
                execution.advanceTask(
                        () -> new Transaction(
                                state,
                                state.keys.liveReader,
                                command.getTxn(),
                                PersistentKeyGuard.selectGuard(state, command)),
                        response -> {
                            state.acquisitions.recordAcquisitions(command.getTxn());
                            result.setTxn(response);
                        });
            case COMPACT -> compactHistory(state, command.getCompact().getRevision());
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    /** Only a client's compaction moves the start of the deletion summary, which therefore tells it from an automatic one. */
    private static void compactHistory(NamespaceState state, long revision) {
        boolean isOvertaken = state.hasFeatureLevel(FeatureLevel.OVERTAKEN_COMPACTIONS)
                && revision > state.keys.deletions.getStartRevision()
                && revision <= state.keys.getCompactRevision();
        if (!isOvertaken) {
            state.keys.compact(revision);
        }
        state.keys.deletions.discardBefore(revision);
    }

    @Override
    public long estimateGrowth(Command command, GrowthEstimator estimator, boolean subtractReplaced) {
        return switch (command.getBodyCase()) {
            case PUT -> estimator.estimateGrowth(command.getPut(), subtractReplaced);
            case TXN -> estimator.estimateGrowth(command.getTxn(), subtractReplaced);
            default -> 0;
        };
    }

    @Override
    public void addCost(Command command, GrowthEstimator estimator, WriteCost cost) {
        switch (command.getBodyCase()) {
            case PUT -> cost.addPut(command.getPut());
            case DELETE_RANGE -> cost.addDeletion(command.getDeleteRange());
            case TXN -> cost.addTransaction(command.getTxn());
            default -> {}
        }
    }

    @Override
    public boolean enlargesState(Command command, GrowthEstimator estimator) {
        return containsPut(command, put -> estimator.estimateRecordGrowth(put, true) > 0);
    }

    @Override
    public boolean isHighPriority(Command command) {
        return !containsPut(command, put -> put.getSessionId() == 0);
    }

    @Override
    public boolean mayUseReserve(Command command, GrowthEstimator estimator, long addedBytes) {
        return addedBytes <= MAX_LOCK_BYTES
                && !containsPut(
                        command, put -> put.getSessionId() == 0 && estimator.estimateRecordGrowth(put, true) > 0);
    }

    private static boolean containsPut(Command command, Predicate<PutRequest> condition) {
        return command.hasPut()
                ? condition.test(command.getPut())
                : command.hasTxn()
                        && containsOperation(
                                command.getTxn(),
                                operation -> TxnOperations.storesValue(operation)
                                        && condition.test(TxnOperations.getLargestPut(operation)));
    }

    @Override
    public @Nullable DeletionStep findDeletionStep(Command command, GrowthEstimator estimator) {
        if (command.hasDeleteRange()) {
            return estimator.isLargeDeletion(command.getDeleteRange())
                    ? DeletionStep.LARGE_DELETION
                    : DeletionStep.SMALL_DELETION;
        }
        TxnRequest txn = command.getTxn();
        if (!containsOperation(txn, TxnOperation::hasDeleteRange)
                || containsOperation(txn, TxnOperations::storesValue)) {
            return null;
        }
        boolean isLarge = txn.getComparesList().stream().allMatch(Compare::getIsGuard)
                && txn.getSuccessList().stream()
                        .anyMatch(operation ->
                                operation.hasDeleteRange() && estimator.isLargeDeletion(operation.getDeleteRange()));
        return isLarge ? DeletionStep.LARGE_DELETION : DeletionStep.SMALL_DELETION;
    }
}
