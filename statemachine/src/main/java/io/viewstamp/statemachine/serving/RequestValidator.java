package io.viewstamp.statemachine.serving;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardRequestValidator;
import java.util.ArrayList;
import java.util.List;

/** The checks that depend on the request alone. They run before the log, so execution can rely on them. */
public final class RequestValidator {
    public static final int MAX_NAME_CHARS = 1024;
    public static final int MAX_CANDIDATE_VALUE_BYTES = 4096;
    static final int MAX_TXN_DEPTH = 16;

    /** The limit of etcd. */
    private static final long MAX_SESSION_TTL_MILLIS = 9_000_000_000_000L;

    private static final long MAX_START_REVISION = Long.MAX_VALUE / 2;

    /** Comparisons and operations of all branches together; a flat transaction within its limits cannot exceed it. */
    private static final int MAX_TXN_ELEMENT_COUNT = 3 * Limits.MAX_TXN_OPERATIONS;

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
        checkLimit("request size in bytes", sizeBytes, Limits.MAX_REQUEST_BYTES);
        switch (request.getBodyCase()) {
            case WRITE -> validateWrite(request.getWrite(), caller);
            case RANGE -> validateRange(request.getRange());
            case READ_TXN -> {
                if (!validateTxn(request.getReadTxn()).isEmpty()) {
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
            case OBSERVE_SHARD_SET ->
                ShardRequestValidator.validateName(request.getObserveShardSet().getShardSet());
            case RENEW_SESSIONS,
                    GET_SESSION,
                    LIST_SESSIONS,
                    LIST_SHARD_SETS,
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

    private static void validateWrite(Write write, Caller caller) {
        Command command = write.getCommand();
        validateNumbers(write.getClientId(), write.getRequestNumber(), write.getLowestPendingNumber());
        if (NamespaceState.isLifecycleCommand(command) && !caller.isNode()) {
            throw new RequestException(
                    FailureCode.PERMISSION_DENIED, "command=" + command.getBodyCase() + " is accepted from nodes only");
        }
        if (command.hasFence()) {
            validateElectionName(command.getFence().getElection());
        }
        switch (command.getBodyCase()) {
            case PUT -> validatePut(command.getPut());
            case DELETE_RANGE ->
                validateKeyRange(
                        command.getDeleteRange().getKey(),
                        command.getDeleteRange().getRangeEnd());
            case TXN -> validateTxn(command.getTxn());
            case OPEN_SESSION ->
                checkBounds(
                        "ttl_millis",
                        command.getOpenSession().getTtlMillis(),
                        Limits.MIN_SESSION_TTL_MILLIS,
                        MAX_SESSION_TTL_MILLIS);
            case CAMPAIGN -> {
                validateElectionName(command.getCampaign().getElection());
                validateCandidateValue(command.getCampaign().getValue());
            }
            case RESIGN -> validateElectionName(command.getResign().getElection());
            case PROCLAIM -> {
                validateElectionName(command.getProclaim().getFence().getElection());
                validateCandidateValue(command.getProclaim().getValue());
            }
            case JOIN_SHARD_SET -> ShardRequestValidator.validateJoin(command.getJoinShardSet());
            case LEAVE_SHARD_SET ->
                ShardRequestValidator.validateName(command.getLeaveShardSet().getShardSet());
            case START_LEAVING_SHARD_SET ->
                ShardRequestValidator.validateName(
                        command.getStartLeavingShardSet().getShardSet());
            case CLEAR_STUCK_MEMBER ->
                ShardRequestValidator.validateName(command.getClearStuckMember().getShardSet());
            case MANAGE_SHARD_SET -> ShardRequestValidator.validateOperation(command.getManageShardSet());
            case SET_QUOTA -> checkBounds("quota_bytes", command.getSetQuota().getQuotaBytes(), 1, Long.MAX_VALUE);
            case COMPACT -> checkBounds("revision", command.getCompact().getRevision(), 0, Long.MAX_VALUE);
            case IMPORT_KEYS ->
                command.getImportKeys().getKeyValuesList().forEach(RequestValidator::validateImportedKey);
            case ACTIVATE -> {
                checkBounds("start_revision", command.getActivate().getStartRevision(), 1, MAX_START_REVISION);
                checkBounds(
                        "grant_delay_millis",
                        command.getActivate().getGrantDelayMillis(),
                        0,
                        Limits.MAX_LOCK_DELAY_MILLIS);
                checkBounds(
                        "lock_delay_millis",
                        command.getActivate().getLockDelayMillis(),
                        0,
                        Limits.MAX_LOCK_DELAY_MILLIS);
                checkBounds("quota_bytes", command.getActivate().getQuotaBytes(), 0, Long.MAX_VALUE);
            }
            case REGISTER_CLIENT, UNREGISTER_CLIENT, CLOSE_SESSION, REVOKE_SESSION, SEAL -> {}
            case BODY_NOT_SET -> throw newInvalidArgument("command has no known body");
        }
    }

    private static void validateImportedKey(KeyValue keyValue) {
        validateKeyAndValue(keyValue.getKey().size(), keyValue.getValue());
        checkBounds("mod_revision", keyValue.getModRevision(), 0, MAX_START_REVISION);
        checkBounds("create_revision", keyValue.getCreateRevision(), 0, keyValue.getModRevision());
        checkBounds("version", keyValue.getVersion(), 0, MAX_START_REVISION);
    }

    private static void validatePut(PutRequest request) {
        validateKeyAndValue(request.getKey().size(), request.getValue());
        if (request.getKeepValue() && !request.getValue().isEmpty()) {
            throw newInvalidArgument("value is provided together with keep_value");
        }
        if (request.getKeepSession() && request.getSessionId() != 0) {
            throw newInvalidArgument("session_id is provided together with keep_session");
        }
    }

    private static void validateKeyAndValue(int keyBytes, ByteString value) {
        validateKeyRange(keyBytes, 0);
        checkLimit("value size in bytes", value.size(), Limits.MAX_VALUE_BYTES);
    }

    private static void validateKeyRange(ByteString key, ByteString rangeEnd) {
        validateKeyRange(key.size(), rangeEnd.size());
    }

    private static void validateKeyRange(int keyBytes, int rangeEndBytes) {
        if (keyBytes == 0 && rangeEndBytes == 0) {
            throw newInvalidArgument("key is empty");
        }
        // The next page starts at the last key followed by a zero byte.
        checkLimit("key size in bytes", keyBytes, Limits.MAX_KEY_BYTES + (rangeEndBytes == 0 ? 0 : 1));
        checkLimit("range_end size in bytes", rangeEndBytes, Limits.MAX_KEY_BYTES + 1);
    }

    private static void validateRange(RangeRequest request) {
        validateKeyRange(request.getKey(), request.getRangeEnd());
        checkBounds("limit", request.getLimit(), 0, Long.MAX_VALUE);
        checkBounds("revision", request.getRevision(), 0, Long.MAX_VALUE);
        if (request.getSortTarget() == RangeRequest.SortTarget.UNRECOGNIZED) {
            throw newInvalidArgument("sort_target=" + request.getSortTargetValue() + " is unknown");
        }
    }

    private record Mutation(KeyRange range, boolean isPut) {
        boolean conflictsWith(Mutation other) {
            return (isPut && other.range.containsKey(range.start))
                    || (other.isPut && range.containsKey(other.range.start));
        }
    }

    /** Returns the puts and deletions of all branches. */
    private static List<Mutation> validateTxn(TxnRequest request) {
        checkLimit(
                "comparison and operation count of the transaction", countElements(request, 1), MAX_TXN_ELEMENT_COUNT);
        return validateBranches(request);
    }

    private static int countElements(TxnRequest request, int depth) {
        checkLimit("transaction depth", depth, MAX_TXN_DEPTH);
        checkLimit("comparison count", request.getComparesCount(), Limits.MAX_TXN_OPERATIONS);
        return request.getComparesCount()
                + countElements(request.getSuccessList(), depth)
                + countElements(request.getFailureList(), depth);
    }

    private static int countElements(List<TxnOperation> branch, int depth) {
        checkLimit("operation count", branch.size(), Limits.MAX_TXN_OPERATIONS);
        int count = branch.size();
        for (TxnOperation operation : branch) {
            count += operation.hasTxn() ? countElements(operation.getTxn(), depth + 1) : 0;
        }
        return count;
    }

    private static List<Mutation> validateBranches(TxnRequest request) {
        request.getComparesList().forEach(RequestValidator::validateCompare);
        // The two branches exclude each other, so their mutations cannot conflict.
        List<Mutation> mutations = validateBranch(request.getSuccessList());
        mutations.addAll(validateBranch(request.getFailureList()));
        return mutations;
    }

    private static List<Mutation> validateBranch(List<TxnOperation> branch) {
        List<Mutation> mutations = new ArrayList<>();
        for (TxnOperation operation : branch) {
            List<Mutation> added = validateOperation(operation);
            for (Mutation earlier : mutations) {
                if (added.stream().anyMatch(earlier::conflictsWith)) {
                    throw newInvalidArgument("duplicate key: the transaction puts a key that it also puts or deletes");
                }
            }
            mutations.addAll(added);
        }
        return mutations;
    }

    private static List<Mutation> validateOperation(TxnOperation operation) {
        return switch (operation.getBodyCase()) {
            case RANGE -> {
                validateRange(operation.getRange());
                yield List.of();
            }
            case PUT -> {
                validatePut(operation.getPut());
                yield List.of(new Mutation(KeyRange.of(operation.getPut().getKey(), ByteString.EMPTY), true));
            }
            case DELETE_RANGE -> {
                DeleteRangeRequest request = operation.getDeleteRange();
                validateKeyRange(request.getKey(), request.getRangeEnd());
                yield List.of(new Mutation(KeyRange.of(request.getKey(), request.getRangeEnd()), false));
            }
            case TXN -> validateBranches(operation.getTxn());
            case BODY_NOT_SET -> throw newInvalidArgument("operation has no known body");
        };
    }

    private static void validateCompare(Compare compare) {
        if (compare.hasFence()) {
            validateElectionName(compare.getFence().getElection());
            return;
        }
        validateKeyRange(compare.getKey(), compare.getRangeEnd());
        if (compare.getTargetCase() == Compare.TargetCase.TARGET_NOT_SET) {
            throw newInvalidArgument("comparison has no known target");
        }
        if (compare.getOperator() == Compare.Operator.UNRECOGNIZED) {
            throw newInvalidArgument("operator=" + compare.getOperatorValue() + " is unknown");
        }
    }

    private static void validateElectionName(String name) {
        checkBounds("election name length", name.length(), 1, MAX_NAME_CHARS);
    }

    public static void validateCandidateValue(ByteString value) {
        checkLimit("value size in bytes", value.size(), MAX_CANDIDATE_VALUE_BYTES);
    }

    private static void checkLimit(String name, long value, long limit) {
        if (value > limit) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED, name + " is " + value + ", above the limit of " + limit);
        }
    }

    public static void checkBounds(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw newInvalidArgument(name + "=" + value + " is outside [" + min + ", " + max + "]");
        }
    }

    private static RequestException newInvalidArgument(String message) {
        return new RequestException(FailureCode.INVALID_ARGUMENT, message);
    }
}
