package io.viewstamp.etcd.release;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Executes a command so that it never takes effect after a write that started after its cancellation, nor after such a read of
 * what it deletes.
 * It acquires a ticket from the primary, confirms with a PING that the client still waits, and submits the command with the
 * ticket. A cancellation therefore either stops the command, or follows the ticket, for which all later calls wait.
 */
final class OrderedRelease {
    /** Bounds how long a stalled client or a failed node delays the keys. A client that has answered late gets the maximum. */
    private static final int FIRST_LIFETIME_MILLIS = 1000;

    private static final long NO_TICKET = 0;

    private static final Status TIMED_OUT = Status.UNAVAILABLE.withDescription(
            "the call was not applied within timeout_millis=" + Keyspace.TIMEOUT.toMillis()
                    + ", because its client acknowledged each HTTP/2 PING late, or its keys were put again in each attempt");

    private final Keyspace keyspace;
    private final EtcdCall<?> call;
    private final Context callContext;
    private final Command command;
    private final AcquireTicketRequest.Builder ticketRequest;
    private final LevelThreeRelease levelThreeRelease;
    private boolean isRetry;
    private long firstRetryNanos;

    OrderedRelease(Keyspace keyspace, EtcdCall<?> call, Context callContext, Command command) {
        this.keyspace = keyspace;
        this.call = call;
        this.callContext = callContext;
        this.command = command;
        levelThreeRelease = new LevelThreeRelease(keyspace, call::confirmNotCancelled);
        ticketRequest = AcquireTicketRequest.newBuilder()
                .setRequestId(ThreadLocalRandom.current().nextLong())
                .setCommand(command)
                .setLifetimeMillis(FIRST_LIFETIME_MILLIS);
        if (command.hasPut()) {
            ticketRequest.getCommandBuilder().getPutBuilder().clearValue();
        } else if (command.hasTxn()) {
            clearValues(ticketRequest.getCommandBuilder().getTxnBuilder());
        }
    }

    CompletableFuture<CommandResult> executeCommand() {
        if (call.isClientStalled()) {
            // A ticket would delay other calls in vain.
            return call.confirmNotCancelled().thenCompose(_ -> retryCommand());
        }
        return Futures.recoverFrom(
                keyspace.retryWhileDelayed(callContext, this::attemptCommand), FailureCode.FENCED, this::retryCommand);
    }

    private CompletableFuture<CommandResult> retryCommand() {
        if (!isRetry) {
            isRetry = true;
            firstRetryNanos = System.nanoTime();
            ticketRequest.setLifetimeMillis(ReleaseTickets.MAX_LIFETIME_MILLIS);
        } else if (System.nanoTime() - firstRetryNanos > Keyspace.TIMEOUT.toNanos()) {
            throw TIMED_OUT.asRuntimeException();
        }
        return executeCommand();
    }

    private CompletableFuture<CommandResult> attemptCommand(long barrier) {
        return keyspace.read(
                        Request.newBuilder().setAcquireTicket(ticketRequest).setReleaseBarrier(barrier))
                .thenApply(Response::getAcquireTicket)
                .exceptionallyCompose(error -> isUnsupported(error)
                        ? CompletableFuture.completedFuture(NO_TICKET)
                        : CompletableFuture.failedFuture(error))
                .thenCompose(ticket ->
                        ticket == NO_TICKET ? levelThreeRelease.attemptCommand(command) : executeWithTicket(ticket));
    }

    /** A node of 0.3.0 answers a request that it does not know with INVALID_ARGUMENT. */
    private static boolean isUnsupported(Throwable error) {
        return Futures.hasCode(error, FailureCode.UNSUPPORTED) || Futures.hasCode(error, FailureCode.INVALID_ARGUMENT);
    }

    private CompletableFuture<CommandResult> executeWithTicket(long ticket) {
        // A ticket belongs to one request id, so the next attempt needs another.
        ticketRequest.setRequestId(ThreadLocalRandom.current().nextLong());
        CompletableFuture<Boolean> confirmation = call.confirmNotCancelled();
        Futures.onCompletion(confirmation, _ -> {}, _ -> keyspace.returnTicket(ticket));
        return confirmation.thenCompose(
                _ -> keyspace.executeOnce(command, Request.newBuilder().setReleaseTicket(ticket)));
    }

    private static void clearValues(TxnRequest.Builder txn) {
        txn.getComparesBuilderList().stream()
                .filter(Compare.Builder::hasValue)
                .forEach(compare -> compare.setValue(ByteString.EMPTY));
        for (List<TxnOperation.Builder> branch : List.of(txn.getSuccessBuilderList(), txn.getFailureBuilderList())) {
            for (TxnOperation.Builder operation : branch) {
                if (operation.hasPut()) {
                    operation.getPutBuilder().clearValue();
                } else if (operation.hasTxn()) {
                    clearValues(operation.getTxnBuilder());
                }
            }
        }
    }
}
