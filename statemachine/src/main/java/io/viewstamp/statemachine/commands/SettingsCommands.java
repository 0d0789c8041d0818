package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import java.util.EnumSet;
import java.util.Set;

/** Changes the settings of an active namespace. */
final class SettingsCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.SET_QUOTA);
    }

    @Override
    public boolean isAdministrative(Command command) {
        return true;
    }

    @Override
    public void validate(Command command) {
        checkBounds("quota_bytes", command.getSetQuota().getQuotaBytes(), 1, Long.MAX_VALUE);
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {

        execution.getState().quotaBytes = command.getSetQuota().getQuotaBytes();
    }
}
