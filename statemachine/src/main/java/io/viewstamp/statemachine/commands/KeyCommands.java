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
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.cost.WriteCost;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.namespace.AllocationLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;

/** Puts, deletions, transactions and compactions. */
final class KeyCommands implements CommandHandler {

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
        LogEntry entry = execution.getEntry();
        if (!state.isSuspended() && !entry.getBypassesAllocation()) {
            int resultBytes = result.getPut().getSerializedSize()
                    + result.getDeleteRange().getSerializedSize()
                    + result.getTxn().getSerializedSize();
            state.allocationLimit.checkKeyChanges(
                    hasEphemeralPut(command, state), entry.getWrite().getClientId() == 0 ? 0 : resultBytes);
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
        state.keys.listedRevisions.clear();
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

    /** A read counts too, because its result is cached and its size is unknown. */
    @Override
    public boolean enlargesState(Command command, GrowthEstimator estimator) {
        return containsPut(command, put -> put.getReturnPrevious() || estimator.enlargesRecord(put))
                || containsOperation(
                        command.getTxn(),
                        operation -> operation.hasRange()
                                && !operation.getRange().getCountOnly()
                                && !operation.getRange().getKeysOnly());
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        if (containsPut(command, put -> !estimator.isEphemeralPut(put))) {
            return WritePriority.BULK;
        }
        return releasesKeys(command, estimator) ? WritePriority.RELEASE : WritePriority.COORDINATION;
    }

    /** Returns true if {@code command} certainly deletes a key, or attempts to delete an ephemeral one, such as a lock. */
    private static boolean releasesKeys(Command command, GrowthEstimator estimator) {
        if (command.hasDeleteRange()) {
            return estimator.findDeletedRecord(command.getDeleteRange()) != null;
        }
        TxnRequest txn = command.getTxn();
        boolean isUnconditional = txn.getComparesList().stream().allMatch(Compare::getIsGuard);
        return !containsOperation(txn, TxnOperations::storesValue)
                && txn.getSuccessList().stream()
                        .filter(TxnOperation::hasDeleteRange)
                        .map(operation -> estimator.findDeletedRecord(operation.getDeleteRange()))
                        .anyMatch(record -> record != null && (isUnconditional || Records.getSessionId(record) != 0));
    }

    @Override
    public boolean mayUseReserve(Command command, GrowthEstimator estimator) {
        return containsPut(command, estimator::isEphemeralPut)
                && command.getSerializedSize() <= AllocationLimit.MAX_LOCK_BYTES;
    }

    private static boolean hasEphemeralPut(Command command, NamespaceState state) {
        return containsPut(
                command,
                state.hasFeatureLevel(FeatureLevel.REVISED_RESERVE)
                        ? new GrowthEstimator(state)::isEphemeralPut
                        : put -> put.getSessionId() != 0);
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
}
