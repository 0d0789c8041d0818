package io.viewstamp.etcd.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.budget.BufferBudget.Reservation;
import io.viewstamp.etcd.call.ChunkMarshaller;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.kv.EtcdResponses;
import io.viewstamp.etcd.kv.KeyCalls;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.watch.RevisionAssembler.Batch;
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
final class EtcdWatch {
    private static final int MAX_HELD_BYTES = 256 * 1024;

    /** The objects of a watch here and in the embedded client. */
    private static final long WATCH_OVERHEAD_BYTES = 1536;

    private static final ExponentialBackoff REOPEN_BACKOFF_MILLIS = new ExponentialBackoff(50, 2000);

    /** A retry that receives nothing for this long lets the next one start, because its namespace may be unavailable. */
    private static final Duration RETRY_IDLE_TIMEOUT = Duration.ofSeconds(1);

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
    private long responseCount;

    /** Incomplete while other watches wait for this one; see {@link BufferBudget#enqueueRetry}. */
    private @Nullable CompletableFuture<Boolean> currentRetry;

    /** Every matching event up to this revision has been received; -1 until the watch is created. */
    private long completeRevision = -1;

    /** Null while no native watch is open or opening. */
    private @Nullable NativeListener listener;

    private @Nullable Watch nativeWatch;
    /** The held events were dropped, and are read again after the barrier. */
    private boolean awaitsBarrierEnd;

    private boolean isPaused;
    private boolean isClosed;
    private boolean hasSentSinceTick;
    private boolean isNotificationDue;

    EtcdWatch(WatchHandler stream, long id, Etcd.WatchCreateRequest request, Reservation reservation) {
        this.reservation = reservation;
        this.stream = stream;
        this.id = id;
        this.request = request;
        stream.getConnection().watchBytes += estimateSizeBytes(request);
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

    long getResumeRevision() {
        return completeRevision < 0
                ? request.getStartRevision()
                : Math.max(request.getStartRevision(), completeRevision + 1);
    }

    /** Returns true if no member has a stream for this watch, although it will continue. */
    boolean isSuspended() {
        return completeRevision >= 0 && (nativeWatch == null || isPaused);
    }

    /**
     * Returns the revision for the header of a {@code created} response. jetcd and npm's etcd3 resume from it, so with
     * etcd's {@code currentRevision} they would skip the past events that a broken stream has not delivered.
     */
    long computeCreatedRevision(long currentRevision) {
        return request.getStartRevision() == 0
                ? currentRevision
                : Math.min(currentRevision, request.getStartRevision() - 1);
    }

    /** Completes after the {@code created} response was sent. */
    CompletableFuture<Watch> open() {
        WatchRequest.Builder watch = WatchRequest.newBuilder()
                .setKey(request.getKey().isEmpty() ? KeyCalls.ZERO_BYTE : request.getKey())
                .setRangeEnd(request.getRangeEnd())
                .setStartRevision(getResumeRevision())
                .setAcceptFragments(true)
                .setGatewayClientId(stream.getConnection().clientId)
                .setIsContinuation(completeRevision >= 0)
                .setWithPrevious(request.getPrevKv())
                .setExcludePuts(request.getFiltersList().contains(Etcd.WatchCreateRequest.Filter.NO_PUT))
                .setExcludeDeletes(request.getFiltersList().contains(Etcd.WatchCreateRequest.Filter.NO_DELETE));
        NativeListener opening = new NativeListener();
        listener = opening;
        return new IdleWatchResumption(stream.keyspace, watch, opening, opening::addRecoveredPut)
                .openWatch()
                .thenApply(opened -> {
                    if (opening.isCurrent()) {
                        nativeWatch = opened;
                    } else {
                        opened.close();
                    }
                    return opened;
                });
    }

    /** Receives from one native watch, for as long as this watch has not discarded that. */
    private final class NativeListener implements StreamListener<WatchResponse> {
        /** Compacted events, which precede the first response. */
        private final List<WatchResponse> recoveredPuts = new ArrayList<>(0);

        private long recoveredBytes;

        boolean isCurrent() {
            return equals(listener);
        }

        void addRecoveredPut(KeyValue keyValue) {
            recoveredPuts.add(WatchResponse.newBuilder()
                    .addEvents(Event.newBuilder().setKeyValue(keyValue))
                    .setCompleteRevision(keyValue.getModRevision())
                    .setRevision(keyValue.getModRevision())
                    .build());
            recoveredBytes += keyValue.getSerializedSize();
            reservation.resizeOrThrow(getRetainedBytes());
        }

        @Override
        public void onMessage(WatchResponse response) {
            if (isCurrent() && completeRevision < 0) {
                completeRevision = computeCreatedRevision(response.getRevision());
                stream.sendResponse(stream.createResponse(id, completeRevision)
                        .setCreated(true)
                        .build());
            }
            recoveredBytes = 0;
            while (isCurrent() && !recoveredPuts.isEmpty()) {
                onResponse(recoveredPuts.removeFirst());
            }
            if (isCurrent()) {
                onResponse(response);
            }
        }

        @Override
        public void onError(ViewstampException error) {
            if (!isCurrent()) {
                return;
            }
            if (error.getFailure().hasCompactedChanges()) {
                // The reopening skips the compacted revisions if they had no event.
                reopenLater();
            } else {
                endWatch(error);
            }
        }
    }

    void close() {
        stream.getConnection().watchBytes -= isClosed ? 0 : estimateSizeBytes(request);
        isClosed = true;
        reservation.close();
        closeNativeWatch();
    }

    private void closeNativeWatch() {
        finishRetry();
        if (nativeWatch != null) {
            nativeWatch.close();
        }
        nativeWatch = null;
        listener = null;
        isPaused = false;
        assembler.discardFragments();
        reservation.resize(getRetainedBytes());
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

    private void onResponse(WatchResponse response) {
        responseCount++;
        if (response.getEventsCount() > 0 && !tryReserve(response)) {
            onBudgetExhausted(assembler.getSizeBytes() > 0 || response.getNextChangeIndex() != 0);
            return;
        }
        if (computeCompleteRevision(response) > completeRevision) {
            finishRetry();
        }
        if (response.getEventsCount() > 0 && response.getCompleteRevision() > completeRevision) {
            reopenCount = 0;
        }
        completeRevision = computeCompleteRevision(response);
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
        return estimateSizeBytes(request)
                + heldBytes
                + assembler.getSizeBytes()
                + (listener == null ? 0 : listener.recoveredBytes);
    }

    private void onBudgetExhausted(boolean isFragmented) {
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
        reopenCount++;
        if (isFragmented) {
            closeAndSchedule(this::enqueueRetry);
        } else {
            reopenLater();
        }
        stream.onEventsRefused();
    }

    /** Watches that assemble large revisions at the same time can keep each other from completing any. */
    private void enqueueRetry() {
        CompletableFuture<Boolean> retry = new CompletableFuture<>();
        var _ = stream.enqueueRetry(retry).thenRun(() -> {
            var _ = stream.keyspace.schedule(() -> startRetry(retry), Duration.ZERO);
        });
    }

    private void startRetry(CompletableFuture<Boolean> retry) {
        if (isClosed || awaitsBarrierEnd || listener != null) {
            retry.complete(true);
            return;
        }
        currentRetry = retry;
        finishWhenIdle(retry, responseCount);
        reopenWatch();
    }

    private void finishWhenIdle(CompletableFuture<Boolean> retry, long previousResponseCount) {
        Runnable check = () -> {
            if (responseCount == previousResponseCount) {
                retry.complete(true);
            } else if (!retry.isDone()) {
                finishWhenIdle(retry, responseCount);
            }
        };
        var _ = stream.keyspace.schedule(check, RETRY_IDLE_TIMEOUT);
    }

    private void finishRetry() {
        if (currentRetry != null) {
            currentRetry.complete(true);
        }
    }

    /** Releases the buffers that the watches below the barrier may need to reach it. */
    void dropHeldEvents() {
        heldResponses.clear();
        heldBytes = 0;
        completeRevision = stream.getBarrierRevision();
        awaitsBarrierEnd = true;
        closeNativeWatch();
    }

    /** Reads the events after {@link #completeRevision} from the history. */
    private void reopenLater() {
        closeAndSchedule(this::reopenWatch);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task checks whether it is still needed.
    private void closeAndSchedule(Runnable reopening) {
        closeNativeWatch();
        long delayMillis = REOPEN_BACKOFF_MILLIS.getJitteredDelay(reopenCount, ThreadLocalRandom.current());
        stream.keyspace.schedule(reopening, Duration.ofMillis(delayMillis));
    }

    private void reopenWatch() {
        if (isClosed || awaitsBarrierEnd || listener != null) {
            return;
        }
        CompletableFuture<Watch> opening = open();
        NativeListener openingListener = listener;
        // A barrier may be waiting for this watch.
        Futures.onCompletion(opening, Watch::requestProgress, error -> {
            if (openingListener != null && openingListener.isCurrent()) {
                endWatch(error);
            }
        });
    }

    private void endWatch(Throwable error) {
        Etcd.WatchResponse.Builder response = stream.createResponse(id, 0).setCanceled(true);
        switch (error) {
            // The revision is 0 if the namespace was replaced, which clients would not take for a compaction.
            case CompactedException compaction ->
                response.setCompactRevision(Math.max(completeRevision + 1, compaction.getCompactRevision()));
            // A successor of the namespace has another history. Only a compaction makes clients read it anew.
            case NamespaceNotFoundException deletion ->
                response.setCompactRevision(completeRevision + 1)
                        .setCancelReason(deletion.getFailure().getMessage());
            // No member had the memory to resume the watch. The other watches of the stream continue.
            case QuotaExceededException shortage ->
                response.setCompactRevision(completeRevision + 1)
                        .setCancelReason(shortage.getFailure().getMessage());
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
        if (awaitsBarrierEnd) {
            awaitsBarrierEnd = false;
            reopenLater();
        }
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
        if (after.getEventsCount() > 0 || !batch.chunks().isEmpty()) {
            stream.onEventsHeld(this);
        }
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
