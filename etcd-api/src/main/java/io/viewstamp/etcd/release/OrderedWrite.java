package io.viewstamp.etcd.release;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.viewstamp.etcd.call.ConfirmedRevisions;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.keyspace.TicketLimit;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Executes a write of keys, so that it never takes effect after another etcd write of them that started after its call had failed
 * or was cancelled. The first attempt needs no round trip: the primary refuses it if its keys have been written since a revision
 * that precedes any cancellation. Only then does the write need the ticket of an {@link OrderedRelease}.
 */
public final class OrderedWrite {
    private final Keyspace keyspace;
    private final EtcdCall<?> call;
    private final Context callContext;
    private final Command command;
    private final ConfirmedRevisions confirmedRevisions;
    private final TicketLimit ticketLimit;

    /** Those of its puts and of its deletions of single keys. */
    private final List<ByteString> keys = new ArrayList<>(1);

    private boolean deletesRange;

    public OrderedWrite(Keyspace keyspace, EtcdCall<?> call, Context callContext, Command command) {
        this.keyspace = keyspace;
        this.call = call;
        this.callContext = callContext;
        this.command = command;
        confirmedRevisions = call.getConnection().getConfirmedRevisions(keyspace.getName());
        ticketLimit = keyspace.getTicketLimit(command);
        TxnOperations.listPuts(command).forEach(put -> keys.add(put.getKey()));
        for (var deletion : TxnOperations.listDeletions(command)) {
            if (deletion.getRangeEnd().isEmpty()) {
                keys.add(deletion.getKey());
            } else {
                deletesRange = true;
            }
        }
    }

    public CompletableFuture<CommandResult> executeCommand() {
        return executeCommand(Request.newBuilder());
    }

    /** {@code extraFields} apply only to the attempt without a ticket, which they may make fail with FENCED. */
    public CompletableFuture<CommandResult> executeCommand(Request.Builder extraFields) {
        if (deletesRange) {
            return keys.isEmpty() ? executeWithTicket() : executeAfterConflict();
        }
        if (call.isCancelled()) {
            return CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException());
        }
        if (isCompareAndSet()) {
            return Futures.recoverFrom(attemptCommand(extraFields), FailureCode.FENCED, this::executeWithTicket);
        }
        long revision = confirmedRevisions.getRevision(keys);
        if (revision != ConfirmedRevisions.NONE) {
            return executeSince(revision, extraFields);
        }
        return keyspace.getAvailabilityProbe()
                .confirmAvailability()
                .thenCompose(readRevision -> call.confirmNotCancelled().thenCompose(_ -> {
                    confirmedRevisions.onPingAcknowledged(readRevision);
                    return executeSince(readRevision, extraFields);
                }));
    }

    /** The client must have confirmed the call after the namespace had reached {@code revision}. */
    public CompletableFuture<CommandResult> executeSince(long revision) {
        return executeSince(revision, Request.newBuilder());
    }

    private CompletableFuture<CommandResult> executeSince(long revision, Request.Builder extraFields) {
        if (keyspace.isKnownToGrantTickets() && ticketLimit.containsAnyKey(keys)) {
            // The attempt would almost always be refused, after it had used the pipeline and the log.
            return executeAfterConflict();
        }
        return Futures.recoverFrom(
                ticketLimit
                        .trackAttempt(keys, attemptCommand(extraFields.setConfirmedRevision(revision)))
                        .thenApply(this::recordResult),
                FailureCode.FENCED,
                this::executeAfterConflict);
    }

    private CompletableFuture<CommandResult> executeAfterConflict() {
        return ticketLimit.runWrite(
                keys,
                () -> call.isCancelled()
                        ? CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException())
                        : executeWithTicket().thenApply(this::confirmRevision));
    }

    public CompletableFuture<CommandResult> executeWithTicket() {
        return new OrderedRelease(keyspace, call, callContext, command)
                .executeCommand()
                .thenApply(this::recordResult);
    }

    private CompletableFuture<CommandResult> attemptCommand(Request.Builder extraFields) {
        return keyspace.retryWhileDelayed(
                callContext, barrier -> keyspace.executeOnce(command, extraFields.setReleaseBarrier(barrier)));
    }

    private CommandResult recordResult(CommandResult result) {
        confirmedRevisions.onOrderedWrite(keys, result.getRevision());
        return result;
    }

    /** After a conflict, the connection's revision is probably too old for other keys as well. */
    private CommandResult confirmRevision(CommandResult result) {
        Futures.onCompletion(
                call.getConnection().startRoundTrip(),
                _ -> confirmedRevisions.onPingAcknowledged(result.getRevision()),
                _ -> {});
        return result;
    }

    /** Returns true if any later write of a key makes the command's own comparisons fail, and it then writes nothing. */
    private boolean isCompareAndSet() {
        TxnRequest txn = command.getTxn();
        return txn.getComparesCount() > 0
                && txn.getFailureList().stream().allMatch(operation -> operation.hasRange())
                && keys.stream()
                        .allMatch(key -> txn.getComparesList().stream()
                                .anyMatch(compare -> compare.getOperator() == Compare.Operator.EQUAL
                                        && compare.getModRevision() != 0
                                        && compare.getKey().equals(key)));
    }
}
