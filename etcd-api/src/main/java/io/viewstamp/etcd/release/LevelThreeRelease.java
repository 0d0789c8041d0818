package io.viewstamp.etcd.release;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The release of 0.3.0, for a namespace that has no tickets because a node of 0.3.0 is still in the cluster. It reads the
 * revision, confirms that the client still waits, and submits a command that fails with FENCED after any later acquisition.
 * Delete this class together with the rolling upgrade from 0.3.0.
 */
final class LevelThreeRelease {
    /** A new namespace has a lower level until its primary has heard from all nodes. */
    private static final Failure LEVEL_TOO_LOW = Failure.newBuilder()
            .setCode(FailureCode.FAILED_PRECONDITION)
            .setMessage("releases wait until the new namespace has feature_level=" + FeatureLevel.ACQUISITION_LIMITS)
            .setRetryDelayMillis(50)
            .build();

    private final Keyspace keyspace;

    /** Starts a PING, and fails if the client has cancelled the call. */
    private final Supplier<CompletableFuture<Boolean>> confirmation;

    private boolean hasConflicted;

    /** From the last FENCED failure. */
    private long lastConfirmationNumber;

    LevelThreeRelease(Keyspace keyspace, Supplier<CompletableFuture<Boolean>> confirmation) {
        this.keyspace = keyspace;
        this.confirmation = confirmation;
    }

    CompletableFuture<CommandResult> attemptCommand(Command command) {
        return keyspace.fetchInfo().thenCompose(info -> {
            if (info.getFeatureLevel() < FeatureLevel.ACQUISITION_LIMITS) {
                throw ViewstampException.from(LEVEL_TOO_LOW);
            }
            return pinGeneration(command).thenCompose(pinned -> executeWithGuard(pinned, info.getRevision()));
        });
    }

    /** Keeps a revocation from ending a later lease with the same id. */
    private CompletableFuture<Command> pinGeneration(Command command) {
        if (!command.hasRevokeSession()) {
            return CompletableFuture.completedFuture(command);
        }
        SessionRef lease = command.getRevokeSession();
        return keyspace.read(Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder().setSessionId(lease.getSessionId())))
                .thenApply(response -> Command.newBuilder()
                        .setRevokeSession(lease.toBuilder()
                                .setGeneration(response.getGetSession().getGeneration()))
                        .build());
    }

    private CompletableFuture<CommandResult> executeWithGuard(Command command, long readRevision) {
        Request.Builder extraFields = Request.newBuilder().setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER);
        extraFields
                .getWriteBuilder()
                .getCommandBuilder()
                .setMaxAcquisitionRevision(readRevision)
                .setMaxConfirmationNumber(lastConfirmationNumber)
                .setCountsOverwrites(!hasConflicted);
        return confirmation
                .get()
                .thenCompose(_ -> keyspace.executeOnce(command, extraFields))
                .whenComplete((_, error) -> {
                    if (error != null
                            && Futures.unwrapError(error) instanceof ViewstampException conflict
                            && conflict.getCode() == FailureCode.FENCED) {
                        hasConflicted = true;
                        lastConfirmationNumber = conflict.getFailure().getLastConfirmationNumber();
                    }
                });
    }
}
