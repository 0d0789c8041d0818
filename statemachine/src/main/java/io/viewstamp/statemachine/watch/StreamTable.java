package io.viewstamp.statemachine.watch;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.namespace.Effects;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The open streams of a member: their admission and lifetimes. {@link FanOut} decides when they send. */
public final class StreamTable {
    private static final int MAX_STREAM_COUNT = 262_144;

    /** A client must leave this fraction of its own streams available to others, so that its leak stops only itself. */
    private static final int SPARE_DIVISOR = 4;

    /** Resumptions are retried during a shortage of memory, and fail once it has lasted this long. */
    private static final int RESUMPTION_TIMEOUT_SECONDS = 60;

    /** A longer interval between two refusals starts a new shortage. Clients retry more often. */
    private static final long MAX_REFUSAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ServiceContext context;
    private final NamespaceState state;
    private final Watches watches;
    private final ElectionStreams electionStreams;
    private final ShardOwnerStreams ownerStreams;
    private final Map<Caller, Map<Long, ResponseStream>> streamsByCaller = new LinkedHashMap<>();

    private final ClientStreams clientStreams = new ClientStreams();
    private final FanOut fanOut;
    private int streamCount;
    private long requestBytes;

    // Of the consecutive refusals of resumptions.
    private boolean isRefusingResumptions;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    public StreamTable(ServiceContext context, NamespaceOptions options, NamespaceState state, HistoryPins pins) {
        this.context = context;
        this.state = state;
        this.fanOut = new FanOut(context, state, this::runCatchUpStep);
        this.watches = new Watches(context, options, state, pins, fanOut);
        this.electionStreams = new ElectionStreams(state, fanOut);
        this.ownerStreams = new ShardOwnerStreams(context, state, fanOut);
    }

    public boolean isEmpty() {
        return streamCount == 0;
    }

    /** Registers a stream before its confirmation, so that a cancellation in between finds it. */
    public ResponseStream addStream(Request request, Caller caller) {
        if (findStream(caller, request.getId()) != null) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT, "id=" + request.getId() + " is that of an open stream");
        }
        ClientStreams.Usage usage = request.hasWatchGrants() ? null : clientStreams.getUsage(request, caller);
        if (usage == null) {
            // A session without its stream of grants would hold elections that it does not know of.
            checkStreamCount(2 * MAX_STREAM_COUNT, 0);
        } else {
            // A client reopens an established stream without a timeout.
            checkLimits(
                    usage, request.getTimeoutMillis() == 0, request.getWatch().getIsContinuation());
        }
        ResponseStream stream = switch (request.getBodyCase()) {
            case WATCH -> watches.createWatch(request, caller);
            case OBSERVE_LEADER -> electionStreams.createLeaderStream(request, caller);
            case OBSERVE_SHARD_SET -> ownerStreams.createStream(request, caller);
            case WATCH_GRANTS -> electionStreams.createGrantStream(request, caller);
            default -> throw new IllegalArgumentException("body=" + request.getBodyCase() + " opens no stream");
        };
        streamsByCaller.computeIfAbsent(caller, _ -> new LinkedHashMap<>()).put(request.getId(), stream);
        streamCount++;
        stream.requestBytes = request.getSerializedSize();
        requestBytes += stream.requestBytes;
        if (usage != null) {
            clientStreams.addStream(stream, usage);
        }
        context.setStreamUsage(streamCount, requestBytes);
        return stream;
    }

    /** The limits of a client do not apply to a resumption, which would end an established stream. */
    private void checkLimits(ClientStreams.Usage usage, boolean isResumed, boolean isContinuation) {
        long maxClientCount = state.configuration.getWatchesPerClient();
        if (!isResumed && !isContinuation && maxClientCount > 0 && usage.streamCount >= maxClientCount) {
            throw RequestException.newClientLimitExceeded("watches_per_client", maxClientCount);
        }
        int spareCount = isResumed ? 0 : usage.streamCount / SPARE_DIVISOR;
        checkStreamCount(MAX_STREAM_COUNT, spareCount);
        String shortage =
                context.findStreamShortage(isResumed, spareCount, isResumed ? 0 : usage.requestBytes / SPARE_DIVISOR);
        if (isResumed) {
            checkResumptionTimeout(shortage);
        }
        if (shortage != null) {
            throw RequestException.newOverloaded(
                    FailureReason.BUDGET_EXHAUSTED, shortage + describeSpareStreams(spareCount));
        }
    }

    private void checkStreamCount(int maxStreamCount, int spareCount) {
        if (streamCount + spareCount >= maxStreamCount) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    "the namespace has its limit of " + maxStreamCount + " streams" + describeSpareStreams(spareCount));
        }
    }

    private static String describeSpareStreams(int spareCount) {
        return spareCount == 0 ? "" : "; this client must leave room for " + spareCount + " streams of other clients";
    }

    /** An established stream has no deadline, so its client would retry after OVERLOADED forever. */
    private void checkResumptionTimeout(@Nullable String shortage) {
        long nowNanos = context.getNanoTime();
        if (!isRefusingResumptions || nowNanos - lastRefusalNanos > MAX_REFUSAL_INTERVAL_NANOS) {
            firstRefusalNanos = nowNanos;
        }
        lastRefusalNanos = nowNanos;
        isRefusingResumptions = shortage != null;
        if (shortage != null && nowNanos - firstRefusalNanos >= TimeUnit.SECONDS.toNanos(RESUMPTION_TIMEOUT_SECONDS)) {
            throw new RequestException(
                    FailureCode.QUOTA_EXCEEDED,
                    shortage + "; no stream could resume within timeout_seconds=" + RESUMPTION_TIMEOUT_SECONDS);
        }
    }

    public @Nullable ResponseStream findStream(Caller caller, long requestId) {
        Map<Long, ResponseStream> streams = streamsByCaller.get(caller);
        return streams == null ? null : streams.get(requestId);
    }

    public boolean isOpen(ResponseStream stream) {
        return stream.equals(findStream(stream.caller, stream.requestId));
    }

    public void startStream(ResponseStream stream) {
        try {
            state.checkActive();
            if (stream.startsAtOnce()) {
                stream.start();
            } else {
                stream.isStartDeferred = true;
                stream.isBehind = true;
            }
        } catch (RequestException exception) {
            failStream(stream, exception.getFailure());
            return;
        }
        fanOut.scheduleCatchUp(stream);
        fanOut.resumeDelivery();
    }

    public void removeStream(ResponseStream stream) {
        Map<Long, ResponseStream> streams = requireNonNull(streamsByCaller.get(stream.caller));
        streams.remove(stream.requestId);
        if (streams.isEmpty()) {
            streamsByCaller.remove(stream.caller);
        }
        streamCount--;
        clientStreams.removeStream(stream);
        requestBytes -= stream.requestBytes;
        context.setStreamUsage(streamCount, requestBytes);
        fanOut.removeStream(stream);
        stream.stop();
        if (streamCount == 0) {
            fanOut.encodings.clear();
        }
    }

    private void failStream(ResponseStream stream, Failure failure) {
        removeStream(stream);
        stream.send(Response.newBuilder().setFailure(failure));
    }

    public void failAllStreams(Failure failure) {
        watches.flushResponses();
        for (Caller caller : new ArrayList<>(streamsByCaller.keySet())) {
            copyStreams(caller).forEach(stream -> failStream(stream, failure));
        }
    }

    private List<ResponseStream> copyStreams(Caller caller) {
        Map<Long, ResponseStream> streams = streamsByCaller.get(caller);
        return streams == null ? List.of() : new ArrayList<>(streams.values());
    }

    public void onCallerClosed(Caller caller) {
        copyStreams(caller).forEach(this::removeStream);
        fanOut.removeCaller(caller);
    }

    public void onCallerWritable(Caller caller) {
        copyStreams(caller).forEach(fanOut::scheduleCatchUp);
        fanOut.resumeDelivery();
    }

    /** No notification reports that the node's buffers are free again, or that paced streams may send, so each tick calls this. */
    public void resumeStreamsAwaitingBuffers() {
        fanOut.pollCallersAwaitingBuffers(this::onCallerWritable);
        ownerStreams.pacer.resumeStreams();
    }

    public boolean hasCallersAwaitingBuffers() {
        return fanOut.hasCallersAwaitingBuffers() || ownerStreams.pacer.hasWaitingStreams();
    }

    /** Called about once a second. Bounds the delay of a lost notification, and the age of shared encodings. */
    public void resumePausedStreams() {
        fanOut.encodings.clear();
        for (Caller caller : List.copyOf(streamsByCaller.keySet())) {
            if (caller.isWritable()) {
                onCallerWritable(caller);
            }
        }
    }

    public void reportProgress() {
        watches.reportProgress();
    }

    private void runCatchUpStep(ResponseStream stream) {
        try {
            if (stream.isStartDeferred) {
                stream.isStartDeferred = false;
                stream.isBehind = false;
                stream.start();
            } else {
                stream.catchUp();
            }
            fanOut.scheduleCatchUp(stream);
        } catch (RequestException exception) {
            failStream(stream, exception.getFailure());
        }
    }

    public void onSuspended() {
        watches.markAffectedGroups(state.keys.history.getChangeCount() - state.keys.getCommittedChangeCount());
    }

    public void onApplied(Effects effects) {
        if (watches.isRevisionLarge(effects.keyChangeCount)) {
            watches.publishLargeRevision(effects.keyChangeCount);
        } else if (effects.keyChangeCount > 0) {
            watches.publishChanges(effects.keyChangeCount);
        }
        if (isEmpty()) {
            return;
        }
        if (state.lifecycle == NamespaceInfo.Lifecycle.SEALED) {
            failAllStreams(NamespaceState.newSealedException().getFailure());
            return;
        }
        if (effects.grants.hasElectionUpdates()) {
            electionStreams.publishChanges(effects);
        }
        if (!effects.grants.changedShardSets.isEmpty()) {
            ownerStreams.publishChanges(effects);
        }
        for (Session session : effects.endedSessions) {
            for (ResponseStream stream : electionStreams.getGrantStreams(session)) {
                failStream(stream, SessionTable.newNotFoundException(session.id).getFailure());
            }
        }
        fanOut.resumeDelivery();
    }
}
