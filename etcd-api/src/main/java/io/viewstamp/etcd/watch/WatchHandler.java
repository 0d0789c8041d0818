package io.viewstamp.etcd.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.InvalidArgumentException;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.budget.BufferBudget.Reservation;
import io.viewstamp.etcd.call.CallHandler;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.kv.KeyCalls;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import org.jspecify.annotations.Nullable;

/**
 * One Watch stream, which multiplexes native watches. It handles one request at a time, so {@code created} responses
 * are in request order, and no watch starts while progress is being established.
 *
 * <p>A progress response addresses all watches: it must follow every event up to its revision, and precede every later
 * one, or a client that resumes from it would miss or repeat events. So watches that are past that revision hold
 * their events until the others have reached it.
 */
public final class WatchHandler extends CallHandler<Etcd.WatchRequest, Etcd.WatchResponse> {
    /** Addresses all watches in a progress response, and none in a rejection. */
    private static final long NO_WATCH_ID = -1;

    private static final int MAX_WATCH_COUNT = 100_000;

    /** Above this backlog, watches pause. A pause reopens the native watch, so short bursts should fit. */
    private static final int MAX_BUFFERED_BYTES = 1024 * 1024;

    private static final Duration TICK_INTERVAL = Duration.ofSeconds(5);

    public final Keyspace keyspace;
    private final Map<Long, EtcdWatch> watches = new LinkedHashMap<>();
    private long nextWatchId;
    private @Nullable ScheduledFuture<?> tickTimer;
    private CompletableFuture<Boolean> lastRetry = CompletableFuture.completedFuture(true);

    /** The revision of the pending progress response, or {@link Long#MAX_VALUE}. */
    private long barrierRevision = Long.MAX_VALUE;

    private final Set<EtcdWatch> watchesBelowBarrier = new HashSet<>();
    private final Set<EtcdWatch> watchesWithHeldEvents = new HashSet<>();
    private boolean awaitsBufferSpace;
    private boolean isHandlingRequest;
    private boolean isHalfClosed;
    /** The history below this revision is known to be compacted. */
    private long compactRevision;

    public WatchHandler(EtcdCall<Etcd.WatchResponse> call, Keyspace keyspace) {
        super(call);
        this.keyspace = keyspace;
    }

    @Override
    protected void onStart() {
        call.setOnReadyThreshold(MAX_BUFFERED_BYTES);
        tickTimer = keyspace.schedule(this::onTick, TICK_INTERVAL);
    }

    @Override
    protected void onRequest(Etcd.WatchRequest request) {
        isHandlingRequest = true;
        switch (request.getRequestCase()) {
            case CREATE -> createWatch(request.getCreate());
            case CANCEL -> cancelWatch(request.getCancel().getWatchId());
            case PROGRESS -> continueWith(keyspace.fetchInfo(), info -> startBarrier(info.getRevision()));
            case REQUEST_NOT_SET -> finishRequest();
        }
    }

    @Override
    protected void onHalfClose() {
        isHalfClosed = true;
        completeIfExhausted();
    }

    /** A stream that can never send again ends. Patroni ignores {@code canceled}, and would wait for events for ever. */
    private void completeIfExhausted() {
        if (isHalfClosed && !isHandlingRequest && watches.isEmpty()) {
            completeCall();
        }
    }

    @Override
    protected void onReady() {
        List.copyOf(watches.values()).forEach(EtcdWatch::updateFlowControl);
        if (awaitsBufferSpace) {
            finishRequest();
        }
    }

    @Override
    protected void onEnd(boolean isSuccessful) {
        if (tickTimer != null) {
            tickTimer.cancel(false);
        }
        watches.values().forEach(EtcdWatch::close);
        watches.clear();
    }

    ClientConnection getConnection() {
        return call.getConnection();
    }

    long getBarrierRevision() {
        return barrierRevision;
    }

    Etcd.WatchResponse.Builder createResponse(long watchId, long revision) {
        return Etcd.WatchResponse.newBuilder()
                .setHeader(keyspace.createHeader(revision))
                .setWatchId(watchId);
    }

    void onWatchEnded(EtcdWatch watch) {
        watches.remove(watch.getId());
        watch.close();
        onBarrierReached(watch);
        completeIfExhausted();
    }

    void onBarrierReached(EtcdWatch watch) {
        if (watchesBelowBarrier.remove(watch) && watchesBelowBarrier.isEmpty()) {
            finishBarrier();
        }
    }

    void onEventsHeld(EtcdWatch watch) {
        watchesWithHeldEvents.add(watch);
    }

    /** The barrier may wait for the refused events, so the held ones must not keep the budget exhausted. */
    void onEventsRefused() {
        watchesWithHeldEvents.forEach(EtcdWatch::dropHeldEvents);
        watchesWithHeldEvents.clear();
    }

    /**
     * Calls {@link BufferBudget#enqueueRetry} after this stream's previous retry has completed. So the node's queue has at most
     * one entry per stream, and serves the streams round-robin.
     */
    CompletableFuture<Boolean> enqueueRetry(CompletableFuture<Boolean> retry) {
        CompletableFuture<Boolean> previousRetry = lastRetry;
        lastRetry = retry;
        return previousRetry.thenCompose(_ -> call.getBudget().enqueueRetry(retry));
    }

    private void finishRequest() {
        isHandlingRequest = false;
        completeIfExhausted();
        awaitsBufferSpace = !call.isReady();
        if (!awaitsBufferSpace && !isEnded()) {
            call.request(1);
        }
    }

    private void createWatch(Etcd.WatchCreateRequest request) {
        String problem = findProblem(request);
        if (problem != null) {
            rejectWatch(problem);
            return;
        }
        Reservation reservation = call.createReservation();

        long id = request.getWatchId();
        if (id == 0) {
            do {
                id = nextWatchId++;
            } while (watches.containsKey(id));
        }
        EtcdWatch watch = new EtcdWatch(this, id, request, reservation);
        if (watches.size() >= MAX_WATCH_COUNT) {
            refuseWatch(watch, "the stream has its limit of " + MAX_WATCH_COUNT + " watches");
            return;
        }
        if (!call.getBudget().leavesRoomForOthers(getConnection().watchBytes)
                || !reservation.tryResize(EtcdWatch.estimateSizeBytes(request))) {
            refuseWatch(watch, reservation.describeRefusal());
            return;
        }
        watches.put(id, watch);
        Futures.onCompletion(watch.open(), _ -> finishRequest(), error -> {
            watches.remove(watch.getId());
            watch.close();
            switch (error) {
                case CompactedException compacted -> endNewWatch(watch, compacted.getCompactRevision(), "");
                case InvalidArgumentException invalid ->
                    rejectWatch(invalid.getFailure().getMessage());
                case ViewstampException refusal
                when isShortage(refusal.getFailure()) ->
                    refuseWatch(watch, refusal.getFailure().getMessage());
                default -> failCall(error);
            }
        });
    }

    private @Nullable String findProblem(Etcd.WatchCreateRequest request) {
        ByteString end = request.getRangeEnd();
        boolean isBounded = !end.isEmpty() && !end.equals(KeyCalls.ZERO_BYTE);
        if (isBounded && ByteString.unsignedLexicographicalComparator().compare(request.getKey(), end) >= 0) {
            return "mvcc: watcher range is empty";
        }
        if (request.getWatchId() != 0 && watches.containsKey(request.getWatchId())) {
            return "mvcc: duplicate watch ID provided on the WatchStream";
        }
        return null;
    }

    private static boolean isShortage(Failure failure) {
        return failure.getCode() == FailureCode.LIMIT_EXCEEDED
                || failure.getReason() == FailureReason.BUDGET_EXHAUSTED
                || failure.getReason() == FailureReason.CLIENT_LIMITED;
    }

    /**
     * Ends a valid watch for which the node has no room. python-etcd3 overlooks the response of {@link #rejectWatch}, and
     * npm's etcd3 creates no further watch after it, but all clients report a compaction.
     */
    private void refuseWatch(EtcdWatch watch, String reason) {
        watch.close();
        endNewWatch(watch, 0, reason);
    }

    private void rejectWatch(String reason) {
        continueWith(keyspace.fetchInfo(), info -> {
            sendResponse(createResponse(NO_WATCH_ID, info.getRevision())
                    .setCreated(true)
                    .setCanceled(true)
                    .setCancelReason(reason)
                    .build());
            finishRequest();
        });
    }

    /** Clients expect a watch of compacted history to be created first. */
    private void endNewWatch(EtcdWatch watch, long minCompactRevision, String reason) {
        long id = watch.getId();
        continueWith(keyspace.fetchInfo(), info -> {
            long createdRevision = watch.computeCreatedRevision(info.getRevision());
            sendResponse(createResponse(id, createdRevision).setCreated(true).build());
            sendResponse(createResponse(id, 0)
                    .setCanceled(true)
                    .setCompactRevision(Math.max(minCompactRevision, createdRevision + 1))
                    .setCancelReason(reason)
                    .build());
            finishRequest();
        });
    }

    private void cancelWatch(long id) {
        EtcdWatch watch = watches.remove(id);
        if (watch != null) {
            watch.close();
            sendResponse(createResponse(id, watch.getCompleteRevision())
                    .setCanceled(true)
                    .build());
        }
        finishRequest();
    }

    private void startBarrier(long currentRevision) {
        long revision = currentRevision;
        for (EtcdWatch watch : watches.values()) {
            revision = Math.max(revision, watch.getCompleteRevision());
        }
        for (EtcdWatch watch : watches.values()) {
            if (watch.startsAfter(revision + 1)) {
                // As in etcd, there is no answer: the client would resume that watch before its start revision.
                finishRequest();
                return;
            }
        }
        barrierRevision = revision;
        for (EtcdWatch watch : watches.values()) {
            if (watch.getCompleteRevision() < revision) {
                watchesBelowBarrier.add(watch);
                watch.requestProgress();
            }
        }
        if (watchesBelowBarrier.isEmpty()) {
            finishBarrier();
        }
    }

    private void finishBarrier() {
        sendResponse(createResponse(NO_WATCH_ID, barrierRevision).build());
        barrierRevision = Long.MAX_VALUE;
        watchesWithHeldEvents.clear();
        List.copyOf(watches.values()).forEach(EtcdWatch::sendHeldResponses);
        finishRequest();
    }

    private void onTick() {
        tickTimer = keyspace.schedule(this::onTick, TICK_INTERVAL);
        watches.values().forEach(EtcdWatch::onTick);
        watches.values().stream()
                .filter(EtcdWatch::isSuspended)
                .mapToLong(EtcdWatch::getResumeRevision)
                .filter(revision -> revision >= compactRevision)
                .min()
                .ifPresent(this::pinHistory);
    }

    /**
     * Opening a native watch pins its start revision for 30 s. The buffers of a client hide how fast it reads, so the pin
     * is renewed for as long as its stream is open.
     */
    private void pinHistory(long revision) {
        WatchRequest.Builder request = WatchRequest.newBuilder()
                .setKey(KeyCalls.ZERO_BYTE)
                .setStartRevision(revision)
                .setIsContinuation(true)
                .setExcludePuts(true)
                .setExcludeDeletes(true);
        StreamListener<WatchResponse> listener = new StreamListener<>() {
            @Override
            public void onMessage(WatchResponse response) {}

            @Override
            public void onError(ViewstampException error) {}
        };
        Futures.onCompletion(keyspace.watch(request, listener), Watch::close, error -> {
            if (error instanceof CompactedException compaction) {
                compactRevision = compaction.getCompactRevision();
            }
        });
    }
}
