package io.viewstamp.etcd.call;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureReason;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** etcd's errors, whose codes and descriptions clients match exactly, and their relation to native failures. */
public final class EtcdErrors {
    /** Carries the native message, which etcd's fixed descriptions cannot include. */
    public static final Metadata.Key<byte[]> CAUSE_TRAILER =
            Metadata.Key.of("viewstamp-cause-bin", Metadata.BINARY_BYTE_MARSHALLER);

    public static final Status EMPTY_KEY = describeError(Status.INVALID_ARGUMENT, "key is not provided");
    public static final Status VALUE_PROVIDED = describeError(Status.INVALID_ARGUMENT, "value is provided");
    public static final Status LEASE_PROVIDED = describeError(Status.INVALID_ARGUMENT, "lease is provided");
    public static final Status KEY_NOT_FOUND = describeError(Status.INVALID_ARGUMENT, "key not found");
    public static final Status INVALID_SORT_OPTION = describeError(Status.INVALID_ARGUMENT, "invalid sort option");
    public static final Status TOO_MANY_OPERATIONS =
            describeError(Status.INVALID_ARGUMENT, "too many operations in txn request");
    public static final Status REQUEST_TOO_LARGE = describeError(Status.INVALID_ARGUMENT, "request is too large");
    static final Status LEASE_NOT_FOUND = describeError(Status.NOT_FOUND, "requested lease not found");
    public static final Status LEASE_TTL_TOO_LARGE = describeError(Status.OUT_OF_RANGE, "too large lease TTL");
    public static final Status AUTHENTICATION_DISABLED =
            describeError(Status.FAILED_PRECONDITION, "authentication is not enabled");
    public static final Status PERMISSION_DENIED = describeError(Status.PERMISSION_DENIED, "permission denied");
    public static final Status AUTHENTICATION_FAILED =
            describeError(Status.INVALID_ARGUMENT, "authentication failed, invalid user ID or password");
    public static final Status USER_EMPTY = describeError(Status.INVALID_ARGUMENT, "user name is empty");
    public static final Status INVALID_TOKEN = describeError(Status.UNAUTHENTICATED, "invalid auth token");
    static final Status NO_LEADER = describeError(Status.UNAVAILABLE, "no leader");
    static final Status SERVER_STOPPED = describeError(Status.UNAVAILABLE, "server stopped");

    /**
     * The code for a write that may have been applied. etcd's Go client repeats a write after DEADLINE_EXCEEDED and
     * CANCELLED, and npm's etcd3 also after UNAVAILABLE, UNKNOWN, INTERNAL, ABORTED and RESOURCE_EXHAUSTED. Every other
     * code states that the write was refused.
     */
    public static final Status POSSIBLY_APPLIED = Status.DATA_LOSS;

    // The lock and election services of etcd return plain errors, which gRPC reports as UNKNOWN.
    public static final Status ELECTION_NO_LEADER = Status.UNKNOWN.withDescription("election: no leader");
    public static final Status ELECTION_NOT_LEADER = Status.UNKNOWN.withDescription("election: not leader");
    public static final Status LEADER_KEY_MISSING = Status.UNKNOWN.withDescription("\"leader\" field must be provided");
    public static final Status SESSION_EXPIRED = Status.UNKNOWN.withDescription("mutex: session is expired");

    private static final Logger LOG = LoggerFactory.getLogger(EtcdErrors.class);

    private EtcdErrors() {}

    /** Returns one of etcd's fixed errors with {@code cause} in its trailer. */
    public static StatusRuntimeException addCause(Status error, String cause) {
        Metadata trailers = new Metadata();
        trailers.put(CAUSE_TRAILER, cause.getBytes(StandardCharsets.UTF_8));
        return error.asRuntimeException(trailers);
    }

    public static void closeCall(ServerCall<?, ?> call, Throwable error) {
        Metadata trailers = new Metadata();
        switch (error) {
            case StatusRuntimeException failure ->
                call.close(failure.getStatus(), Objects.requireNonNullElse(failure.getTrailers(), trailers));
            case ViewstampException failure -> {
                trailers.put(
                        CAUSE_TRAILER, failure.getFailure().getMessageBytes().toByteArray());
                call.close(
                        failure instanceof UnavailableException
                                ? describeUnavailability(call, failure.getFailure())
                                : toStatus(failure.getFailure()),
                        trailers);
            }
            default -> {
                LOG.error("call {} failed", call.getMethodDescriptor().getFullMethodName(), error);
                Status status =
                        call instanceof EtcdCall<?> admitted && admitted.isWrite() ? POSSIBLY_APPLIED : Status.INTERNAL;
                call.close(status.withDescription(error.toString()), trailers);
            }
        }
    }

    /** The Go client and jetcd reopen a stream only after UNAVAILABLE, and not if that says "no leader". */
    private static Status describeUnavailability(ServerCall<?, ?> call, Failure failure) {
        if (call instanceof EtcdCall<?> admitted && admitted.isNodeStopping()) {
            return SERVER_STOPPED;
        }
        Status status = toStatus(failure);
        boolean expectsNoLeader = call instanceof EtcdCall<?> admitted && admitted.requiresLeader();
        return call.getMethodDescriptor().getType().serverSendsOneMessage()
                        || (expectsNoLeader && status.equals(NO_LEADER))
                ? status
                : Status.UNAVAILABLE.withDescription(failure.getMessage());
    }

    static Status toStatus(Failure failure) {
        String message = failure.getMessage();
        if (failure.getReason() == FailureReason.BUDGET_EXHAUSTED
                || failure.getReason() == FailureReason.RATE_LIMITED
                || failure.getReason() == FailureReason.CLIENT_LIMITED) {
            return Status.RESOURCE_EXHAUSTED.withDescription(message);
        }
        if (Keyspace.isGrantDelay(failure)) {
            return Status.UNAVAILABLE.withDescription(message);
        }
        return switch (failure.getCode()) {
            case UNAVAILABLE, NOT_PRIMARY -> NO_LEADER;
            // The Go client identifies its ErrTimeout by this description.
            case OUTCOME_UNKNOWN -> describeError(POSSIBLY_APPLIED, "request timed out");
            case OVERLOADED -> describeError(Status.RESOURCE_EXHAUSTED, "too many requests");
            case QUOTA_EXCEEDED -> describeError(Status.RESOURCE_EXHAUSTED, "mvcc: database space exceeded");
            case COMPACTED -> describeError(Status.OUT_OF_RANGE, "mvcc: required revision has been compacted");
            case FUTURE_REVISION -> describeError(Status.OUT_OF_RANGE, "mvcc: required revision is a future revision");
            case SESSION_NOT_FOUND -> LEASE_NOT_FOUND;
            case ALREADY_EXISTS -> describeError(Status.FAILED_PRECONDITION, "lease already exists");
            case NOT_FOUND -> KEY_NOT_FOUND;
            case INVALID_ARGUMENT ->
                failure.getReason() == FailureReason.DUPLICATE_KEY
                        ? describeError(Status.INVALID_ARGUMENT, "duplicate key given in txn request")
                        : Status.INVALID_ARGUMENT.withDescription(message);
            case LIMIT_EXCEEDED ->
                failure.getReason() == FailureReason.REQUEST_TOO_LARGE
                        ? REQUEST_TOO_LARGE
                        : Status.RESOURCE_EXHAUSTED.withDescription(message);
            case PERMISSION_DENIED -> PERMISSION_DENIED;
            case UNAUTHENTICATED -> Status.UNAUTHENTICATED.withDescription(message);
            // Not NOT_FOUND, which clients take for an expired lease.
            case NAMESPACE_NOT_FOUND, FAILED_PRECONDITION -> Status.FAILED_PRECONDITION.withDescription(message);
            default -> Status.INTERNAL.withDescription(failure.getCode() + ": " + message);
        };
    }

    private static Status describeError(Status status, String text) {
        return status.withDescription("etcdserver: " + text);
    }
}
