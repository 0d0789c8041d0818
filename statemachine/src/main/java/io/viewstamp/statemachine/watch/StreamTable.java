package io.viewstamp.statemachine.watch;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.log.TimeSlicer;
import io.viewstamp.statemachine.namespace.Effects;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The open streams of a primary: their lifetimes, and the scheduling of those that are behind. */
public final class StreamTable {
    private static final int MAX_STREAM_COUNT = 262_144;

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

    /** Streams that are behind and whose caller was writable, in round-robin order. */
    private final LinkedHashSet<ResponseStream> catchUpQueue = new LinkedHashSet<>();

    /** Callers with a stream that waits for the node's buffers, in round-robin order. */
    private final LinkedHashSet<Caller> callersAwaitingBuffers = new LinkedHashSet<>();

    private final TimeSlicer<ResponseStream> catchUpSlicer;
    private int streamCount;
    private long requestBytes;

    // Of the consecutive refusals of resumptions.
    private boolean isRefusingResumptions;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    public StreamTable(ServiceContext context, NamespaceOptions options, NamespaceState state, HistoryPins pins) {
        this.context = context;
        this.state = state;
        this.watches = new Watches(context, options, state, pins);
        this.electionStreams = new ElectionStreams(state);
        this.ownerStreams = new ShardOwnerStreams(state);
        this.catchUpSlicer = new TimeSlicer<>(context, catchUpQueue, () -> !state.isSuspended(), this::runCatchUpStep);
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
        // A session without its stream of grants would hold elections that it does not know of.
        int maxStreamCount = request.hasWatchGrants() ? 2 * MAX_STREAM_COUNT : MAX_STREAM_COUNT;
        if (streamCount >= maxStreamCount) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED, "the namespace has its limit of " + maxStreamCount + " streams");
        }
        // A client reopens an established stream without a timeout.
        boolean isResumed = request.getTimeoutMillis() == 0;
        String shortage = request.hasWatchGrants() ? null : context.findStreamShortage(isResumed);
        if (isResumed && !request.hasWatchGrants()) {
            checkResumptionTimeout(shortage);
        }
        if (shortage != null) {
            throw RequestException.newOverloaded(shortage);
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
        stream.isBulk = request.hasWatch() || request.hasObserveShardSet();
        stream.requestBytes = request.getSerializedSize();
        requestBytes += stream.requestBytes;
        context.setStreamUsage(streamCount, requestBytes);
        return stream;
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
            // Only a watch has a small first response.
            stream.isStartDeferred = !(stream instanceof Watches.Watch) && !canSend(stream);
            if (stream.isStartDeferred) {
                stream.isBehind = true;
            } else {
                stream.start();
            }
        } catch (RequestException exception) {
            failStream(stream, exception.getFailure());
            return;
        }
        scheduleCatchUp(stream);
        catchUpSlicer.drainQueue();
    }

    public void removeStream(ResponseStream stream) {
        Map<Long, ResponseStream> streams = requireNonNull(streamsByCaller.get(stream.caller));
        streams.remove(stream.requestId);
        if (streams.isEmpty()) {
            streamsByCaller.remove(stream.caller);
        }
        streamCount--;
        requestBytes -= stream.requestBytes;
        context.setStreamUsage(streamCount, requestBytes);
        catchUpQueue.remove(stream);
        stream.stop();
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
        callersAwaitingBuffers.remove(caller);
    }

    public void onCallerWritable(Caller caller) {
        copyStreams(caller).forEach(this::scheduleCatchUp);
        catchUpSlicer.drainQueue();
    }

    /** No notification reports that the node's buffers are free again, so each tick calls this. */
    public void resumeStreamsAwaitingBuffers() {
        for (int count = callersAwaitingBuffers.size(); count > 0 && !callersAwaitingBuffers.isEmpty(); count--) {
            if (!callersAwaitingBuffers.getFirst().hasBufferCapacity()) {
                return;
            }
            onCallerWritable(callersAwaitingBuffers.removeFirst());
        }
    }

    /** Bounds the delay of a lost notification. */
    public void resumePausedStreams() {
        for (Caller caller : List.copyOf(streamsByCaller.keySet())) {
            if (caller.isWritable()) {
                onCallerWritable(caller);
            }
        }
    }

    public void reportProgress() {
        watches.reportProgress();
    }

    private void scheduleCatchUp(ResponseStream stream) {
        if (stream.isBehind) {
            catchUpQueue.add(stream);
            stream.onCatchUpScheduled();
        }
    }

    /** If this returns false, a notification or a tick resumes the stream. */
    private boolean canSend(ResponseStream stream) {
        if (!stream.caller.isWritable()) {
            return false;
        }
        if (stream.isBulk && !stream.caller.hasBufferCapacity()) {
            callersAwaitingBuffers.add(stream.caller);
            return false;
        }
        return true;
    }

    private void runCatchUpStep(ResponseStream stream) {
        if (stream.isBehind && canSend(stream)) {
            try {
                if (stream.isStartDeferred) {
                    stream.isStartDeferred = false;
                    stream.isBehind = false;
                    stream.start();
                } else {
                    stream.catchUp();
                }
                scheduleCatchUp(stream);
            } catch (RequestException exception) {
                failStream(stream, exception.getFailure());
            }
        }
    }

    public void onSuspended() {
        watches.markAffectedGroups(state.keys.history.getChangeCount() - state.keys.getCommittedChangeCount());
    }

    public void onApplied(Effects effects) {
        if (watches.isRevisionLarge(effects.keyChangeCount)) {
            watches.publishLargeRevision(effects.keyChangeCount, this::scheduleCatchUp);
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
        if (!effects.grants.changedElections.isEmpty() || effects.grants.replacedSession != null) {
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
        catchUpSlicer.drainQueue();
    }
}
