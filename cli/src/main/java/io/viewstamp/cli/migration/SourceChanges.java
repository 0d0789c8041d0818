package io.viewstamp.cli.migration;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Watches all keys of the source. Every revision of etcd has an event, so the events alone show how far it has got. */
final class SourceChanges implements AutoCloseable {
    private static final int BUFFERED_RESPONSE_COUNT = 256;

    private final EtcdSource source;
    private final Consumer<Etcd.Event> consumer;
    private @Nullable WatchCall watch;

    /** All events up to this revision have been delivered, or precede the first watch. 0 until etcd has created it. */
    private long completeRevision;

    private long lastEventRevision;
    private long lastResponseNanos = System.nanoTime();

    /** Queues the responses of one call, and then its final status. */
    private static final class WatchCall extends ClientCall.Listener<Etcd.WatchResponse> {
        final BlockingQueue<Object> items = new LinkedBlockingQueue<>();
        final ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> call;

        WatchCall(Channel channel) {
            call = channel.newCall(EtcdMethods.WATCH, CallOptions.DEFAULT);
        }

        @Override
        public void onMessage(Etcd.WatchResponse response) {
            items.add(response);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            items.add(status.isOk() ? Status.UNAVAILABLE.withDescription("the watch has ended") : status);
        }
    }

    /** Delivers the events after the first poll. After a failure, those of an incomplete revision are repeated. */
    SourceChanges(EtcdSource source, Consumer<Etcd.Event> consumer) {
        this.source = source;
        this.consumer = consumer;
    }

    long getCompleteRevision() {
        return completeRevision;
    }

    /** Returns true if the delivered events are exactly those up to a revision of at least {@code minRevision}. */
    boolean hasReached(long minRevision) {
        return completeRevision >= Math.max(minRevision, lastEventRevision);
    }

    /** Delivers the events of the next response. Returns false if none has arrived within {@code timeout}. */
    boolean pollResponse(Duration timeout) throws InterruptedException {
        WatchCall current;
        try {
            current = watch == null ? openWatch() : watch;
        } catch (StatusRuntimeException e) {
            source.prepareRetry(e.getStatus(), lastResponseNanos);
            return false;
        }
        Object item = current.items.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (item instanceof Etcd.WatchResponse response) {
            lastResponseNanos = System.nanoTime();
            current.call.request(1);
            deliverEvents(response);
            return true;
        }
        if (item instanceof Status status) {
            watch = null;
            source.prepareRetry(status, lastResponseNanos);
        }
        return false;
    }

    private WatchCall openWatch() {
        // With 0, etcd starts after its latest revision, which no compaction has reached.
        long startRevision = completeRevision == 0 ? 0 : completeRevision + 1;
        WatchCall opened = new WatchCall(source.getChannel());
        opened.call.start(opened, new Metadata());
        opened.call.sendMessage(Etcd.WatchRequest.newBuilder()
                .setCreate(Etcd.WatchCreateRequest.newBuilder()
                        .setKey(EtcdSource.ZERO_BYTE)
                        .setRangeEnd(EtcdSource.ZERO_BYTE)
                        .setStartRevision(startRevision)
                        .setFragment(true))
                .build());
        opened.call.request(BUFFERED_RESPONSE_COUNT);
        watch = opened;
        return opened;
    }

    private void deliverEvents(Etcd.WatchResponse response) {
        if (response.getCompactRevision() != 0) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "etcd has compacted revision " + (completeRevision + 1)
                            + " before it was copied; repeat the import");
        }
        if (response.getCanceled()) {
            throw new CommandException(ExitCode.NEGATIVE, "etcd has refused the watch: " + response.getCancelReason());
        }
        source.checkCluster(response.getHeader());
        if (response.getCreated() && completeRevision == 0) {
            completeRevision = response.getHeader().getRevision();
        }
        for (Etcd.Event event : response.getEventsList()) {
            consumer.accept(event);
            lastEventRevision = Math.max(lastEventRevision, event.getKv().getModRevision());
        }
        if (response.getEventsCount() > 0 && !response.getFragment()) {
            completeRevision = response.getEventsList().getLast().getKv().getModRevision();
        }
    }

    @Override
    public void close() {
        if (watch != null) {
            watch.call.cancel("the import has ended", null);
        }
    }
}
