package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.elections.ElectionRequestValidator.validateCandidateValue;
import static io.viewstamp.statemachine.elections.ElectionRequestValidator.validateElectionName;

import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.EnumSet;
import java.util.Set;

/** Campaigns, resignations and proclamations. A resignation also releases a shard. */
final class ElectionCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.CAMPAIGN, Command.BodyCase.RESIGN, Command.BodyCase.PROCLAIM);
    }

    @Override
    public void validate(Command command) {
        switch (command.getBodyCase()) {
            case CAMPAIGN -> {
                validateElectionName(command.getCampaign().getElection());
                validateCandidateValue(command.getCampaign().getValue());
            }
            case RESIGN -> validateElectionName(command.getResign().getElection());
            case PROCLAIM -> {
                validateElectionName(command.getProclaim().getFence().getElection());
                validateCandidateValue(command.getProclaim().getValue());
            }
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        switch (command.getBodyCase()) {
            case CAMPAIGN -> {
                CampaignRequest request = command.getCampaign();
                state.elections.campaign(
                        request.getElection(), state.sessions.getSession(request.getSession()), request.getValue());
            }
            case RESIGN ->
                state.elections.resign(
                        command.getResign(),
                        state.sessions.getSession(command.getResign().getSession()));
            case PROCLAIM ->
                state.elections.proclaim(
                        command.getProclaim().getFence(),
                        command.getProclaim().getValue(),
                        state.hasFeatureLevel(FeatureLevel.OWNER_POSITIONS) ? state.keys.getRevision() + 1 : 0);
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    /** A client up to release 0.4.0 reports a grant that it cannot use because its renewals are late as a failure. */
    @Override
    public void completeEntry(Command command, LogEntry.Builder entry, PrimaryInputs inputs) {
        ResignRequest request = command.getResign();
        if (request.getReason() == ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED
                && inputs.wasLateDuringGrant(request.getSession().getSessionId(), request.getToken())) {
            entry.getWriteBuilder()
                    .getCommandBuilder()
                    .getResignBuilder()
                    .setReason(ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED);
        }
    }

    @Override
    public void completeResult(Command command, NamespaceState state, CommandResult.Builder result) {
        if (command.hasCampaign()) {
            result.setLeader(
                    state.elections.getLeaderInfo(command.getCampaign().getElection(), state.keys.getRevision()));
        }
    }

    @Override
    public long estimateGrowth(Command command, GrowthEstimator estimator) {
        return switch (command.getBodyCase()) {
            case CAMPAIGN -> {
                CampaignRequest request = command.getCampaign();
                yield HeapSizes.estimateElections(
                        ElectionBudget.getEntryBytes(request.getElection(), request.getValue()), 1, 0);
            }
            case PROCLAIM -> command.getSerializedSize();
            default -> 0;
        };
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return command.hasResign() ? WritePriority.RELEASE : WritePriority.COORDINATION;
    }
}
