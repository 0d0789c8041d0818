package io.viewstamp.etcd.queue;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.lease.LeaseCalls;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.release.OrderedWrite;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.protocol.WatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends a candidate to a queue of {@link QueueCalls}, and answers when it is the first. */
public abstract class QueueHandler<Q, R> extends WaitingHandler<Q, R> {
    /** etcd's TTL for a candidate that brings no lease. */
    private static final long IMPLICIT_LEASE_TTL_SECONDS = 60;

    private static final Duration WITHDRAWAL_RETRY_DELAY = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(QueueHandler.class);

    /** Continuations run outside the gRPC context of the call. */
    private @Nullable Context callContext;

    private ByteString name = ByteString.EMPTY;

    /** The key as this call wrote it; null before that. */
    private @Nullable KeyValue candidate;

    public QueueHandler(EtcdCall<R> call, Keyspace keyspace) {
        super(call, keyspace);
    }

    abstract R createResponse(Etcd.ResponseHeader header, ByteString queueName, KeyValue holder);

    final void joinQueue(ByteString queueName, long lease, ByteString value) {
        name = queueName;
        callContext = callContext == null ? Context.current() : callContext;
        if (lease == 0) {
            var grant = LeaseCalls.grantLease(
                    keyspace,
                    Etcd.LeaseGrantRequest.newBuilder()
                            .setTtlSeconds(IMPLICIT_LEASE_TTL_SECONDS)
                            .build(),
                    call.getConnection().clientId);
            call.retainRequestDuring(grant);
            continueWith(grant, granted -> joinQueue(queueName, granted.getId(), value));
            return;
        }
        // The first key of a queue is never withdrawn, so a call must not create one if it is cancelled before it
        // arrives, or during an outage.
        writeUnlessCancelled(
                keyspace.getAvailabilityProbe().confirmAvailability(),
                PutRequest.newBuilder()
                        .setKey(QueueCalls.getCandidateKey(name, lease))
                        .setValue(value)
                        .setSessionId(lease)
                        .setIsWithdrawable(true),
                Compare.newBuilder().setModRevision(0));
    }

    private void writeUnlessCancelled(
            CompletableFuture<Long> readRevision, PutRequest.Builder put, Compare.Builder condition) {
        CompletableFuture<Long> confirmedRevision = call.getConnection()
                .openReleases
                .runAfterReleases(
                        keyspace.getName(),
                        Command.newBuilder().setPut(put).build(),
                        () -> readRevision.thenCompose(
                                revision -> call.confirmNotCancelled().thenApply(_ -> revision)));
        call.retainRequestDuring(confirmedRevision);
        continueWith(confirmedRevision, revision -> writeCandidate(revision, put, condition));
    }

    /**
     * A repeated call keeps its position, but rewrites the key, so that the failed call cannot withdraw it. Only a version that
     * existed while this call was open is rewritten, or a delayed call would withdraw the key of its own repetition. After a
     * second conflict any version of that key is rewritten, so that frequent writes cannot hold the call up.
     */
    private void writeCandidate(long confirmedRevision, PutRequest.Builder put, Compare.Builder condition) {
        TxnRequest.Builder txn = TxnRequest.newBuilder()
                .addCompares(condition.setKey(put.getKey()))
                .addSuccess(TxnOperation.newBuilder().setPut(put))
                .addSuccess(QueueCalls.selectKey(put.getKey()))
                .addFailure(QueueCalls.selectKey(put.getKey()));
        CompletableFuture<CommandResult> write = new OrderedWrite(
                        keyspace,
                        call,
                        requireNonNull(callContext),
                        Command.newBuilder().setTxn(txn).build())
                .executeSince(confirmedRevision);
        call.retainRequestDuring(write);
        Futures.onCompletion(
                write,
                result -> {
                    List<KeyValue> stored = result.getTxn()
                            .getResultsList()
                            .getLast()
                            .getRange()
                            .getKeyValuesList();
                    if (!result.getTxn().getSucceeded()) {
                        if (isEnded()) {
                            return;
                        }
                        KeyValue current = stored.isEmpty() ? KeyValue.getDefaultInstance() : stored.getFirst();
                        Compare.Builder next = condition.getModRevision() == 0
                                ? Compare.newBuilder().setModRevision(current.getModRevision())
                                : Compare.newBuilder().setCreateRevision(current.getCreateRevision());
                        writeUnlessCancelled(CompletableFuture.completedFuture(result.getRevision()), put, next);
                        return;
                    }
                    candidate = stored.getFirst();
                    call.releaseRequest();
                    if (isEnded()) {
                        withdrawCandidate();
                    } else {
                        readState(0);
                    }
                },
                this::failCall);
    }

    @Override
    final void readState(long changeRevision) {
        KeyValue own = requireNonNull(candidate);
        TxnRequest.Builder txn = TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder().setKey(own.getKey()).setCreateRevision(own.getCreateRevision()))
                .addSuccess(TxnOperation.newBuilder()
                        .setRange(QueueCalls.selectFirstCandidate(name)
                                .setMaxCreateRevision(own.getCreateRevision() - 1)
                                .setDescending(true)
                                .setKeysOnly(true)));
        continueOrRetry(keyspace.read(Request.newBuilder().setReadTxn(txn)), response -> {
            TxnResponse state = response.getReadTxn();
            if (!state.getSucceeded()) {
                throw EtcdErrors.SESSION_EXPIRED.asRuntimeException();
            }
            List<KeyValue> predecessors = state.getResults(0).getRange().getKeyValuesList();
            if (predecessors.isEmpty()) {
                completeCall(createResponse(keyspace.createHeader(state.getRevision()), name, own));
            } else {
                KeyValue predecessor = predecessors.getFirst();
                waitForChange(List.of(
                        selectDeletion(predecessor, state.getRevision()), selectDeletion(own, state.getRevision())));
            }
        });
    }

    @Override
    protected final void onEnd(boolean isSuccessful) {
        super.onEnd(isSuccessful);
        // The client of a stopping node repeats its call on another, and keeps its position.
        if (!isSuccessful && !call.isNodeStopping()) {
            withdrawCandidate();
        }
    }

    /**
     * Deletes the key unless a client may rely on it. Any read can have shown the first key of a queue as its leader, and a call
     * that names a waiting key adopts it.
     */
    private void withdrawCandidate() {
        if (candidate == null) {
            return;
        }
        RangeRequest.Builder queue = QueueCalls.selectFirstCandidate(name);
        TxnRequest.Builder deletionUnlessFirst = TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder()
                        .setKey(queue.getKey())
                        .setRangeEnd(queue.getRangeEnd())
                        .setOperator(Compare.Operator.GREATER)
                        .setCreateRevision(candidate.getCreateRevision() - 1))
                .addFailure(TxnOperation.newBuilder()
                        .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(candidate.getKey())));
        TxnRequest.Builder txn = TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder()
                        .setKey(candidate.getKey())
                        .setModRevision(candidate.getModRevision())
                        .setExcludesAdopted(true))
                .addSuccess(TxnOperation.newBuilder().setTxn(deletionUnlessFirst));
        long lease = candidate.getSessionId();
        Futures.onCompletion(keyspace.execute(Command.newBuilder().setTxn(txn), Context.ROOT), _ -> {}, error -> {
            boolean isTransient =
                    error instanceof UnavailableException || Futures.hasCode(error, FailureCode.OUTCOME_UNKNOWN);
            if (isTransient && !call.isNodeStopping()) {
                var _ = keyspace.schedule(() -> withdrawCandidate(), WITHDRAWAL_RETRY_DELAY);
            } else {
                LOG.debug("a candidate may stay queued until lease={} ends", lease, error);
            }
        });
    }

    /** No grant waits for a limit, so these watches neither obey nor use up that of the connection. */
    private static WatchRequest.Builder selectDeletion(KeyValue keyValue, long readRevision) {
        return WatchRequest.newBuilder()
                .setKey(keyValue.getKey())
                .setStartRevision(readRevision + 1)
                .setExcludePuts(true)
                .setIsContinuation(true);
    }

    public static final class Lock extends QueueHandler<Etcd.LockRequest, Etcd.LockResponse> {
        public Lock(EtcdCall<Etcd.LockResponse> call, Keyspace keyspace) {
            super(call, keyspace);
        }

        @Override
        protected void onRequest(Etcd.LockRequest request) {
            call.reserveQueueKeys(request.getName().size());
            joinQueue(request.getName(), request.getLease(), ByteString.EMPTY);
        }

        @Override
        Etcd.LockResponse createResponse(Etcd.ResponseHeader header, ByteString queueName, KeyValue holder) {
            return Etcd.LockResponse.newBuilder()
                    .setHeader(header)
                    .setKey(holder.getKey())
                    .build();
        }
    }

    public static final class Campaign extends QueueHandler<Etcd.CampaignRequest, Etcd.CampaignResponse> {
        public Campaign(EtcdCall<Etcd.CampaignResponse> call, Keyspace keyspace) {
            super(call, keyspace);
        }

        @Override
        protected void onRequest(Etcd.CampaignRequest request) {
            call.reserveQueueKeys(request.getName().size());
            joinQueue(request.getName(), request.getLease(), request.getValue());
        }

        @Override
        Etcd.CampaignResponse createResponse(Etcd.ResponseHeader header, ByteString queueName, KeyValue holder) {
            return Etcd.CampaignResponse.newBuilder()
                    .setHeader(header)
                    .setLeader(Etcd.LeaderKey.newBuilder()
                            .setName(queueName)
                            .setKey(holder.getKey())
                            .setCreateRevision(holder.getCreateRevision())
                            .setLease(holder.getSessionId()))
                    .build();
        }
    }
}
