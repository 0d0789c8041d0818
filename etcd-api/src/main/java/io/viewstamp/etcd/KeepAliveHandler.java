package io.viewstamp.etcd;

import io.grpc.ServerCall;
import io.viewstamp.etcd.proto.Etcd;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Renews the leases of one stream concurrently, and answers in request order. */
final class KeepAliveHandler extends CallHandler<Etcd.LeaseId, Etcd.LeaseResponse> {
    private static final int MAX_PENDING_RENEWALS = 256;

    private final Queue<CompletableFuture<Etcd.LeaseResponse>> renewals = new ArrayDeque<>(2);
    private boolean isHalfClosed;

    KeepAliveHandler(ServerCall<Etcd.LeaseId, Etcd.LeaseResponse> call, Keyspace keyspace) {
        super(call, keyspace);
    }

    @Override
    void onStart() {
        call.request(MAX_PENDING_RENEWALS);
    }

    @Override
    void onRequest(Etcd.LeaseId request) {
        CompletableFuture<Etcd.LeaseResponse> renewal = LeaseCalls.renewLease(keyspace, request);
        renewals.add(renewal);
        continueWith(renewal, _ -> sendResponses());
    }

    @Override
    void onHalfClose() {
        isHalfClosed = true;
        sendResponses();
    }

    @Override
    void onReady() {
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
        if (isHalfClosed && renewals.isEmpty()) {
            completeCall();
        }
    }
}
