package io.viewstamp.etcd.lease;

import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.CallHandler;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Renews the leases of one stream concurrently, and answers in request order. */
public final class KeepAliveHandler extends CallHandler<Etcd.LeaseId, Etcd.LeaseResponse> {
    private static final int MAX_PENDING_RENEWALS = 256;

    private static final long RENEWAL_OVERHEAD_BYTES = 512;

    private final Keyspace keyspace;
    private final BufferBudget.Reservation reservation;
    private boolean hasRequest;
    private final Queue<CompletableFuture<Etcd.LeaseResponse>> renewals = new ArrayDeque<>(2);
    private boolean isHalfClosed;

    public KeepAliveHandler(EtcdCall<Etcd.LeaseResponse> call, Keyspace keyspace) {
        super(call);
        this.keyspace = keyspace;
        this.reservation = call.createReservation();
    }

    @Override
    protected void onEnd(boolean isSuccessful) {
        reservation.close();
    }

    @Override
    protected void onRequest(Etcd.LeaseId request) {
        reservation.resizeOrThrow((renewals.size() + 1) * RENEWAL_OVERHEAD_BYTES);
        CompletableFuture<Etcd.LeaseResponse> renewal = LeaseCalls.renewLease(keyspace, request);
        renewals.add(renewal);
        continueWith(renewal, _ -> sendResponses());
        keyspace.getIsolationDetector().monitorRequest(renewal, this::onIsolation);
        if (!hasRequest) {
            hasRequest = true;
            call.request(MAX_PENDING_RENEWALS - 1);
        }
    }

    /** The client of a lasting stream reopens it on another node. That of a single renewal would report an error. */
    private void onIsolation(Throwable error) {
        if (!isHalfClosed || call.requiresLeader()) {
            failCall(error);
        }
    }

    @Override
    protected void onHalfClose() {
        isHalfClosed = true;
        sendResponses();
    }

    @Override
    protected void onReady() {
        sendResponses();
    }

    private void sendResponses() {
        while (!isEnded()
                && call.isReady()
                && !renewals.isEmpty()
                && renewals.element().state() == CompletableFuture.State.SUCCESS) {
            sendResponse(renewals.remove().resultNow());
            call.request(1);
        }
        reservation.resize(renewals.size() * RENEWAL_OVERHEAD_BYTES);
        if (isHalfClosed && renewals.isEmpty()) {
            completeCall();
        }
    }
}
