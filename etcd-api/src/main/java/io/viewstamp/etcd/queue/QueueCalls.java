package io.viewstamp.etcd.queue;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.kv.EtcdResponses;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The calls of etcd's Lock and Election services that neither wait nor release. Both services keep a queue as the keys
 * NAME/LEASE, ordered by create revision, exactly as the recipes inside etcd's clients do.
 */
public final class QueueCalls {
    private static final ByteString SEPARATOR = ByteString.copyFromUtf8("/");
    private static final ByteString BYTE_AFTER_SEPARATOR = ByteString.copyFromUtf8("0");

    private QueueCalls() {}

    static ByteString getCandidateKey(ByteString name, long lease) {
        return name.concat(SEPARATOR).concat(ByteString.copyFromUtf8(Long.toString(lease, 16)));
    }

    static boolean isCandidateKey(ByteString key, long lease) {
        return key.endsWith(getCandidateKey(ByteString.EMPTY, lease));
    }

    public static TxnOperation.Builder selectKey(ByteString key) {
        return TxnOperation.newBuilder()
                .setRange(RangeRequest.newBuilder().setKey(key).setKeysOnly(true));
    }

    /** Returns the request for the oldest key of the queue. */
    public static RangeRequest.Builder selectFirstCandidate(ByteString name) {
        return RangeRequest.newBuilder()
                .setKey(name.concat(SEPARATOR))
                .setRangeEnd(name.concat(BYTE_AFTER_SEPARATOR))
                .setSortTarget(RangeRequest.SortTarget.CREATE_REVISION)
                .setLimit(1);
    }

    public static CompletableFuture<Etcd.LeaderResponse> getLeader(Keyspace keyspace, Etcd.LeaderRequest request) {
        return keyspace.readAfterReleases(Request.newBuilder().setRange(selectFirstCandidate(request.getName())))
                .thenApply(Response::getRange)
                .thenApply(range -> {
                    if (range.getKeyValuesCount() == 0) {
                        throw EtcdErrors.ELECTION_NO_LEADER.asRuntimeException();
                    }
                    return createLeaderResponse(keyspace, range.getRevision(), range.getKeyValues(0));
                });
    }

    static Etcd.LeaderResponse createLeaderResponse(Keyspace keyspace, long revision, KeyValue leader) {
        return Etcd.LeaderResponse.newBuilder()
                .setHeader(keyspace.createHeader(revision))
                .setKv(EtcdResponses.toKeyValue(leader))
                .build();
    }

    public static CompletableFuture<Etcd.HeaderResponse> proclaimValue(
            Keyspace keyspace,
            Etcd.ProclaimRequest request,
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor) {
        Etcd.LeaderKey leader = request.getLeader();
        PutRequest.Builder put = PutRequest.newBuilder()
                .setKey(leader.getKey())
                .setValue(request.getValue())
                .setKeepSession(true);
        return executeIfQueued(
                        commandExecutor, leader, TxnOperation.newBuilder().setPut(put))
                .thenApply(txn -> {
                    if (!txn.getSucceeded()) {
                        throw EtcdErrors.ELECTION_NOT_LEADER.asRuntimeException();
                    }
                    return keyspace.createHeaderResponse(txn.getRevision());
                });
    }

    private static CompletableFuture<TxnResponse> executeIfQueued(
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor,
            Etcd.LeaderKey leader,
            TxnOperation.Builder operation) {
        if (leader.getKey().isEmpty()) {
            throw EtcdErrors.LEADER_KEY_MISSING.asRuntimeException();
        }
        return commandExecutor
                .apply(Command.newBuilder()
                        .setTxn(TxnRequest.newBuilder()
                                .addCompares(Compare.newBuilder()
                                        .setKey(leader.getKey())
                                        .setCreateRevision(leader.getCreateRevision()))
                                .addSuccess(operation)))
                .thenApply(CommandResult::getTxn);
    }
}
