package io.viewstamp.etcd.release;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.kv.EtcdResponses;
import io.viewstamp.etcd.kv.KeyCalls;
import io.viewstamp.etcd.kv.NativeRequests;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.queue.QueueCalls;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.LockRecipes;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A call that releases a lock. It can arrive after its client has given it up and has locked again under the same key, and
 * nothing in the request tells the two acquisitions apart. So this class reads the lock, confirms that the client still waits
 * for the call, and submits a deletion that any later acquisition invalidates, however long it is delayed. After a conflict
 * all steps are repeated. Other writes are then ignored, because they could prevent the deletion forever. Comparisons guard
 * the keys of known lock recipes at every feature level, and max_acquisition_revision guards all leased keys from level 3.
 */
public final class ReleaseCall {
    /** A random lease id is larger. A key with a smaller number, such as jobs/12, is read only once it has proved to be a lock. */
    private static final long MAX_SHORT_LEASE = 0xFFFFFFF;

    private static final int MAX_LEASE_DIGIT_COUNT = 16;

    /** Leaves room for the enclosing comparisons within the limit of a transaction. */
    private static final int MAX_GUARDED_OPERATION_COUNT = 64;

    /** After that a range is deleted without a limit, because each write of a leased key in it could cause another conflict. */
    private static final int MAX_RANGE_CONFLICT_COUNT = 2;

    /** After that the primary delays conflicting acquisitions, which could otherwise prevent the release forever. */
    private static final int CONFLICT_COUNT_BEFORE_DELAY = 3;

    private static final Status CONFLICTS_TIMED_OUT = Status.UNAVAILABLE.withDescription(
            "the call was not applied, because its lock was acquired again in each attempt within timeout_millis="
                    + Keyspace.TIMEOUT.toMillis());

    private final Keyspace keyspace;
    private final EtcdCall<?> call;

    /** Continuations run outside the gRPC context of the call. */
    private final Context callContext = Context.current();

    private int conflictCount;
    private long firstConflictNanos;

    /** Of the conflict after which this call requests delays. Before it, the call may have waited for those of others. */
    private long exemptionStartNanos;

    /** From the last FENCED failure. */
    private long lastConfirmationNumber;

    public ReleaseCall(Keyspace keyspace, EtcdCall<?> call) {
        this.keyspace = keyspace;
        this.call = call;
    }

    public CompletableFuture<Etcd.HeaderResponse> releaseLock(Etcd.UnlockRequest request) {
        return deleteCandidate(
                        Etcd.DeleteRangeRequest.newBuilder()
                                .setKey(request.getKey())
                                .build(),
                        _ -> true)
                .thenApply(response ->
                        keyspace.createHeaderResponse(response.getHeader().getRevision()));
    }

    public CompletableFuture<Etcd.HeaderResponse> resignLeadership(Etcd.ResignRequest request) {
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
    public CompletableFuture<Etcd.DeleteRangeResponse> deleteRange(Etcd.DeleteRangeRequest request) {
        if (!request.getRangeEnd().isEmpty()) {
            return executeRelease(Command.newBuilder().setDeleteRange(NativeRequests.toDeleteRange(request)))
                    .thenCompose(result -> createResponse(result.getDeleteRange(), result.getRevision()));
        }
        if (!mayDeleteCandidate(request)) {
            return Futures.recoverFrom(
                    KeyCalls.deleteRange(keyspace, request),
                    FailureCode.FENCED,
                    () -> deleteCandidate(request, _ -> true));
        }
        if (!hasShortLease(request.getKey())) {
            return deleteCandidate(request, _ -> true);
        }
        TxnOperation.Builder deletion = TxnOperation.newBuilder().setDeleteRange(NativeRequests.toDeleteRange(request));
        return executeUnlessLocks(List.of(request.getKey()), deletion)
                .thenCompose(result -> result.getSucceeded()
                        ? createResponse(result.getResults(0).getDeleteRange(), result.getRevision())
                        : deleteCandidate(request, _ -> true));
    }

    /** Executes {@code operation} unless one of {@code keys} has the lease that its name ends with. */
    private CompletableFuture<TxnResponse> executeUnlessLocks(List<ByteString> keys, TxnOperation.Builder operation) {
        TxnRequest.Builder txn = TxnRequest.newBuilder().addSuccess(operation);
        keys.forEach(key -> txn.addComparesBuilder()
                .setIsGuard(true)
                .setKey(key)
                .setOperator(Compare.Operator.NOT_EQUAL)
                .setSessionId(parseLease(key)));
        return executeRelease(Command.newBuilder().setTxn(txn))
                .thenApply(result -> result.getTxn().toBuilder()
                        .setRevision(result.getRevision())
                        .build());
    }

    public CompletableFuture<Etcd.TxnResponse> executeTxn(Etcd.TxnRequest request) {
        List<ByteString> keys = listDeletedCandidates(request);
        List<Etcd.PutRequest> acquisitions = ReacquisitionCall.listAcquisitions(request);
        if (acquisitions.isEmpty()) {
            return executeWithoutRewrites(request, keys);
        }
        // A rewrite contains its key twice.
        List<ByteString> addedKeys = acquisitions.stream()
                .flatMap(put -> Stream.of(put.getKey(), put.getKey()))
                .toList();
        if (keys.isEmpty() && canEncloseTxn(request, addedKeys)) {
            return ReacquisitionCall.executeTxn(keyspace, request, acquisitions, this::executeRelease);
        }
        return executeWithoutRewrites(request, keys)
                .thenCompose(response -> response.getSucceeded()
                        ? CompletableFuture.completedFuture(response)
                        : repeatFailureBranch(request, acquisitions));
    }

    /**
     * The first execution has validated {@code request} and has only read. This one adds the rewrites, and has no effect if the
     * comparisons hold by now, so at most one execution takes effect.
     */
    private CompletableFuture<Etcd.TxnResponse> repeatFailureBranch(
            Etcd.TxnRequest request, List<Etcd.PutRequest> acquisitions) {
        return ReacquisitionCall.executeTxn(
                        keyspace, request.toBuilder().clearSuccess().build(), acquisitions, this::executeRelease)
                .thenCompose(response -> {
                    if (!response.getSucceeded()) {
                        return CompletableFuture.completedFuture(response);
                    }
                    countConflict();
                    return executeTxn(request);
                });
    }

    /** The election of etcd's Go client and the lock of python-etcd3 are released with a transaction, which deletes {@code keys}. */
    private CompletableFuture<Etcd.TxnResponse> executeWithoutRewrites(Etcd.TxnRequest request, List<ByteString> keys) {
        boolean areLeasesShort = keys.stream().allMatch(ReleaseCall::hasShortLease);
        if (keys.isEmpty() || !canEncloseTxn(request, keys)) {
            // Below feature level 3, only the PING protects a known lock in such a transaction.
            return KeyCalls.executeTxn(
                    keyspace, request, areLeasesShort ? this::executeRelease : this::executeAfterRead);
        }
        if (!areLeasesShort) {
            return executeGuardedTxn(request, keys);
        }
        return executeUnlessLocks(keys, TxnOperation.newBuilder().setTxn(NativeRequests.toTxn(request)))
                .thenCompose(result -> result.getSucceeded()
                        ? createResponse(result.getResults(0).getTxn(), result.getRevision())
                        : executeGuardedTxn(request, keys));
    }

    /** Enclosing comparisons work at every feature level, but count against the limits of depth, count and size. */
    private static boolean canEncloseTxn(Etcd.TxnRequest request, List<ByteString> keys) {
        return request.getSuccessCount() + request.getFailureCount() <= MAX_GUARDED_OPERATION_COUNT
                && request.getSuccessList().stream().noneMatch(Etcd.RequestOp::hasTxn)
                && request.getFailureList().stream().noneMatch(Etcd.RequestOp::hasTxn)
                && NativeRequests.fitsRequestLimit(
                        request, keys.stream().mapToInt(ByteString::size).sum());
    }

    private CompletableFuture<Etcd.TxnResponse> executeGuardedTxn(Etcd.TxnRequest request, List<ByteString> keys) {
        TxnRequest txn = NativeRequests.toTxn(request).build();
        TxnRequest.Builder reads = TxnRequest.newBuilder();
        keys.forEach(key -> reads.addSuccess(QueueCalls.selectKey(key)));
        if (conflictCount > 0 && KeyCalls.isReadOnly(request.getFailureList())) {
            // Otherwise the acquisitions of others could hold up a call that would release nothing.
            reads.addAllCompares(txn.getComparesList()).addAllFailure(txn.getFailureList());
        }
        return keyspace.read(Request.newBuilder().setReadTxn(reads))
                .thenApply(Response::getReadTxn)
                .thenCompose(read -> read.getSucceeded()
                        ? executeIfAwaited(guardTxn(txn, keys, read), read.getRevision())
                                .thenCompose(result -> {
                                    if (result.getTxn().getSucceeded()) {
                                        return createResponse(
                                                result.getTxn().getResults(0).getTxn(), result.getRevision());
                                    }
                                    countConflict();
                                    return executeGuardedTxn(request, keys);
                                })
                        : createResponse(read, read.getRevision()));
    }

    private Command.Builder guardTxn(TxnRequest txn, List<ByteString> keys, TxnResponse read) {
        TxnRequest.Builder guarded =
                TxnRequest.newBuilder().addSuccess(TxnOperation.newBuilder().setTxn(txn));
        for (int index = 0; index < keys.size(); index++) {
            RangeResponse range = read.getResults(index).getRange();
            addGuard(
                    guarded,
                    range.getKeyValuesCount() == 0
                            ? KeyValue.newBuilder().setKey(keys.get(index)).build()
                            : range.getKeyValues(0));
        }
        return Command.newBuilder().setTxn(guarded);
    }

    /** Adds the comparison that fails if the key is acquired after {@code stored} was read. */
    private void addGuard(TxnRequest.Builder txn, KeyValue stored) {
        if (conflictCount == 0 || stored.getCreateRevision() == 0 || isLock(stored)) {
            txn.addComparesBuilder()
                    .setIsGuard(true)
                    .setKey(stored.getKey())
                    .setOperator(Compare.Operator.LESS)
                    .setModRevision(stored.getModRevision() + 1)
                    .setAcquisitionsOnly(conflictCount > 0);
        }
    }

    private static boolean isLock(KeyValue stored) {
        return LockRecipes.isLock(stored.getKey(), stored.getSessionId());
    }

    /** Throws if conflicts have lasted for {@link Keyspace#TIMEOUT}. */
    private void countConflict() {
        if (conflictCount++ == 0) {
            firstConflictNanos = System.nanoTime();
        } else if (System.nanoTime() - firstConflictNanos > Keyspace.TIMEOUT.toNanos()) {
            throw CONFLICTS_TIMED_OUT.asRuntimeException();
        } else if (conflictCount == CONFLICT_COUNT_BEFORE_DELAY) {
            exemptionStartNanos = System.nanoTime();
        }
    }

    private static List<ByteString> listDeletedCandidates(Etcd.TxnRequest request) {
        List<ByteString> keys = new ArrayList<>(0);
        for (List<Etcd.RequestOp> branch : List.of(request.getSuccessList(), request.getFailureList())) {
            for (Etcd.RequestOp operation : branch) {
                if (operation.hasTxn()) {
                    keys.addAll(listDeletedCandidates(operation.getTxn()));
                } else if (mayDeleteCandidate(operation.getDeleteRange())) {
                    keys.add(operation.getDeleteRange().getKey());
                }
            }
        }
        return keys;
    }

    private static boolean mayDeleteCandidate(Etcd.DeleteRangeRequest request) {
        return request.getRangeEnd().isEmpty()
                && (parseLease(request.getKey()) != 0 || request.getKey().startsWith(LockRecipes.PYTHON_PREFIX));
    }

    private static boolean hasShortLease(ByteString key) {
        long lease = parseLease(key);
        return lease > 0 && lease <= MAX_SHORT_LEASE && !key.startsWith(LockRecipes.PYTHON_PREFIX);
    }

    /** Returns the lease with which {@code key} would be NAME/LEASE, or 0. */
    private static long parseLease(ByteString key) {
        int start = key.size();
        while (start > 0 && HexFormat.isHexDigit(key.byteAt(start - 1))) {
            start--;
        }
        if (start == 0 || key.size() - start > MAX_LEASE_DIGIT_COUNT) {
            return 0;
        }
        long number = HexFormat.fromHexDigitsToLong(key.substring(start).toStringUtf8());
        long lease = key.byteAt(start - 1) == '-' ? -number : number;
        return LockRecipes.isCandidate(key, lease) ? lease : 0;
    }

    /** Anyone may revoke a lease, so its holder may still be leading: closing the session would be unsafe. */
    public CompletableFuture<Etcd.HeaderResponse> revokeLease(Etcd.LeaseId request) {
        return keyspace.read(Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder().setSessionId(request.getId())))
                .thenApply(Response::getGetSession)
                .thenCompose(session -> executeIfAwaited(
                        Command.newBuilder()
                                .setRevokeSession(SessionRef.newBuilder()
                                        .setSessionId(request.getId())
                                        .setGeneration(session.getGeneration())),
                        session.getRevision()))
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
                    return deleteIfUnchanged(deletion, range.getKeyValues(0), range.getRevision());
                });
    }

    private CompletableFuture<Etcd.DeleteRangeResponse> deleteIfUnchanged(
            DeleteRangeRequest.Builder deletion, KeyValue candidate, long readRevision) {
        TxnRequest.Builder txn = TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder()
                        .setKey(candidate.getKey())
                        .setCreateRevision(candidate.getCreateRevision()))
                .addSuccess(TxnOperation.newBuilder().setDeleteRange(deletion))
                .addFailure(QueueCalls.selectKey(candidate.getKey()));
        addGuard(txn, candidate);
        Command.Builder command = Command.newBuilder().setTxn(txn);
        return (candidate.getSessionId() != 0 ? executeIfAwaited(command, readRevision) : executeRelease(command))
                .thenApply(CommandResult::getTxn)
                .thenCompose(result -> {
                    if (result.getSucceeded()) {
                        return createResponse(result.getResults(0).getDeleteRange(), result.getRevision());
                    }
                    List<KeyValue> stored = result.getResults(0).getRange().getKeyValuesList();
                    long createRevision =
                            stored.isEmpty() ? 0 : stored.getFirst().getCreateRevision();
                    if (createRevision == candidate.getCreateRevision()) {
                        countConflict();
                        return deleteIfUnchanged(deletion, stored.getFirst(), result.getRevision());
                    }
                    // Another call has deleted the key. This one takes effect at the last revision without it.
                    return createResponse(
                            DeleteRangeResponse.getDefaultInstance(),
                            stored.isEmpty() ? result.getRevision() : createRevision - 1);
                });
    }

    /** The first attempt deletes no leased key, however late it applies, so it needs neither a read nor a PING. */
    private CompletableFuture<CommandResult> executeRelease(Command.Builder command) {
        return attemptRelease(command.setMaxAcquisitionRevision(0));
    }

    /** The read only supplies the current revision. */
    private CompletableFuture<CommandResult> executeAfterRead(Command.Builder command) {
        return keyspace.read(Request.newBuilder()
                        .setRange(RangeRequest.newBuilder()
                                .setKey(KeyCalls.ZERO_BYTE)
                                .setKeysOnly(true)))
                .thenCompose(read -> executeIfAwaited(command, read.getRange().getRevision()));
    }

    /** Both limits predate the PING, so they cover only acquisitions that occurred while the client still waited. */
    private CompletableFuture<CommandResult> executeIfAwaited(Command.Builder command, long readRevision) {
        command.setMaxAcquisitionRevision(readRevision)
                .setMaxConfirmationNumber(lastConfirmationNumber)
                .setCountsOverwrites(conflictCount == 0)
                .setExemptsRanges(conflictCount >= MAX_RANGE_CONFLICT_COUNT)
                .setIgnoresEvictedDetachments(conflictCount >= CONFLICT_COUNT_BEFORE_DELAY);
        return call.confirmNotCancelled().thenCompose(_ -> {
            if (conflictCount >= CONFLICT_COUNT_BEFORE_DELAY) {
                // The duration of several attempts, so that it covers the next one.
                long nowNanos = System.nanoTime();
                long delayNanos = Math.min(nowNanos - firstConflictNanos, 4 * (nowNanos - exemptionStartNanos));
                command.setAcquisitionDelayMillis(
                        Math.clamp(TimeUnit.NANOSECONDS.toMillis(delayNanos), 1, Integer.MAX_VALUE));
            }
            return attemptRelease(command);
        });
    }

    private CompletableFuture<CommandResult> attemptRelease(Command.Builder command) {
        return keyspace.executeAfterGrantDelay(command, callContext).exceptionallyCompose(error -> {
            if (!(Futures.unwrapError(error) instanceof ViewstampException conflict)
                    || conflict.getCode() != FailureCode.FENCED) {
                return CompletableFuture.failedFuture(error);
            }
            lastConfirmationNumber = conflict.getFailure().getLastConfirmationNumber();
            if (command.getMaxAcquisitionRevision() != 0) {
                countConflict();
            }
            return executeAfterRead(command);
        });
    }

    private CompletableFuture<Etcd.TxnResponse> createResponse(TxnResponse response, long revision) {
        return CompletableFuture.completedFuture(EtcdResponses.toTxn(response, keyspace.createHeader(revision)));
    }

    private CompletableFuture<Etcd.DeleteRangeResponse> createResponse(DeleteRangeResponse response, long revision) {
        return CompletableFuture.completedFuture(
                EtcdResponses.toDeleteRange(response, keyspace.createHeader(revision)));
    }
}
