package io.viewstamp.client.internal;

import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Watch;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.ArrayList;
import java.util.List;

/** A watch that resumes after the last complete revision, so that no event is skipped or repeated. */
final class WatchStream extends ResumableStream<WatchResponse> implements Watch {
    private final WatchRequest request;

    /** Events of a revision that spans several responses; a new attempt sends them again. */
    private final List<Event> incompleteEvents = new ArrayList<>(0);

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
        incompleteEvents.clear();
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
        incompleteEvents.addAll(received.getEventsList());
        WatchResponse.Builder complete = received.toBuilder().clearEvents();
        for (Event event : incompleteEvents) {
            if (getRevision(event) > completeRevision && getRevision(event) <= received.getCompleteRevision()) {
                complete.addEvents(event);
            }
        }
        incompleteEvents.removeIf(event -> getRevision(event) <= received.getCompleteRevision());
        completeRevision = Math.max(completeRevision, received.getCompleteRevision());
        progressRequested &= received.getEventsCount() > 0;
        if (complete.getEventsCount() > 0 || received.getEventsCount() == 0) {
            deliver(complete.build());
        }
    }

    private static long getRevision(Event event) {
        return event.getKeyValue().getModRevision();
    }
}
