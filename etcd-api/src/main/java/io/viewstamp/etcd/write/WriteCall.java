package io.viewstamp.etcd.write;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.call.OpenReleases;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.kv.EtcdResponses;
import io.viewstamp.etcd.kv.KeyCalls;
import io.viewstamp.etcd.kv.NativeRequests;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.queue.ClientRecipes;
import io.viewstamp.etcd.queue.QueueCalls;
import io.viewstamp.etcd.release.OrderedWrite;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A call that writes keys. Translates it into an {@link OrderedWrite}, which has a ticket at once if it may release a lock. */
public final class WriteCall {
    /** The prefix of python-etcd3's locks. */
    private static final ByteString PYTHON_LOCK_PREFIX = ByteString.copyFromUtf8("/locks/");

    /** A random lease id practically always has more hexadecimal digits. */
    private static final int MIN_LEASE_DIGIT_COUNT = 8;

    private final Keyspace keyspace;
    private final EtcdCall<?> call;

    /** Continuations run outside the gRPC context of the call. */
    private final Context callContext = Context.current();

    public WriteCall(Keyspace keyspace, EtcdCall<?> call) {
        this.keyspace = keyspace;
        this.call = call;
    }

    public CompletableFuture<Etcd.PutResponse> putKey(Etcd.PutRequest request) {
        return executeWrite(Command.newBuilder().setPut(NativeRequests.toPut(request)))
                .thenApply(result -> EtcdResponses.toPut(result.getPut(), keyspace.createHeader(result.getRevision())));
    }

    public CompletableFuture<Etcd.HeaderResponse> proclaimValue(Etcd.ProclaimRequest request) {
        return QueueCalls.proclaimValue(keyspace, request, this::executeWrite);
    }

    public CompletableFuture<Etcd.HeaderResponse> releaseLock(Etcd.UnlockRequest request) {
        return executeForHeader(Command.newBuilder()
                .setDeleteRange(NativeRequests.toDeleteRange(Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(request.getKey())
                        .build())));
    }

    public CompletableFuture<Etcd.HeaderResponse> resignLeadership(Etcd.ResignRequest request) {
        Etcd.LeaderKey leader = request.getLeader();
        if (leader.getKey().isEmpty()) {
            throw EtcdErrors.LEADER_KEY_MISSING.asRuntimeException();
        }
        return executeForHeader(Command.newBuilder()
                .setTxn(TxnRequest.newBuilder()
                        .addCompares(Compare.newBuilder()
                                .setKey(leader.getKey())
                                .setCreateRevision(leader.getCreateRevision()))
                        .addSuccess(TxnOperation.newBuilder()
                                .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(leader.getKey())))));
    }

    /** Anyone may revoke a lease, so its holder may still be leading: closing the session would be unsafe. */
    public CompletableFuture<Etcd.HeaderResponse> revokeLease(Etcd.LeaseId request) {
        return executeForHeader(
                Command.newBuilder().setRevokeSession(SessionRef.newBuilder().setSessionId(request.getId())));
    }

    /** The mutex of etcd's Go client unlocks by deleting its key. */
    public CompletableFuture<Etcd.DeleteRangeResponse> deleteRange(Etcd.DeleteRangeRequest request) {
        return executeWrite(Command.newBuilder().setDeleteRange(NativeRequests.toDeleteRange(request)))
                .thenApply(result -> EtcdResponses.toDeleteRange(
                        result.getDeleteRange(), keyspace.createHeader(result.getRevision())));
    }

    /** The election of etcd's Go client and the lock of python-etcd3 are released with a transaction. */
    public CompletableFuture<Etcd.TxnResponse> executeTxn(Etcd.TxnRequest request) {
        return KeyCalls.executeTxn(
                keyspace,
                request,
                command -> ClientRecipes.executeWithRewrites(keyspace, request, command, this::executeWrite));
    }

    private CompletableFuture<Etcd.HeaderResponse> executeForHeader(Command.Builder command) {
        Command release = command.build();
        return getOpenReleases()
                .addRelease(keyspace.getName(), release, executeInOrder(release))
                .thenApply(result -> keyspace.createHeaderResponse(result.getRevision()));
    }

    private CompletableFuture<CommandResult> executeWrite(Command.Builder builder) {
        Command command = builder.build();
        List<DeleteRangeRequest> deletions = TxnOperations.listDeletions(command);
        return deletions.isEmpty()
                ? getOpenReleases().runAfterReleases(keyspace.getName(), command, createWrite(command)::executeCommand)
                : getOpenReleases().addRelease(keyspace.getName(), command, executeRelease(command, deletions));
    }

    private OpenReleases getOpenReleases() {
        return call.getConnection().openReleases;
    }

    private CompletableFuture<CommandResult> executeRelease(Command command, List<DeleteRangeRequest> deletions) {
        if (deletions.stream().anyMatch(WriteCall::isProbablyLeased)) {
            return executeInOrder(command);
        }
        // A lower level ignores the guard of an attempt without a ticket, and any key may be a lock.
        return keyspace.fetchFeatureLevel()
                .thenCompose(level -> level < FeatureLevel.ACQUISITION_LIMITS
                        ? executeInOrder(command)
                        : attemptWithoutTicket(command));
    }

    /** The first attempt deletes only keys that never had a lease, however late it executes. */
    private CompletableFuture<CommandResult> attemptWithoutTicket(Command command) {
        Request.Builder extraFields = Request.newBuilder();
        extraFields.getWriteBuilder().getCommandBuilder().setMaxAcquisitionRevision(0);
        return createWrite(command).executeCommand(extraFields);
    }

    private CompletableFuture<CommandResult> executeInOrder(Command command) {
        return createWrite(command).executeWithTicket();
    }

    private OrderedWrite createWrite(Command command) {
        return new OrderedWrite(keyspace, call, callContext, command);
    }

    /** Saves the first attempt for the keys of common lock recipes. A wrong guess costs only time. */
    private static boolean isProbablyLeased(DeleteRangeRequest deletion) {
        return deletion.getRangeEnd().isEmpty()
                && (KeyCalls.countLeaseDigits(deletion.getKey()) >= MIN_LEASE_DIGIT_COUNT
                        || deletion.getKey().startsWith(PYTHON_LOCK_PREFIX));
    }
}
