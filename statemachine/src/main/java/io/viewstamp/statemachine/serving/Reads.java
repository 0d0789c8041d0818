package io.viewstamp.statemachine.serving;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.ListShardSetsResponse;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.GetBatch;
import io.viewstamp.statemachine.commands.Transaction;
import io.viewstamp.statemachine.keys.KeyReader;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.PageRead;
import io.viewstamp.statemachine.log.ApplyQueue;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.shards.ShardSet;
import io.viewstamp.statemachine.shards.StoredShardSets;
import io.viewstamp.statemachine.watch.ResponseStream;
import io.viewstamp.statemachine.watch.StreamTable;
import io.viewstamp.statemachine.watch.Watches;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves reads and streams from the state that this replica has executed, once that state is confirmed as current. */
final class Reads {
    private static final int MAX_UNCONFIRMED_REQUESTS = 65_536;
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The namespace's info names and sums all sets. */
    private static final int MAX_UNSLICED_SHARD_SET_COUNT = 64;

    /** A request that waits for a confirmation; {@code stream} is the one that it opens or refers to. */
    private record UnconfirmedRequest(
            ClientRequest request, Caller caller, @Nullable ResponseStream stream) {}

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final HistoryPins pins;

    /** Throws unless this replica is the serving primary. */
    private final Supplier<WriteProcessor> primary;

    private final StreamTable streams;
    private final Scans scans;
    private final ArrayDeque<UnconfirmedRequest> unconfirmedRequests = new ArrayDeque<>();
    private final Runnable confirmationAction;
    private long lastProbeNanos;
    private boolean isStopped;

    Reads(
            ServiceContext context,
            NamespaceOptions options,
            NamespaceState state,
            HistoryPins pins,
            ApplyQueue applyQueue,
            Supplier<WriteProcessor> primary) {
        this.context = context;
        this.options = options;
        this.state = state;
        this.pins = pins;
        this.primary = primary;
        this.streams = new StreamTable(context, options, state, pins);
        this.scans = new Scans(context, options, state, pins, applyQueue);
        Runnable answerAction = this::answerOldestRequest;
        this.confirmationAction = () -> applyQueue.runReadAfterEntries(answerAction);
        this.lastProbeNanos = context.getNanoTime();
    }

    /** Handles a valid request that does not need the primary. */
    void handle(ClientRequest request, Caller caller) {
        if (GroupService.isStreamControl(request)) {
            controlStream(request, caller);
            return;
        }
        int waitingCount = unconfirmedRequests.size() + scans.getScanCount();
        if (waitingCount >= MAX_UNCONFIRMED_REQUESTS) {
            throw RequestException.newOverloaded(
                    waitingCount + " requests are waiting for a quorum confirmation or a scan");
        }
        awaitConfirmation(
                request,
                caller,
                GroupService.opensStream(request) ? streams.addStream(request.toMessage(), caller) : null);
    }

    private void controlStream(ClientRequest request, Caller caller) {
        ResponseStream stream = streams.findStream(caller, request.id());
        if (stream != null && request.toMessage().hasCancelStream()) {
            streams.removeStream(stream);
        } else if (stream instanceof Watches.Watch && unconfirmedRequests.size() < 2 * MAX_UNCONFIRMED_REQUESTS) {
            // A failure would end the watch, so a request for progress is dropped under overload.
            awaitConfirmation(request, caller, stream);
        }
    }

    private void awaitConfirmation(ClientRequest request, Caller caller, @Nullable ResponseStream stream) {
        unconfirmedRequests.add(new UnconfirmedRequest(request, caller, stream));
        context.awaitCurrentState(confirmationAction);
    }

    private void answerOldestRequest() {
        if (isStopped) {
            return;
        }
        UnconfirmedRequest confirmed = unconfirmedRequests.remove();
        if (!(confirmed.request() instanceof ClientRequest.General)) {
            answerGets(confirmed.request(), confirmed.caller());
            return;
        }
        Request request = confirmed.request().toMessage();
        ResponseStream stream = confirmed.stream();
        if (stream == null && !tryPassBarrier(request, confirmed.caller())) {
            return;
        }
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
            scans.addScan(request, confirmed.caller(), reader -> startRead(request, confirmed.caller(), reader));
        } else {
            answerRead(confirmed);
        }
    }

    /**
     * Returns false after it has sent a refusal. A confirmation outlasts view changes, so this replica may have become a
     * backup, which knows no tickets, since the read arrived.
     */
    private boolean tryPassBarrier(Request read, Caller caller) {
        try {
            if (read.getReleaseBarrier() != 0) {
                primary.get().getTickets().checkRead(read);
            }
            return true;
        } catch (RequestException exception) {
            caller.sendFailure(read, exception.getFailure());
            return false;
        }
    }

    private boolean isScan(Request request) {
        return switch (request.getBodyCase()) {
            case RANGE ->
                !request.getRange().getRangeEnd().isEmpty()
                        || request.getRange().getRevision() != 0;
            case GET_SESSION -> request.getGetSession().getWithKeys();
            case GET_NAMESPACE_INFO -> state.shardSets.getShardSetCount() > MAX_UNSLICED_SHARD_SET_COUNT;
            case READ_TXN, GET_SHARD_SET, LIST_SHARD_SETS, GET_SETTINGS, LIST_ELECTIONS, LIST_SESSIONS -> true;
            default -> false;
        };
    }

    private boolean mayHaveLargeResponse(Request request) {
        return switch (request.getBodyCase()) {
            case RANGE -> !request.getRange().getRangeEnd().isEmpty();
            case READ_TXN -> mayReturnManyKeys(request.getReadTxn());
            default -> isScan(request);
        };
    }

    private static boolean mayReturnManyKeys(TxnRequest txn) {
        return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
                .anyMatch(operation -> operation.hasTxn()
                        ? mayReturnManyKeys(operation.getTxn())
                        : !operation.getRange().getRangeEnd().isEmpty()
                                && operation.getRange().getLimit() != 1);
    }

    private void answerGets(ClientRequest request, Caller caller) {
        try {
            state.checkActive();
        } catch (RequestException exception) {
            caller.sendFailure(request.id(), exception.getFailure());
            return;
        }
        if (request instanceof GetBatch batch) {
            caller.send(readRecords(batch));
        } else {
            GetBatch batch = new GetBatch();
            int index = batch.addGet((ClientRequest.Get) request);
            caller.send(readRecords(batch).createResponse(index, request.id()));
        }
    }

    private GetBatch.Result readRecords(GetBatch batch) {
        for (int index = 0; index < batch.getSize(); index++) {
            readRecord(state.keys, batch, index);
        }
        return batch.createResult();
    }

    static void readRecord(KeyStore keys, GetBatch batch, int index) {
        byte[] record = keys.tree.get(batch.getKeyBytes(), batch.getKeyOffset(index), batch.getKeyOffset(index + 1));
        batch.setRecord(index, record, keys.getRevision());
    }

    private void answerRead(UnconfirmedRequest read) {
        Request request = read.request().toMessage();
        try {
            ResumableTask<Response.Builder> task = startRead(request, read.caller(), state.keys.liveReader);
            read.caller()
                    .send(requireNonNull(task.advance(new WorkBudget(Integer.MAX_VALUE)))
                            .setId(request.getId())
                            .build());
        } catch (RequestException exception) {
            read.caller().sendFailure(request, exception.getFailure());
        }
    }

    private ResumableTask<Response.Builder> startRead(Request request, Caller caller, KeyReader reader) {
        Response.Builder response = Response.newBuilder();
        if (!request.hasGetNamespaceInfo()) {
            state.checkActive();
            FeatureUpgrade.checkRequest(request, state.featureLevel, context);
        }
        if (mayHaveLargeResponse(request) && !caller.isWritable()) {
            throw RequestException.newOverloaded("the connection has not read its earlier responses");
        }
        return switch (request.getBodyCase()) {
            case RANGE ->
                new PageRead(reader, request.getRange(), state.settings).mapResult(page -> {
                    pins.onPageRead(request.getRange(), page);
                    return response.setRange(page);
                });
            case READ_TXN -> new Transaction(state, reader, request.getReadTxn()).mapResult(response::setReadTxn);
            case GET_SESSION -> startSessionRead(request.getGetSession(), reader);
            default -> _ -> readInOneStep(request, response);
        };
    }

    private ResumableTask<Response.Builder> startSessionRead(GetSessionRequest request, KeyReader reader) {
        Session session = state.sessions.getSession(request.getSessionId(), 0);
        SessionInfo.Builder info = state.describeSession(session, primary.get().getRemainingMillis(session));
        if (request.getWithKeys()) {
            Collection<ByteString> keys = state.keys.getSessionKeys(session.id);
            if (keys.size() > options.recordsPerStep()) {
                return new SessionKeysRead(
                        reader.getTree(), info, keys, context.getHistoryLimits().pinnedBytes());
            }
            info.addAllKeys(keys);
        }
        return _ -> Response.newBuilder().setGetSession(info);
    }

    private Response.Builder readInOneStep(Request request, Response.Builder response) {
        long revision = state.keys.getRevision();
        return switch (request.getBodyCase()) {
            case GET_NAMESPACE_INFO ->
                response.setGetNamespaceInfo(state.getInfo(context.getNanoTime(), true).toBuilder()
                        .setGroupId(context.getRoute().getGroupId()));
            case GET_LEADER ->
                response.setLeader(
                        state.elections.getLeaderInfo(request.getGetLeader().getElection(), revision));
            case GET_SHARD_SET -> response.setGetShardSet(describeShardSet(request.getGetShardSet(), revision));
            case LIST_SHARD_SETS ->
                response.setListShardSets(ListShardSetsResponse.newBuilder()
                        .setRevision(revision)
                        .addAllShardSets(state.shardSets.getSummaries()));
            case GET_SETTINGS -> response.setGetSettings(exportSettings(state));
            case LIST_ELECTIONS ->
                response.setListElections(
                        state.elections.listElections(request.getListElections().getAfterElection(), revision));
            case LIST_SESSIONS ->
                response.setListSessions(SessionLister.listSessions(state, request.getListSessions()));
            default -> throw new IllegalArgumentException("body=" + request.getBodyCase() + " is not a read");
        };
    }

    static NamespaceSettings exportSettings(NamespaceState state) {
        return NamespaceSettings.newBuilder()
                .setQuotaBytes(state.quotaBytes)
                .setConfiguration(state.configuration)
                .addAllShardSets(StoredShardSets.exportSets(state.shardSets))
                .build();
    }

    private ShardSetInfo describeShardSet(GetShardSetRequest request, long revision) {
        ShardSet shardSet = state.shardSets.getShardSet(request.getShardSet());
        return request.getWithStatistics()
                ? primary.get().getPlanScheduler().addStatistics(shardSet, shardSet.toInfo(revision))
                : shardSet.toInfo(revision);
    }

    void beforeApplyStep() {
        scans.freezeStartedScans();
    }

    void afterApplyStep() {
        if (state.isSuspended()) {
            streams.onSuspended();
        } else {
            streams.onApplied(state.effects);
            scans.resumeScans();
        }
    }

    /** A periodic confirmation lets a replica that is cut off notice it, and end its streams. */
    void tick() {
        streams.resumeStreamsAwaitingBuffers();
        if (!streams.isEmpty() && state.isActive() && context.getNanoTime() - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
            lastProbeNanos = context.getNanoTime();
            streams.resumePausedStreams();
            context.awaitCurrentState(streams::reportProgress);
        }
    }

    long getTickDelayMillis() {
        if (streams.hasCallersAwaitingBuffers()) {
            return 0;
        }
        return streams.isEmpty() || !state.isActive()
                ? Long.MAX_VALUE
                : TimeUnit.NANOSECONDS.toMillis(lastProbeNanos + PROBE_INTERVAL_NANOS - context.getNanoTime());
    }

    void onCallerClosed(Caller caller) {
        streams.onCallerClosed(caller);
    }

    void onCallerWritable(Caller caller) {
        streams.onCallerWritable(caller);
    }

    /** Fails every open read and stream. */
    void stop(Failure failure) {
        isStopped = true;
        for (UnconfirmedRequest unconfirmed : unconfirmedRequests) {
            if (unconfirmed.stream() == null) {
                unconfirmed.caller().sendFailure(unconfirmed.request().id(), failure);
            }
        }
        scans.failAllScans(failure);
        streams.failAllStreams(failure);
    }
}
