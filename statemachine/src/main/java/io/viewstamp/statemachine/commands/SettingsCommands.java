package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.statemachine.RequestChecks;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.EnumSet;
import java.util.Set;

/** Changes the settings of an active namespace. */
final class SettingsCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.SET_QUOTA, Command.BodyCase.CONFIGURE);
    }

    @Override
    public boolean isAdministrative(Command command) {
        return true;
    }

    @Override
    public void validate(Command command) {
        if (command.hasConfigure()) {
            validateConfiguration(command.getConfigure());
        } else {
            checkBounds("quota_bytes", command.getSetQuota().getQuotaBytes(), 1, Long.MAX_VALUE);
        }
    }

    static void validateConfiguration(NamespaceConfiguration configuration) {
        Configurations.findError(configuration).ifPresent(error -> {
            throw RequestChecks.newInvalidArgument(error);
        });
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        if (command.hasConfigure()) {
            state.configuration = Configurations.applyChange(state.configuration, command.getConfigure());
        } else {
            state.quotaBytes = command.getSetQuota().getQuotaBytes();
        }
    }
}
