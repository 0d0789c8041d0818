package io.viewstamp.client.internal.request;

import io.viewstamp.client.StreamListener;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.ObserveLeaderRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;

/** Observes an election, and omits the first message after a failover if nothing has changed. */
final class LeaderStream extends ResumableStream<LeaderInfo> {
    private final ObserveLeaderRequest request;
    private LeaderInfo lastInfo = LeaderInfo.getDefaultInstance();

    LeaderStream(DefaultRawNamespace namespace, ObserveLeaderRequest request, StreamListener<LeaderInfo> listener) {
        super(namespace, listener);
        this.request = request;
    }

    @Override
    protected Request.Builder createRequest() {
        return Request.newBuilder().setObserveLeader(request);
    }

    @Override
    protected void handleResponse(Response response, boolean reopened) {
        LeaderInfo info = response.getLeader();
        boolean repeated = reopened
                && info.equals(
                        lastInfo.toBuilder().setRevision(info.getRevision()).build());
        if (!repeated && info.getRevision() >= lastInfo.getRevision()) {
            lastInfo = info;
            deliver(info, info.getSerializedSize());
        }
    }
}
