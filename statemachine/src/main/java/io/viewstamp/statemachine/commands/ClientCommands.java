package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.cost.WriteCost;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The registration of clients in the client table. A deletion needs one, so it is never refused for its growth. */
final class ClientCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.REGISTER_CLIENT, Command.BodyCase.UNREGISTER_CLIENT);
    }

    @Override
    public void validate(Command command) {}

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        switch (command.getBodyCase()) {
            case REGISTER_CLIENT -> {
                state.clients.register(execution.getOpNumber(), state.settings);
                result.setClientId(execution.getOpNumber());
            }
            case UNREGISTER_CLIENT ->
                state.clients.unregister(execution.getEntry().getWrite().getClientId());
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public void addCost(Command command, GrowthEstimator estimator, WriteCost cost) {
        cost.addStateBytes(command.hasRegisterClient() ? HeapSizes.CLIENT_BYTES : 0);
    }

    @Override
    public @Nullable DeletionStep findDeletionStep(Command command, GrowthEstimator estimator) {
        return command.hasRegisterClient() ? DeletionStep.CLIENT_REGISTRATION : null;
    }
}
