package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.RequestChecks.newInvalidArgument;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Opens, closes and revokes sessions. */
final class SessionCommands implements CommandHandler {
    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(
                Command.BodyCase.OPEN_SESSION, Command.BodyCase.CLOSE_SESSION, Command.BodyCase.REVOKE_SESSION);
    }

    @Override
    public void validate(Command command) {
        switch (command.getBodyCase()) {
            case OPEN_SESSION -> {
                int hashBytes = command.getOpenSession().getSecretHash().size();
                if (hashBytes != 0 && hashBytes != SessionSecrets.HASH_BYTES) {
                    throw newInvalidArgument(
                            "secret_hash has " + hashBytes + " bytes instead of " + SessionSecrets.HASH_BYTES);
                }
                checkBounds(
                        "ttl_millis",
                        command.getOpenSession().getTtlMillis(),
                        Limits.MIN_SESSION_TTL_MILLIS,
                        Limits.MAX_SESSION_TTL_MILLIS);
            }
            case CLOSE_SESSION, REVOKE_SESSION -> {}
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        switch (command.getBodyCase()) {
            case OPEN_SESSION -> {
                if (command.getOpenSession().getSessionId() != 0) {
                    // The holder of this id in the previous group could renew the new session.
                    state.lockWait.checkEnded();
                }
                OpenSessionRequest request = state.hasFeatureLevel(FeatureLevel.EXIT_REPORTS)
                        ? command.getOpenSession()
                        : command.getOpenSession().toBuilder().clearSecretHash().build();
                Session session = state.openSession(
                        request,
                        execution.getOpNumber(),
                        getClientId(execution.getEntry().getWrite()));
                result.setSession(state.describeSession(session, session.ttlMillis));
            }
            case CLOSE_SESSION ->
                execution.deleteSessionKeys(
                        () -> List.of(state.sessions.getSession(command.getCloseSession())),
                        DeletionGuard.NONE,
                        closed -> execution.endSession(closed.getFirst(), false));
            case REVOKE_SESSION ->
                execution.revokeSessions(
                        () -> List.of(state.sessions.getSession(command.getRevokeSession())),
                        PersistentKeyGuard.selectGuard(state, command));
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    private static long getClientId(Write write) {
        long gatewayClientId = write.getCommand().getOpenSession().getGatewayClientId();
        return gatewayClientId != 0 ? gatewayClientId : write.getClientId();
    }

    @Override
    public long estimateGrowth(Command command, GrowthEstimator estimator) {
        return (command.hasOpenSession() ? HeapSizes.SESSION_BYTES : 0L)
                + (command.getOpenSession().getSecretHash().isEmpty() ? 0 : HeapSizes.SECRET_HASH_BYTES);
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return command.hasOpenSession() ? WritePriority.COORDINATION : WritePriority.RELEASE;
    }
}
