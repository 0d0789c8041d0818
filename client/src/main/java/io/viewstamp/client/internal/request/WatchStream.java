package io.viewstamp.client.internal.request;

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
public final class WatchStream extends ResumableStream<WatchResponse> implements Watch {
    private final WatchRequest request;

    /** The highest complete revision delivered; -1 before the first response. */
    private long completeRevision = -1;

    /** The position within the next revision that fragments have reached. */
    private int nextChangeIndex;

    /** The events of those fragments, unless the listener accepts fragments. */
    private List<Event> withheldEvents = new ArrayList<>();

    private boolean progressRequested;

    public WatchStream(DefaultRawNamespace namespace, WatchRequest request, StreamListener<WatchResponse> listener) {
        super(namespace, listener);
        this.request = request;
        this.nextChangeIndex = request.getStartChangeIndex();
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
    protected Request.Builder createRequest() {
        long startRevision = completeRevision < 0
                ? request.getStartRevision()
                : Math.max(request.getStartRevision(), completeRevision + 1);
        return Request.newBuilder()
                .setWatch(request.toBuilder()
                        .setStartRevision(startRevision)
                        .setStartChangeIndex(nextChangeIndex)
                        .setAcceptFragments(true));
    }

    @Override
    protected void handleResponse(Response response, boolean reopened) {
        WatchResponse received = response.getWatch();
        if (reopened && progressRequested) {
            sendProgressRequest();
        }
        if (received.getEventsCount() == 0 && (reopened || received.getCompleteRevision() < completeRevision)) {
            return;
        }
        boolean completesRevision = received.getCompleteRevision() > completeRevision;
        completeRevision = received.getCompleteRevision();
        nextChangeIndex = received.getNextChangeIndex();
        if (!request.getAcceptFragments() && (nextChangeIndex != 0 || !withheldEvents.isEmpty())) {
            withheldEvents.addAll(received.getEventsList());
            if (!completesRevision) {
                return;
            }
            received = takeCompleteRevisions(received);
        }
        progressRequested &= received.getEventsCount() > 0;
        deliver(received, received.getSerializedSize());
    }

    private WatchResponse takeCompleteRevisions(WatchResponse last) {
        WatchResponse.Builder response = last.toBuilder().clearEvents().clearNextChangeIndex();
        List<Event> events = withheldEvents;
        withheldEvents = new ArrayList<>();
        for (Event event : events) {
            if (event.getKeyValue().getModRevision() <= completeRevision) {
                response.addEvents(event);
            } else {
                withheldEvents.add(event);
            }
        }
        return response.build();
    }
}
