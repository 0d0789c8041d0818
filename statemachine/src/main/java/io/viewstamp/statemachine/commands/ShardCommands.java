package io.viewstamp.statemachine.commands;

import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.namespace.SettingsVersion;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.shards.ShardRequestValidator;
import java.util.EnumSet;
import java.util.Set;

/** The commands of a shard set's members and operators. */
final class ShardCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(
                Command.BodyCase.JOIN_SHARD_SET,
                Command.BodyCase.LEAVE_SHARD_SET,
                Command.BodyCase.START_LEAVING_SHARD_SET,
                Command.BodyCase.RESIGN_SHARDS,
                Command.BodyCase.CLEAR_STUCK_MEMBER,
                Command.BodyCase.REPORT_PREPARATIONS,
                Command.BodyCase.MANAGE_SHARD_SET);
    }

    @Override
    public boolean isAdministrative(Command command) {
        return command.hasManageShardSet();
    }

    /** A delayed eviction could end a worker that has joined again after a later one, so evictions are exclusive. */
    @Override
    public int getCommutingKind(Command command) {
        ManageShardSetRequest.ActionCase action = command.getManageShardSet().getActionCase();
        return switch (action) {
            case DRAIN, RESUME, UNPIN -> action.getNumber();
            default -> SettingsVersion.EXCLUSIVE_KIND;
        };
    }

    @Override
    public void validate(Command command) {
        switch (command.getBodyCase()) {
            case JOIN_SHARD_SET -> ShardRequestValidator.validateJoin(command.getJoinShardSet());
            case LEAVE_SHARD_SET ->
                ShardRequestValidator.validateName(command.getLeaveShardSet().getShardSet());
            case START_LEAVING_SHARD_SET ->
                ShardRequestValidator.validateName(
                        command.getStartLeavingShardSet().getShardSet());
            case CLEAR_STUCK_MEMBER ->
                ShardRequestValidator.validateName(command.getClearStuckMember().getShardSet());
            case RESIGN_SHARDS -> ShardRequestValidator.validateResignations(command.getResignShards());
            case REPORT_PREPARATIONS -> ShardRequestValidator.validateReport(command.getReportPreparations());
            case MANAGE_SHARD_SET -> ShardRequestValidator.validateOperation(command.getManageShardSet());
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        switch (command.getBodyCase()) {
            case JOIN_SHARD_SET -> {
                JoinShardSetRequest request = command.getJoinShardSet();
                ShardMembershipInfo membership = state.shardSets.incarnations.executeWithNextNumber(
                        execution.getOpNumber(),
                        state.keys.getRevision(),
                        maxIncarnation -> state.shardSets.join(
                                request,
                                state.sessions.getSession(request.getSession()),
                                execution.getOpNumber(),
                                maxIncarnation,
                                execution.getEntry().getPreferenceSeed()));
                if (membership != null) {
                    result.setMembership(membership);
                }
            }
            case LEAVE_SHARD_SET -> {
                LeaveShardSetRequest request = command.getLeaveShardSet();
                state.shardSets.leave(request.getShardSet(), recordLeaveReason(request, state));
            }
            case START_LEAVING_SHARD_SET -> {
                LeaveShardSetRequest request = command.getStartLeavingShardSet();
                state.shardSets.startLeaving(request.getShardSet(), recordLeaveReason(request, state));
            }
            case RESIGN_SHARDS -> {
                ResignShardsRequest request = command.getResignShards();
                state.shardSets.resignShards(request, state.sessions.getSession(request.getSession()));
            }
            case CLEAR_STUCK_MEMBER -> {
                ClearStuckMemberRequest request = command.getClearStuckMember();
                state.shardSets.clearStuckMember(
                        request.getShardSet(), state.sessions.getSession(request.getSession()));
            }
            case REPORT_PREPARATIONS -> {
                ReportPreparationsRequest request = command.getReportPreparations();
                state.shardSets.reportPreparations(
                        request, state.sessions.getSession(request.getSession()), execution.getOpNumber());
            }
            case MANAGE_SHARD_SET ->
                execution.revokeSessions(() -> state.shardSets.manage(command.getManageShardSet()), DeletionGuard.NONE);
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    /** Records a reported failure, and returns the session that leaves. */
    private static Session recordLeaveReason(LeaveShardSetRequest request, NamespaceState state) {
        Session session = state.sessions.getSession(request.getSession());
        if (request.getFailed()) {
            state.shardSets.markFailed(request.getShardSet(), session);
        }
        return session;
    }

    @Override
    public void completeEntry(Command command, LogEntry.Builder entry, PrimaryInputs inputs) {
        if (command.hasJoinShardSet() && inputs.getLoggedFeatureLevel() >= FeatureLevel.MANAGED_SHARD_SETS) {
            entry.setPreferenceSeed(inputs.getGroupId());
        }
    }

    @Override
    public long estimateGrowth(Command command, GrowthEstimator estimator) {
        return switch (command.getBodyCase()) {
            case JOIN_SHARD_SET -> estimator.estimateGrowth(command.getJoinShardSet());
            case MANAGE_SHARD_SET -> estimator.estimateGrowth(command.getManageShardSet());
            default -> 0;
        };
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return command.hasJoinShardSet() || command.hasManageShardSet()
                ? WritePriority.COORDINATION
                : WritePriority.RELEASE;
    }
}
