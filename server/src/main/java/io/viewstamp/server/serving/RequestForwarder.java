package io.viewstamp.server.serving;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.replication.BackupView;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.admission.OpenRequest;
import io.viewstamp.server.transport.BackupState;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.codec.ClientRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Passes the writes and renewals that reach a backup to the primary. Each attempt of a write is forwarded once, so the
 * primary's refusal means what it would mean to the client. An attempt without a response ends with an unknown outcome,
 * and the client sends it again. An overdue renewal is repeated once, on a connection that carries only renewals.
 */
final class RequestForwarder {
    /** Only for a primary that is stuck; a view change, a reconnection or a reported loss ends the wait sooner. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Attempt(OpenRequest request, String primary, long sentNanos) {}

    private final Loop loop;
    private final MemberChannel channel;
    private final ServingReplica replica;

    // Renewals are kept apart, so that they do not share the timeout of a write.
    private final Long2ObjectLinkedOpenHashMap<Attempt> renewalsById = new Long2ObjectLinkedOpenHashMap<>(0);
    private final Long2ObjectLinkedOpenHashMap<Attempt> requestsById = new Long2ObjectLinkedOpenHashMap<>(0);

    /** Starts at random, so that no response to an earlier run of this node matches. */
    private long lastId;

    RequestForwarder(Loop loop, MemberChannel channel, ServingReplica replica) {
        this.loop = loop;
        this.channel = channel;
        this.replica = replica;
        this.lastId = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    }

    void forward(OpenRequest request, String primary) {
        Request message = request.request.toMessage();
        (message.hasRenewSessions() ? renewalsById : requestsById)
                .put(++lastId, new Attempt(request, primary, loop.getNanoTime()));
        ServingMessage.Builder forwarded = ServingMessage.newBuilder()
                .setForwardedRequest(message.toBuilder().setId(lastId));
        if (message.hasRenewSessions()) {
            noteRenewal(message.getRenewSessions(), forwarded);
        }
        channel.expectMessageFrom(primary);
        channel.sendMessage(primary, forwarded);
    }

    /** Records {@code renewal} on this backup and says so, which in a group of three spares the primary a note round. */
    private void noteRenewal(RenewSessionsRequest renewal, ServingMessage.Builder forwarded) {
        replica.callLoadedService(service -> {
            BackupView view = replica.getReplica().findBackupView();
            if (view != null) {
                service.recordRenewal(renewal);
                forwarded.setNotingBackup(BackupState.newBuilder()
                        .setEpoch(view.epoch())
                        .setView(view.view())
                        .setIncarnation(view.incarnation()));
            }
        });
    }

    /** Returns the request that the backup {@code sender} has forwarded to this member. */
    ClientRequest decodeForwardedRequest(String sender, ServingMessage message) {
        BackupState state = message.getNotingBackup();
        return message.hasNotingBackup()
                        && replica.isServing()
                        && replica.getReplica()
                                .formsQuorumWith(
                                        sender,
                                        new BackupView(state.getEpoch(), state.getView(), state.getIncarnation()))
                ? new ClientRequest.NotedRenewal(message.getForwardedRequest())
                : ClientRequest.fromMessage(message.getForwardedRequest());
    }

    void onResponse(Response response) {
        Attempt attempt = renewalsById.remove(response.getId());
        if (attempt == null) {
            attempt = requestsById.remove(response.getId());
        }
        if (attempt != null && attempt.request.open) {
            attempt.request.caller.send(
                    response.toBuilder().setId(attempt.request.request.id()).build());
        }
    }

    /** Returns true if the oldest request is overdue, so that the primary's replica may be stuck. */
    boolean checkTimeout() {
        if (isIdle()) {
            return false;
        }
        repeatOverdueRenewals();
        boolean isRenewalOverdue = checkTimeout(renewalsById);
        return checkTimeout(requestsById) || isRenewalOverdue;
    }

    /** The first attempt keeps its id, because its response may still arrive first. */
    private void repeatOverdueRenewals() {
        while (!renewalsById.isEmpty() && !getOldest(renewalsById).request.open) {
            renewalsById.removeFirst();
        }
        if (renewalsById.isEmpty()) {
            return;
        }
        Attempt oldest = getOldest(renewalsById);
        long nowNanos = loop.getNanoTime();
        if (nowNanos - oldest.sentNanos > OVERDUE_NANOS
                && channel.tryDivertRenewals(oldest.primary, oldest.sentNanos)) {
            List<Attempt> attempts = List.copyOf(renewalsById.values());
            renewalsById.replaceAll((_, attempt) -> new Attempt(attempt.request, attempt.primary, nowNanos));
            attempts.forEach(attempt -> forward(attempt.request, attempt.primary));
        }
    }

    private boolean checkTimeout(Long2ObjectLinkedOpenHashMap<Attempt> attempts) {
        long ageNanos = attempts.isEmpty() ? 0 : loop.getNanoTime() - getOldest(attempts).sentNanos;
        if (ageNanos > TIMEOUT_NANOS) {
            abandonAttempts(attempts);
        }
        return ageNanos > OVERDUE_NANOS;
    }

    private static Attempt getOldest(Long2ObjectLinkedOpenHashMap<Attempt> attempts) {
        return attempts.get(attempts.firstLongKey());
    }

    boolean isIdle() {
        return renewalsById.isEmpty() && requestsById.isEmpty();
    }

    void abandonRequests() {
        abandonAttempts(renewalsById);
        abandonAttempts(requestsById);
    }

    private void abandonAttempts(Long2ObjectLinkedOpenHashMap<Attempt> attempts) {
        while (!attempts.isEmpty()) {
            OpenRequest request = attempts.removeFirst().request;
            if (request.open) {
                request.caller.send(Failures.createFailure(
                        request.request.id(),
                        request.request.getBodyCase() == Request.BodyCase.WRITE
                                ? FailureCode.OUTCOME_UNKNOWN
                                : FailureCode.NOT_PRIMARY,
                        "node " + channel.getNodeName() + " has no response from the primary",
                        replica.getRoute()));
            }
        }
    }
}
