package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import java.util.EnumSet;
import java.util.Set;

/** The command with which a node orders the processes that have joined a shard set without a number. */
final class ProcessCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.BOUND_PROCESSES);
    }

    @Override
    public boolean isLifecycleHandler() {
        return true;
    }

    @Override
    public void validate(Command command) {
        checkBounds("join_id", command.getBoundProcesses().getJoinId(), 1, Long.MAX_VALUE);
        checkBounds("number", command.getBoundProcesses().getNumber(), 1, Long.MAX_VALUE);
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        execution.getState().shardSets.unnumberedProcesses.applyBound(command.getBoundProcesses());
    }
}
