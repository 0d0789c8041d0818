package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.cost.WriteCost;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.namespace.SettingsVersion;
import java.util.Set;

/**
 * The validation, cost and execution of one family of commands. Handlers have no state. The level that a command needs
 * is in {@link io.viewstamp.protocol.FeatureGate}, because clients check it too.
 */
public interface CommandHandler {
    Set<Command.BodyCase> getCommands();

    /**
     * Returns true if the commands are accepted from nodes only, and also while the namespace is not active. They bypass
     * the client table, and must therefore be idempotent.
     */
    default boolean isLifecycleHandler() {
        return false;
    }

    /** Returns true if {@code command} needs the admin right, and raises the settings version when it succeeds. */
    default boolean isAdministrative(Command command) {
        return false;
    }

    /** Administrative commands with the same result, unless it is the default, do not conflict. Snapshots store it. */
    default int getCommutingKind(Command command) {
        return SettingsVersion.EXCLUSIVE_KIND;
    }

    /** Throws a {@code RequestException} if no state could accept {@code command}. Runs before the command is logged. */
    void validate(Command command);

    /** Adds to {@code entry} the inputs of the execution that are in neither the command nor the state. */
    default void completeEntry(Command command, LogEntry.Builder entry, PrimaryInputs inputs) {}

    /**
     * Executes one step of {@code command} on every replica. A {@code RequestException} rolls back only the changes of
     * keys, so every other change must follow all checks. Each step starts from the top, so everything before {@link
     * EntryExecution#advanceTask} must be idempotent.
     */
    void execute(Command command, EntryExecution execution, CommandResult.Builder result);

    /** Adds the parts of {@code result} that depend on the grants which follow a successful execution. */
    default void completeResult(Command command, NamespaceState state, CommandResult.Builder result) {}

    /**
     * Returns the heap bytes that {@code command} may add to the state. Execution refuses the command unless they fit into
     * the allocation, so the result must depend on replicated state only. Commands of keys return 0: they check their actual
     * growth, which they can roll back.
     */
    default long estimateGrowth(Command command, GrowthEstimator estimator) {
        return 0;
    }

    /** Adds the memory and the work of the execution to {@code cost}. */
    default void addCost(Command command, GrowthEstimator estimator, WriteCost cost) {
        cost.addGrowthBytes(estimateGrowth(command, estimator));
    }

    /** Returns true if {@code command} is to be refused on a full node whose group is too old for allocations. */
    default boolean enlargesState(Command command, GrowthEstimator estimator) {
        return estimateGrowth(command, estimator) > 0;
    }

    default WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return WritePriority.COORDINATION;
    }

    /** Returns true if the growth by {@code command} may come from the memory that is reserved for coordination. */
    default boolean mayUseReserve(Command command, GrowthEstimator estimator) {
        return true;
    }

    static IllegalStateException newForeignCommandException(Command command) {
        return new IllegalStateException("command=" + command.getBodyCase() + " belongs to another handler");
    }
}
