package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.ListShardSetsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves reads and streams from the state that this replica has executed, once that state is confirmed as current. */
final class Reads {
    private static final int MAX_UNCONFIRMED_REQUESTS = 65_536;
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A request that waits for a confirmation; {@code stream} is the one that it opens or refers to. */
    private record UnconfirmedRequest(
            Request request, Caller caller, @Nullable ResponseStream stream) {}

    private final ServiceContext context;
    private final NamespaceState state;
    private final HistoryPins pins;
    private final StreamTable streams;

    /**
     * Confirmed reads whose cost depends on the state; one confirmation may release thousands. A read that waits here
     * stays linearizable, because the state that it sees is committed and no older than that at its confirmation.
     */
    private final ArrayDeque<UnconfirmedRequest> scans = new ArrayDeque<>(0);

    private final TimeSlicer<UnconfirmedRequest> scanSlicer;
    private final ArrayDeque<UnconfirmedRequest> unconfirmedRequests = new ArrayDeque<>();
    private final Runnable confirmationAction = this::answerOldestRequest;
    private long lastProbeNanos;

    Reads(ServiceContext context, NamespaceState state, HistoryPins pins) {
        this.context = context;
        this.state = state;
        this.pins = pins;
        this.streams = new StreamTable(context, state, pins);
        this.scanSlicer = new TimeSlicer<>(context, scans, this::answerRead);
        this.lastProbeNanos = context.getNanoTime();
    }

    /** Handles a valid request that does not need the primary. */
    void handle(Request request, Caller caller) {
        if (request.hasCancelStream() || request.hasRequestProgress()) {
            controlStream(request, caller);
            return;
        }
        int waitingCount = unconfirmedRequests.size() + scans.size();
        if (waitingCount >= MAX_UNCONFIRMED_REQUESTS) {
            throw RequestException.newOverloaded(
                    waitingCount + " requests are waiting for a quorum confirmation or a scan");
        }
        awaitConfirmation(
                request, caller, GroupService.opensStream(request) ? streams.addStream(request, caller) : null);
    }

    private void controlStream(Request request, Caller caller) {
        ResponseStream stream = streams.findStream(caller, request.getId());
        if (stream != null && request.hasCancelStream()) {
            streams.removeStream(stream);
        } else if (stream instanceof Watches.Watch && unconfirmedRequests.size() < 2 * MAX_UNCONFIRMED_REQUESTS) {
            // A failure would end the watch, so a request for progress is dropped under overload.
            awaitConfirmation(request, caller, stream);
        }
    }

    private void awaitConfirmation(Request request, Caller caller, @Nullable ResponseStream stream) {
        unconfirmedRequests.add(new UnconfirmedRequest(request, caller, stream));
        context.awaitCurrentState(confirmationAction);
    }

    private void answerOldestRequest() {
        UnconfirmedRequest confirmed = unconfirmedRequests.remove();
        Request request = confirmed.request();
        ResponseStream stream = confirmed.stream();
        if (stream != null) {
            if (!streams.isOpen(stream)) {
                return;
            }
            if (request.hasRequestProgress()) {
                ((Watches.Watch) stream).requestProgress();
            } else {
                streams.startStream(stream);
            }
        } else if (isScan(request)) {
            scans.add(confirmed);
            scanSlicer.drainQueue();
        } else {
            answerRead(confirmed);
        }
    }

    private static boolean isScan(Request request) {
        return switch (request.getBodyCase()) {
            case RANGE ->
                !request.getRange().getRangeEnd().isEmpty()
                        || request.getRange().getRevision() != 0;
            case READ_TXN, GET_SHARD_SET, LIST_SHARD_SETS, GET_SESSION, LIST_SESSIONS -> true;
            default -> false;
        };
    }

    private void answerRead(UnconfirmedRequest read) {
        Request request = read.request();
        try {
            read.caller()
                    .send(executeRead(request, read.caller())
                            .setId(request.getId())
                            .build());
        } catch (RequestException exception) {
            read.caller().sendFailure(request, exception.getFailure());
        }
    }

    private Response.Builder executeRead(Request request, Caller caller) {
        Response.Builder response = Response.newBuilder();
        if (request.hasGetNamespaceInfo()) {
            return response.setGetNamespaceInfo(state.getInfo());
        }
        state.checkActive();
        FeatureUpgrade.checkRequest(request, state.featureLevel, context);
        if (!request.getRange().getRangeEnd().isEmpty() && !caller.isWritable()) {
            throw RequestException.newOverloaded("the connection has not read its earlier responses");
        }
        long revision = state.keys.getRevision();
        return switch (request.getBodyCase()) {
            case RANGE -> {
                response.setRange(new Transaction(state).readRange(request.getRange()));
                pins.onPageRead(request.getRange(), response.getRange());
                yield response;
            }
            case READ_TXN -> response.setReadTxn(new Transaction(state).execute(request.getReadTxn()));
            case GET_LEADER ->
                response.setLeader(
                        state.elections.getLeaderInfo(request.getGetLeader().getElection(), revision));
            case GET_SHARD_SET ->
                response.setGetShardSet(state.shardSets
                        .getShardSet(request.getGetShardSet().getShardSet())
                        .toInfo(revision));
            case LIST_SHARD_SETS ->
                response.setListShardSets(ListShardSetsResponse.newBuilder()
                        .setRevision(revision)
                        .addAllShardSets(state.shardSets.getSummaries()));
            case LIST_SESSIONS ->
                response.setListSessions(SessionLister.listSessions(state, request.getListSessions()));
            default -> throw new IllegalArgumentException("body=" + request.getBodyCase() + " is not a read");
        };
    }

    void onApplied() {
        streams.onApplied(state.effects);
    }

    /** A periodic confirmation lets a replica that is cut off notice it, and end its streams. */
    void tick() {
        if (!streams.isEmpty() && state.isActive() && context.getNanoTime() - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
            lastProbeNanos = context.getNanoTime();
            context.awaitCurrentState(streams::reportProgress);
        }
    }

    void onCallerClosed(Caller caller) {
        streams.onCallerClosed(caller);
    }

    void onCallerWritable(Caller caller) {
        streams.onCallerWritable(caller);
    }

    /** Fails every open read and stream. */
    void stop(Failure failure) {
        for (UnconfirmedRequest unconfirmed : unconfirmedRequests) {
            if (unconfirmed.stream() == null) {
                unconfirmed.caller().sendFailure(unconfirmed.request(), failure);
            }
        }
        scans.forEach(read -> read.caller().sendFailure(read.request(), failure));
        scans.clear();
        streams.failAllStreams(failure);
    }
}
