package io.viewstamp.testkit.etcd;

import static java.util.Objects.requireNonNull;

import io.grpc.ClientCall;
import io.grpc.StatusRuntimeException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.driver.DriverNamespace;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A watch on a stream of its own. As etcd's clients do, it resumes on another endpoint after its last revision. */
final class EtcdDriverWatch implements DriverNamespace.Watch {
    private final EtcdDriverNamespace namespace;
    private final String prefix;
    private final DriverNamespace.WatchListener listener;
    private final CompletableFuture<DriverNamespace.Watch> created = new CompletableFuture<>();
    private long nextRevision;
    private boolean isEnded;

    /** Null between two streams. */
    private @Nullable ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> stream;

    EtcdDriverWatch(
            EtcdDriverNamespace namespace, String prefix, long startRevision, DriverNamespace.WatchListener listener) {
        this.namespace = namespace;
        this.prefix = prefix;
        this.nextRevision = startRevision;
        this.listener = listener;
    }

    CompletableFuture<DriverNamespace.Watch> start() {
        openStream();
        return created;
    }

    @Override
    public void requestProgress() {
        if (stream != null && !isEnded) {
            stream.sendMessage(Etcd.WatchRequest.newBuilder()
                    .setProgress(Etcd.NoFields.getDefaultInstance())
                    .build());
        }
    }

    private void openStream() {
        stream = namespace.openStream(EtcdMethods.WATCH, this::handleResponse, this::handleEnd);
        stream.request(Integer.MAX_VALUE);
        stream.sendMessage(Etcd.WatchRequest.newBuilder()
                .setCreate(Etcd.WatchCreateRequest.newBuilder()
                        .setKey(namespace.encodeKey(prefix))
                        .setRangeEnd(namespace.encodePrefixEnd(prefix))
                        .setStartRevision(nextRevision)
                        .setProgressNotify(true))
                .build());
    }

    private void handleResponse(Etcd.WatchResponse response) {
        if (isEnded) {
            return;
        }
        if (response.getCanceled()) {
            isEnded = true;
            requireNonNull(stream).cancel("the watch has ended", null);
            RuntimeException error = new IllegalStateException("the server cancelled the watch: compact_revision="
                    + response.getCompactRevision() + " " + response.getCancelReason());
            if (!created.completeExceptionally(error)) {
                listener.onError(error);
            }
        } else if (response.getCreated()) {
            created.complete(this);
        } else if (response.getEventsCount() == 0) {
            nextRevision = response.getHeader().getRevision() + 1;
            listener.onProgress(response.getHeader().getRevision());
        }
        for (Etcd.Event event : response.getEventsList()) {
            Etcd.KeyValue keyValue = event.getKv();
            nextRevision = keyValue.getModRevision() + 1;
            listener.onEvent(
                    namespace.decodeKey(keyValue.getKey()),
                    event.getType() == Etcd.Event.Type.DELETE ? null : keyValue.getValue(),
                    keyValue.getModRevision());
        }
    }

    private void handleEnd(StatusRuntimeException error) {
        stream = null;
        if (!isEnded && !created.completeExceptionally(error)) {
            namespace.client.scheduleRetry(this::openStream);
        }
    }
}
