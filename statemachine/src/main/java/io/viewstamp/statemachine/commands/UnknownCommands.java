package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.statemachine.RequestChecks;
import java.util.EnumSet;
import java.util.Set;

/** A command whose body is absent or unknown to this release. Validation keeps it out of the log. */
final class UnknownCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.BODY_NOT_SET);
    }

    @Override
    public void validate(Command command) {
        throw RequestChecks.newInvalidArgument("command has no known body");
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        throw new IllegalStateException("the command at opNumber=" + execution.getOpNumber() + " has no known body");
    }
}
