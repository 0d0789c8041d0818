package io.viewstamp.statemachine.serving;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.RequestChecks.checkSize;
import static io.viewstamp.statemachine.RequestChecks.newInvalidArgument;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateKeyAndValue;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateKeyRange;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateRange;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateTxn;
import static io.viewstamp.statemachine.elections.ElectionRequestValidator.validateElectionName;

import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.commands.CommandHandler;
import io.viewstamp.statemachine.commands.CommandHandlers;
import io.viewstamp.statemachine.shards.ShardRequestValidator;

/** The checks that depend on the request alone. They run before the log, so execution can rely on them. */
final class RequestValidator {

    private RequestValidator() {}

    /** Throws {@code RequestException} if no state of the namespace could accept {@code request}. */
    static void validate(ClientRequest request, Caller caller) {
        if (request instanceof ClientRequest.Put put) {
            KeyWrite write = put.write();
            validateNumbers(write.clientId(), write.requestNumber(), write.lowestPendingNumber());
            if (write.fence() != null) {
                validateElectionName(write.fence().getElection());
            }
            validateKeyAndValue(write.key().length, write.value());
        } else if (request instanceof ClientRequest.General general) {
            validateMessage(general.message(), caller);
        }
    }

    private static void validateMessage(Request request, Caller caller) {
        // The numbers around a command differ between its attempts, which must all get the same verdict.
        int sizeBytes =
                request.hasWrite() ? request.getWrite().getCommand().getSerializedSize() : request.getSerializedSize();
        checkSize("request", sizeBytes, Limits.MAX_REQUEST_BYTES);
        switch (request.getBodyCase()) {
            case WRITE -> validateWrite(request.getWrite(), caller);
            case ACQUIRE_TICKET -> validateTicketRequest(request.getAcquireTicket(), caller);
            case REPORT_EXIT ->
                checkSize("secret", request.getReportExit().getSecret().size(), SessionSecrets.SECRET_BYTES);
            case RANGE -> validateRange(request.getRange());
            case READ_TXN -> {
                if (validateTxn(request.getReadTxn())) {
                    throw newInvalidArgument("read_txn contains a put or delete_range operation");
                }
            }
            case WATCH -> {
                validateKeyRange(request.getWatch().getKey(), request.getWatch().getRangeEnd());
                checkBounds("start_revision", request.getWatch().getStartRevision(), 0, Long.MAX_VALUE);
            }
            case GET_LEADER -> validateElectionName(request.getGetLeader().getElection());
            case OBSERVE_LEADER ->
                validateElectionName(request.getObserveLeader().getElection());
            case GET_SHARD_SET ->
                ShardRequestValidator.validateName(request.getGetShardSet().getShardSet());
            case OBSERVE_SHARD_SET -> {
                ShardRequestValidator.validateName(request.getObserveShardSet().getShardSet());
                checkBounds(
                        "table_size",
                        request.getObserveShardSet().getPosition().getTableSize(),
                        0,
                        Limits.MAX_SHARD_COUNT);
            }
            case RENEW_SESSIONS,
                    RETURN_TICKET,
                    GET_SESSION,
                    LIST_SESSIONS,
                    LIST_SHARD_SETS,
                    GET_SETTINGS,
                    LIST_ELECTIONS,
                    WATCH_GRANTS,
                    CANCEL_STREAM,
                    REQUEST_PROGRESS,
                    GET_NAMESPACE_INFO -> {}
            default -> throw newInvalidArgument("body=" + request.getBodyCase() + " is not a request to a namespace");
        }
    }

    static void validateNumbers(long clientId, long number, long lowestPendingNumber) {
        if (clientId != 0) {
            checkBounds("request_number", number, 1, Long.MAX_VALUE - 1);
            checkBounds(
                    "lowest_pending_number",
                    lowestPendingNumber,
                    Math.max(0, number - Limits.MAX_PENDING_WRITES_PER_CLIENT + 1),
                    number);
        }
    }

    private static void validateTicketRequest(AcquireTicketRequest request, Caller caller) {
        checkBounds("lifetime_millis", request.getLifetimeMillis(), 1, ReleaseTickets.MAX_LIFETIME_MILLIS);
        validateWrite(Write.newBuilder().setCommand(request.getCommand()).build(), caller);
    }

    private static void validateWrite(Write write, Caller caller) {
        Command command = write.getCommand();
        validateNumbers(write.getClientId(), write.getRequestNumber(), write.getLowestPendingNumber());
        CommandHandler handler = CommandHandlers.getHandler(command);
        if (handler.isLifecycleHandler() && !caller.isNode()) {
            throw new RequestException(
                    FailureCode.PERMISSION_DENIED, "command=" + command.getBodyCase() + " is accepted from nodes only");
        }
        if (command.hasFence()) {
            validateElectionName(command.getFence().getElection());
        }
        handler.validate(command);
    }
}
