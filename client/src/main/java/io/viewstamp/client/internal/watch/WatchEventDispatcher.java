package io.viewstamp.client.internal.watch;

import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.internal.request.WatchStream;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;

/** Passes the events of each watch response to a {@link WatchListener}, until the application closes the watch. */
public final class WatchEventDispatcher implements StreamListener<WatchResponse> {
    private final WatchRequest request;
    private final WatchListener listener;
    private final WatchStream stream;

    public WatchEventDispatcher(DefaultRawNamespace namespace, WatchRequest request, WatchListener listener) {
        this.request = request;
        this.listener = listener;
        this.stream = new WatchStream(namespace, request, this);
    }

    public static WatchRequest createWatch(KeyRange keys, long startRevision) {
        return WatchRequest.newBuilder()
                .setKey(keys.start())
                .setRangeEnd(keys.end())
                .setStartRevision(startRevision)
                .build();
    }

    public CompletableFuture<Watch> openWatch() {
        return stream.open(stream, request);
    }

    @Override
    public void onMessage(WatchResponse response) {
        for (Event event : response.getEventsList()) {
            SerialExecutor.runListener(
                    () -> listener.onEvent(new WatchEvent(event.getDeleted(), Entry.from(event.getKeyValue()))));
            if (stream.isClosedByApplication()) {
                return;
            }
        }
        SerialExecutor.runListener(() -> listener.onProgress(response.getCompleteRevision()));
    }

    @Override
    public void onError(ViewstampException error) {
        listener.onError(error);
    }
}
