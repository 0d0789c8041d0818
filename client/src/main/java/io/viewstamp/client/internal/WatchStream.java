package io.viewstamp.client.internal;

import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Watch;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;

/** A watch that resumes after the last complete revision, so that no event is skipped or repeated. */
final class WatchStream extends ResumableStream<WatchResponse> implements Watch {
    private final WatchRequest request;

    /** The highest complete revision delivered; -1 before the first response. */
    private long completeRevision = -1;

    private boolean progressRequested;

    WatchStream(DefaultRawNamespace namespace, WatchRequest request, StreamListener<WatchResponse> listener) {
        super(namespace, listener);
        this.request = request;
    }

    @Override
    public void requestProgress() {
        context.runOnLoop(() -> {
            progressRequested = true;
            sendProgressRequest();
        });
    }

    @Override
    public void pause() {
        context.runOnLoop(() -> setPaused(true));
    }

    @Override
    public void resume() {
        context.runOnLoop(() -> setPaused(false));
    }

    @Override
    Request.Builder createRequest() {
        long startRevision = completeRevision < 0
                ? request.getStartRevision()
                : Math.max(request.getStartRevision(), completeRevision + 1);
        return Request.newBuilder().setWatch(request.toBuilder().setStartRevision(startRevision));
    }

    @Override
    void handleResponse(Response response, boolean reopened) {
        WatchResponse received = response.getWatch();
        if (reopened && progressRequested) {
            sendProgressRequest();
        }
        if (received.getEventsCount() == 0 && (reopened || received.getCompleteRevision() < completeRevision)) {
            return;
        }
        completeRevision = received.getCompleteRevision();
        progressRequested &= received.getEventsCount() > 0;
        deliver(received);
    }
}
