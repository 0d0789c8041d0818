package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.EnumSet;
import java.util.Set;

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
                registerClient(state, execution.getOpNumber());
                result.setClientId(execution.getOpNumber());
            }
            case UNREGISTER_CLIENT ->
                state.clients.unregister(execution.getEntry().getWrite().getClientId());
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    static void registerClient(NamespaceState state, long clientId) {
        state.clients.register(clientId, state.settings);
        state.allocationLimit.displaceClients(HeapSizes.CLIENT_BYTES);
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return command.hasRegisterClient() ? WritePriority.RELEASE : WritePriority.COORDINATION;
    }
}
