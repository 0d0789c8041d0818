package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Limits;
import java.util.EnumSet;
import java.util.Set;

/** Applies an operator's statement of the wait for earlier locks. */
final class LockWaitCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.SET_LOCK_WAIT);
    }

    @Override
    public boolean isAdministrative(Command command) {
        return true;
    }

    @Override
    public void validate(Command command) {
        checkBounds(
                "wait_millis", command.getSetLockWait().getStatement().getWaitMillis(), 0, Limits.MAX_LOCK_WAIT_MILLIS);
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        execution.getState().lockWait.applyStatement(execution.getOpNumber(), command.getSetLockWait());
    }
}
