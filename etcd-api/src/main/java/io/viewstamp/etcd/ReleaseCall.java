package io.viewstamp.etcd;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A call that releases a lock. It can arrive after its client has given it up and has locked again under the same key, and
 * nothing in the request tells the two acquisitions apart. So this class reads the lock, confirms that the client still waits
 * for the call, and releases only the acquisition that it has read. If the key is written meanwhile, it confirms once more and
 * then ignores further writes, which could otherwise prevent the deletion forever.
 */
final class ReleaseCall {
    /** A random lease id has more digits. The bound keeps the deletion of keys such as jobs/12 from needing a read. */
    private static final int MIN_LEASE_DIGIT_COUNT = 8;

    private static final int MAX_LEASE_DIGIT_COUNT = 16;

    /** Leaves room for the enclosing comparisons within the limit of a transaction. */
    private static final int MAX_GUARDED_OPERATION_COUNT = 64;

    private final Keyspace keyspace;
    private final EtcdCall<?> call;

    ReleaseCall(Keyspace keyspace, EtcdCall<?> call) {
        this.keyspace = keyspace;
        this.call = call;
    }

    CompletableFuture<Etcd.HeaderResponse> releaseLock(Etcd.UnlockRequest request) {
        return deleteCandidate(
                        Etcd.DeleteRangeRequest.newBuilder()
                                .setKey(request.getKey())
                                .build(),
                        _ -> true)
                .thenApply(response ->
                        keyspace.createHeaderResponse(response.getHeader().getRevision()));
    }

    CompletableFuture<Etcd.HeaderResponse> resignLeadership(Etcd.ResignRequest request) {
        Etcd.LeaderKey leader = request.getLeader();
        if (leader.getKey().isEmpty()) {
            throw EtcdErrors.LEADER_KEY_MISSING.asRuntimeException();
        }
        return deleteCandidate(
                        Etcd.DeleteRangeRequest.newBuilder()
                                .setKey(leader.getKey())
                                .build(),
                        candidate -> candidate.getCreateRevision() == leader.getCreateRevision())
                .thenApply(response ->
                        keyspace.createHeaderResponse(response.getHeader().getRevision()));
    }

    /** The mutex of etcd's Go client unlocks by deleting its key. */
    CompletableFuture<Etcd.DeleteRangeResponse> deleteRange(Etcd.DeleteRangeRequest request) {
        return mayDeleteCandidate(request)
                ? deleteCandidate(request, _ -> true)
                : KeyCalls.deleteRange(keyspace, request);
    }

    /** The election of etcd's Go client resigns with a transaction. */
    CompletableFuture<Etcd.TxnResponse> executeTxn(Etcd.TxnRequest request) {
        List<ByteString> keys = listDeletedCandidates(request);
        if (keys.isEmpty()) {
            return KeyCalls.executeTxn(keyspace, request, keyspace::executeAfterGrantDelay);
        }
        TxnRequest.Builder guarded =
                TxnRequest.newBuilder().addSuccess(TxnOperation.newBuilder().setTxn(NativeRequests.toTxn(request)));
        TxnRequest.Builder reads = TxnRequest.newBuilder();
        keys.forEach(key -> reads.addSuccess(QueueCalls.selectKey(key)));
        return keyspace.read(Request.newBuilder().setReadTxn(reads))
                .thenCompose(response -> {
                    for (int index = 0; index < keys.size(); index++) {
                        RangeResponse range =
                                response.getReadTxn().getResults(index).getRange();
                        guarded.addComparesBuilder()
                                .setKey(keys.get(index))
                                .setModRevision(
                                        range.getKeyValuesCount() == 0
                                                ? 0
                                                : range.getKeyValues(0).getModRevision());
                    }
                    return executeIfAwaited(Command.newBuilder().setTxn(guarded));
                })
                .thenApply(CommandResult::getTxn)
                .thenCompose(result -> result.getSucceeded()
                        ? CompletableFuture.completedFuture(EtcdResponses.toTxn(
                                result.getResults(0).getTxn(), keyspace.createHeader(result.getRevision())))
                        : call.confirmNotCancelled()
                                .thenCompose(_ -> KeyCalls.executeTxn(keyspace, request, keyspace::execute)));
    }

    /** Returns nothing for a nested or large transaction, which could not be enclosed in another. */
    private static List<ByteString> listDeletedCandidates(Etcd.TxnRequest request) {
        List<ByteString> keys = new ArrayList<>(0);
        for (List<Etcd.RequestOp> branch : List.of(request.getSuccessList(), request.getFailureList())) {
            for (Etcd.RequestOp operation : branch) {
                if (operation.hasTxn()) {
                    return List.of();
                }
                if (mayDeleteCandidate(operation.getDeleteRange())) {
                    keys.add(operation.getDeleteRange().getKey());
                }
            }
        }
        return request.getSuccessCount() + request.getFailureCount() <= MAX_GUARDED_OPERATION_COUNT ? keys : List.of();
    }

    private static boolean mayDeleteCandidate(Etcd.DeleteRangeRequest request) {
        return request.getRangeEnd().isEmpty() && mayEndWithLease(request.getKey());
    }

    private static boolean mayEndWithLease(ByteString key) {
        int index = key.size() - 1;
        while (index > 0 && HexFormat.isHexDigit(key.byteAt(index))) {
            index--;
        }
        int digitCount = key.size() - 1 - index;
        return digitCount >= MIN_LEASE_DIGIT_COUNT && digitCount <= MAX_LEASE_DIGIT_COUNT && key.byteAt(index) == '/';
    }

    /** Anyone may revoke a lease, so its holder may still be leading: closing the session would be unsafe. */
    CompletableFuture<Etcd.HeaderResponse> revokeLease(Etcd.LeaseId request) {
        return keyspace.read(Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder().setSessionId(request.getId())))
                .thenCompose(response -> executeIfAwaited(Command.newBuilder()
                        .setRevokeSession(SessionRef.newBuilder()
                                .setSessionId(request.getId())
                                .setGeneration(response.getGetSession().getGeneration()))))
                .thenApply(result -> keyspace.createHeaderResponse(result.getRevision()));
    }

    private CompletableFuture<Etcd.DeleteRangeResponse> deleteCandidate(
            Etcd.DeleteRangeRequest request, Predicate<KeyValue> isAddressed) {
        DeleteRangeRequest.Builder deletion = NativeRequests.toDeleteRange(request);
        RangeRequest.Builder read =
                RangeRequest.newBuilder().setKey(request.getKey()).setKeysOnly(true);
        return keyspace.read(Request.newBuilder().setRange(read))
                .thenApply(Response::getRange)
                .thenCompose(range -> {
                    if (range.getKeyValuesCount() == 0 || !isAddressed.test(range.getKeyValues(0))) {
                        return createResponse(DeleteRangeResponse.getDefaultInstance(), range.getRevision());
                    }
                    KeyValue candidate = range.getKeyValues(0);
                    return deleteIf(
                            deletion, candidate, Compare.newBuilder().setModRevision(candidate.getModRevision()));
                });
    }

    private CompletableFuture<Etcd.DeleteRangeResponse> deleteIf(
            DeleteRangeRequest.Builder deletion, KeyValue candidate, Compare.Builder condition) {
        Command.Builder command = Command.newBuilder()
                .setTxn(TxnRequest.newBuilder()
                        .addCompares(condition.setKey(candidate.getKey()))
                        .addSuccess(TxnOperation.newBuilder().setDeleteRange(deletion))
                        .addFailure(QueueCalls.selectKey(candidate.getKey())));
        return (QueueCalls.isCandidate(candidate) ? executeIfAwaited(command) : keyspace.execute(command))
                .thenApply(CommandResult::getTxn)
                .thenCompose(result -> {
                    if (result.getSucceeded()) {
                        return createResponse(result.getResults(0).getDeleteRange(), result.getRevision());
                    }
                    List<KeyValue> stored = result.getResults(0).getRange().getKeyValuesList();
                    long createRevision =
                            stored.isEmpty() ? 0 : stored.getFirst().getCreateRevision();
                    if (createRevision == candidate.getCreateRevision()) {
                        return deleteIf(
                                deletion, candidate, Compare.newBuilder().setCreateRevision(createRevision));
                    }
                    // Another call has deleted the key. This one takes effect at the last revision without it.
                    return createResponse(
                            DeleteRangeResponse.getDefaultInstance(),
                            stored.isEmpty() ? result.getRevision() : createRevision - 1);
                });
    }

    private CompletableFuture<CommandResult> executeIfAwaited(Command.Builder command) {
        return call.confirmNotCancelled().thenCompose(_ -> keyspace.execute(command));
    }

    private CompletableFuture<Etcd.DeleteRangeResponse> createResponse(DeleteRangeResponse response, long revision) {
        return CompletableFuture.completedFuture(
                EtcdResponses.toDeleteRange(response, keyspace.createHeader(revision)));
    }
}
