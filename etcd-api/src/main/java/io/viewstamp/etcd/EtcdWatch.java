package io.viewstamp.etcd;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.BufferBudget.Reservation;
import io.viewstamp.etcd.RevisionAssembler.Batch;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import io.viewstamp.timing.ExponentialBackoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One watch of a {@link WatchHandler}. The native watch below it resumes by itself after a failover. */
final class EtcdWatch implements StreamListener<WatchResponse> {
    private static final int MAX_HELD_BYTES = 256 * 1024;

    /** The objects of a watch here and in the embedded client. */
    private static final long WATCH_OVERHEAD_BYTES = 1536;

    private static final ExponentialBackoff REOPEN_BACKOFF_MILLIS = new ExponentialBackoff(50, 2000);

    private final WatchHandler stream;
    private final long id;
    private final Etcd.WatchCreateRequest request;
    private final RevisionAssembler assembler = new RevisionAssembler();

    /** Responses beyond the stream's barrier revision. */
    private final List<Batch> heldResponses = new ArrayList<>(0);

    private long heldBytes;

    /** Covers the watch and its held responses. */
    private final Reservation reservation;

    private int reopenCount;

    /** Every matching event up to this revision has been received; -1 until the watch is created. */
    private long completeRevision = -1;

    private @Nullable Watch nativeWatch;
    private boolean isPaused;
    private boolean isClosed;
    private boolean hasSentSinceTick;
    private boolean isNotificationDue;

    EtcdWatch(WatchHandler stream, long id, Etcd.WatchCreateRequest request, Reservation reservation) {
        this.reservation = reservation;
        this.stream = stream;
        this.id = id;
        this.request = request;
    }

    static long estimateSizeBytes(Etcd.WatchCreateRequest request) {
        return WATCH_OVERHEAD_BYTES + request.getSerializedSize() + (long) Integer.BYTES * request.getFiltersCount();
    }

    long getId() {
        return id;
    }

    long getCompleteRevision() {
        return completeRevision;
    }

    boolean startsAfter(long revision) {
        return request.getStartRevision() > revision;
    }

    /** Completes after the {@code created} response was sent. */
    CompletableFuture<Watch> open() {
        WatchRequest.Builder watch = WatchRequest.newBuilder()
                .setKey(request.getKey().isEmpty() ? KeyCalls.ZERO_BYTE : request.getKey())
                .setRangeEnd(request.getRangeEnd())
                .setStartRevision(
                        completeRevision < 0
                                ? request.getStartRevision()
                                : Math.max(request.getStartRevision(), completeRevision + 1))
                .setAcceptFragments(true)
                .setWithPrevious(request.getPrevKv())
                .setExcludePuts(request.getFiltersList().contains(Etcd.WatchCreateRequest.Filter.NO_PUT))
                .setExcludeDeletes(request.getFiltersList().contains(Etcd.WatchCreateRequest.Filter.NO_DELETE));
        CompletableFuture<Watch> opening = completeRevision < 0
                ? new IdleWatchResumption(stream.keyspace, watch, this, this::addRecoveredPut).openWatch()
                : stream.keyspace.watch(watch, this);
        return opening.thenApply(opened -> {
            nativeWatch = opened;
            if (isClosed) {
                opened.close();
            }
            return opened;
        });
    }

    /** Holds the event until the {@code created} response has been sent. */
    private void addRecoveredPut(KeyValue keyValue) {
        WatchResponse response = WatchResponse.newBuilder()
                .addEvents(Event.newBuilder().setKeyValue(keyValue))
                .setCompleteRevision(keyValue.getModRevision())
                .setRevision(keyValue.getModRevision())
                .build();
        heldResponses.add(new Batch(response));
        heldBytes += response.getSerializedSize();
        reservation.resizeOrThrow(getRetainedBytes());
    }

    void close() {
        isClosed = true;
        reservation.close();
        if (nativeWatch != null) {
            nativeWatch.close();
        }
    }

    void requestProgress() {
        if (nativeWatch != null) {
            nativeWatch.requestProgress();
        }
    }

    void onTick() {
        if (request.getProgressNotify() && !hasSentSinceTick) {
            isNotificationDue = true;
            requestProgress();
        }
        hasSentSinceTick = false;
    }

    @Override
    public void onMessage(WatchResponse response) {
        if (response.getEventsCount() > 0 && !tryReserve(response)) {
            onBudgetExhausted();
            return;
        }
        if (response.getEventsCount() > 0 && response.getCompleteRevision() > completeRevision) {
            reopenCount = 0;
        }
        boolean isFirst = completeRevision < 0;
        completeRevision = computeCompleteRevision(response);
        if (isFirst) {
            stream.sendResponse(stream.createResponse(id, response.getRevision())
                    .setCreated(true)
                    .build());
            sendHeldResponses();
            return;
        }
        long barrierRevision = stream.getBarrierRevision();
        for (Batch batch : assembler.addResponse(response)) {
            if (computeCompleteRevision(batch.response()) <= barrierRevision) {
                forwardResponse(batch);
            } else {
                holdResponse(batch, barrierRevision);
            }
        }
        updateFlowControl();
        if (completeRevision >= barrierRevision) {
            stream.onBarrierReached(this);
        }
    }

    /** With its stream's backlog, so that the small events of a client that does not read count as a large message. */
    private boolean tryReserve(WatchResponse response) {
        return reservation.tryResize(
                getRetainedBytes() + stream.call.getTransferBytes() + response.getSerializedSize());
    }

    private long getRetainedBytes() {
        return estimateSizeBytes(request) + heldBytes + assembler.getSizeBytes();
    }

    private void onBudgetExhausted() {
        if (assembler.getSizeBytes() > reservation.getBudgetBytes() / 2) {
            // A repetition would fail again. Only a compaction makes clients read the keys anew.
            stream.sendResponse(stream.createResponse(id, 0)
                    .setCanceled(true)
                    .setCompactRevision(completeRevision + 2)
                    .setCancelReason("revision=" + (completeRevision + 1) + " is too large for one response: "
                            + reservation.describeRefusal())
                    .build());
            stream.onWatchEnded(this);
            return;
        }
        assembler.discardFragments();
        reservation.resize(getRetainedBytes());
        reopenCount++;
        reopenLater();
    }

    /** Drops the events for which the budget has no room, and reads them again from the history. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task checks whether it is still needed.
    private void reopenLater() {
        requireNonNull(nativeWatch, "events follow the response that establishes a watch")
                .close();
        nativeWatch = null;
        isPaused = false;
        long delayMillis = REOPEN_BACKOFF_MILLIS.getJitteredDelay(reopenCount, ThreadLocalRandom.current());
        stream.keyspace.schedule(this::reopenWatch, Duration.ofMillis(delayMillis));
    }

    private void reopenWatch() {
        if (!isClosed) {
            // A barrier may be waiting for this watch.
            Futures.onCompletion(open(), Watch::requestProgress, error -> {
                if (!isClosed) {
                    onError((ViewstampException) error);
                }
            });
        }
    }

    @Override
    public void onError(ViewstampException error) {
        Etcd.WatchResponse.Builder response = stream.createResponse(id, 0).setCanceled(true);
        switch (error) {
            case CompactedException _ ->
                response.setCompactRevision(error.getFailure().getCompactRevision());
            // A successor of the namespace has another history. Only a compaction makes clients read it anew.
            case NamespaceNotFoundException _ ->
                response.setCompactRevision(completeRevision + 1)
                        .setCancelReason(error.getFailure().getMessage());
            default -> {
                stream.failCall(error);
                return;
            }
        }
        stream.sendResponse(response.build());
        stream.onWatchEnded(this);
    }

    void sendHeldResponses() {
        heldResponses.forEach(this::forwardResponse);
        heldResponses.clear();
        heldBytes = 0;
        updateFlowControl();
    }

    /** Stops receiving while the client does not read. If history is compacted meanwhile, the client is told so. */
    void updateFlowControl() {
        reservation.resize(getRetainedBytes());
        boolean shouldPause = !stream.call.isReady() || heldBytes > MAX_HELD_BYTES;
        if (nativeWatch != null && shouldPause != isPaused) {
            isPaused = shouldPause;
            if (shouldPause) {
                nativeWatch.pause();
            } else {
                nativeWatch.resume();
            }
        }
    }

    /** A watch that starts in the future is complete up to its start, but that revision does not exist yet. */
    private static long computeCompleteRevision(WatchResponse response) {
        return Math.min(response.getCompleteRevision(), response.getRevision());
    }

    private void holdResponse(Batch batch, long barrierRevision) {
        WatchResponse response = batch.response();
        WatchResponse.Builder before = response.toBuilder().clearEvents().setCompleteRevision(barrierRevision);
        WatchResponse.Builder after = response.toBuilder().clearEvents();
        for (Event event : response.getEventsList()) {
            (event.getKeyValue().getModRevision() <= barrierRevision ? before : after).addEvents(event);
        }
        if (before.getEventsCount() > 0) {
            forwardResponse(new Batch(before.build()));
        }
        heldResponses.add(new Batch(after.build(), batch.chunks()));
        heldBytes += batch.getSizeBytes();
    }

    /** The header names the complete revision, not the current one, because some clients resume from it. */
    private void forwardResponse(Batch batch) {
        WatchResponse response = batch.response();
        boolean hasEvents = response.getEventsCount() > 0 || !batch.chunks().isEmpty();
        long revision = computeCompleteRevision(response);
        if (!hasEvents && (!isNotificationDue || startsAfter(revision + 1))) {
            return;
        }
        isNotificationDue = false;
        hasSentSinceTick = hasEvents;
        List<Etcd.WatchResponse.Builder> fragments = new ArrayList<>(1);
        boolean isSplit = request.getFragment() && hasEvents;
        if (batch.chunks().isEmpty()) {
            List<Event> allEvents = response.getEventsList();
            for (List<Event> events : isSplit ? RevisionAssembler.splitIntoFragments(allEvents) : List.of(allEvents)) {
                fragments.add(stream.createResponse(id, revision));
                events.forEach(event -> fragments.getLast().addEvents(EtcdResponses.toEvent(event)));
            }
        } else {
            for (List<ByteString> chunks :
                    isSplit ? batch.chunks().stream().map(List::of).toList() : List.of(batch.chunks())) {
                fragments.add(stream.createResponse(id, revision).setUnknownFields(ChunkMarshaller.wrapChunks(chunks)));
            }
        }
        for (int index = 0; index < fragments.size(); index++) {
            stream.sendResponse(fragments
                    .get(index)
                    .setFragment(index < fragments.size() - 1)
                    .build());
        }
    }
}
