package io.viewstamp.etcd.lease;

import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** etcd's Lease service. A lease is a native session with the same id. */
public final class LeaseCalls {
    /** Both are etcd's limits. */
    private static final long MIN_TTL_SECONDS = 2;

    private static final long MAX_TTL_SECONDS = 9_000_000_000L;

    private LeaseCalls() {}

    public static CompletableFuture<Etcd.LeaseResponse> grantLease(
            Keyspace keyspace, Etcd.LeaseGrantRequest request, long clientId) {
        if (request.getTtlSeconds() > MAX_TTL_SECONDS) {
            throw EtcdErrors.LEASE_TTL_TOO_LARGE.asRuntimeException();
        }
        long ttlSeconds = Math.max(MIN_TTL_SECONDS, request.getTtlSeconds());
        // etcd clients send no generation. With the namespace's own counter, the holder of a lease in a deleted
        // namespace could renew another client's lease in a new namespace of the same name.
        long id = request.getId() != 0
                ? request.getId()
                : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        return keyspace.execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder()
                                .setSessionId(id)
                                .setGatewayClientId(clientId)
                                .setTtlMillis(TimeUnit.SECONDS.toMillis(ttlSeconds))))
                .thenApply(result -> createResponse(keyspace, result.getRevision(), id, ttlSeconds));
    }

    /** Answers with TTL 0 if the lease has ended. */
    static CompletableFuture<Etcd.LeaseResponse> renewLease(Keyspace keyspace, Etcd.LeaseId request) {
        return keyspace.read(Request.newBuilder()
                        .setRenewSessions(RenewSessionsRequest.newBuilder()
                                .addSessions(SessionRef.newBuilder().setSessionId(request.getId()))))
                .thenApply(Response::getRenewSessions)
                .thenApply(renewal -> createResponse(
                        keyspace, renewal.getRevision(), request.getId(), toSeconds(renewal.getTtlMillis(0))));
    }

    public static CompletableFuture<Etcd.LeaseTimeToLiveResponse> describeLease(
            Keyspace keyspace, Etcd.LeaseTimeToLiveRequest request) {
        Etcd.LeaseTimeToLiveResponse.Builder response =
                Etcd.LeaseTimeToLiveResponse.newBuilder().setId(request.getId());
        return Futures.recoverFrom(
                keyspace.readAfterReleases(Request.newBuilder()
                                .setGetSession(GetSessionRequest.newBuilder()
                                        .setSessionId(request.getId())
                                        .setWithKeys(request.getKeys())))
                        .thenApply(Response::getGetSession)
                        .thenApply(session -> response.setHeader(keyspace.createHeader(session.getRevision()))
                                .setTtlSeconds(toSeconds(Math.max(0, session.getRemainingMillis())))
                                .setGrantedTtlSeconds(toSeconds(session.getTtlMillis()))
                                .addAllKeys(session.getKeysList())
                                .build()),
                FailureCode.SESSION_NOT_FOUND,
                () -> keyspace.fetchInfo()
                        .thenApply(info -> response.setHeader(keyspace.createHeader(info.getRevision()))
                                .setTtlSeconds(-1)
                                .build()));
    }

    public static CompletableFuture<Etcd.LeaseLeasesResponse> listLeases(Keyspace keyspace) {
        return keyspace.readAfterReleases(
                        Request.newBuilder().setListSessions(ListSessionsRequest.getDefaultInstance()))
                .thenApply(Response::getListSessions)
                .thenApply(sessions -> {
                    Etcd.LeaseLeasesResponse.Builder response = Etcd.LeaseLeasesResponse.newBuilder()
                            .setHeader(keyspace.createHeader(sessions.getRevision()));
                    sessions.getSessionIdsList()
                            .forEach(id ->
                                    response.addLeases(Etcd.LeaseId.newBuilder().setId(id)));
                    return response.build();
                });
    }

    /** Rounds down, so that a client never relies on time that the lease does not have. */
    private static long toSeconds(long millis) {
        return TimeUnit.MILLISECONDS.toSeconds(millis);
    }

    private static Etcd.LeaseResponse createResponse(Keyspace keyspace, long revision, long id, long ttlSeconds) {
        return Etcd.LeaseResponse.newBuilder()
                .setHeader(keyspace.createHeader(revision))
                .setId(id)
                .setTtlSeconds(ttlSeconds)
                .build();
    }
}
