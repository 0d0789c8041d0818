package io.viewstamp.statemachine;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.ListSessionsResponse;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.SessionList;
import io.viewstamp.statemachine.format.Settings;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests for one period as primary, and owns all state that is not replicated. An answer comes from the
 * request alone, from a log entry, or from the state at the moment of a quorum confirmation.
 */
final class Primary {
    private static final int MAX_UNCONFIRMED_REQUESTS = 65_536;
    private static final int OVERLOAD_RETRY_DELAY_MILLIS = 10;
    private static final long PROBE_INTERVAL_MILLIS = 1000;

    /** A request that waits for a confirmation; {@code stream} is the one that it opens or refers to. */
    private record UnconfirmedRequest(
            Request request, Caller caller, @Nullable ResponseStream stream) {}

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final LogWriter log;
    private final ServingClock clock;
    private final SessionTimers sessionTimers;
    private final Compactor compactor;
    private final StreamTable streams;

    /**
     * Confirmed reads whose cost depends on the state; one confirmation may release thousands. A read that waits here
     * stays linearizable, because the state that it sees is committed and no older than that at its confirmation.
     */
    private final ArrayDeque<UnconfirmedRequest> scans = new ArrayDeque<>(0);

    private final TimeSlicer<UnconfirmedRequest> scanSlicer;
    private final ArrayDeque<UnconfirmedRequest> unconfirmedRequests = new ArrayDeque<>();
    private final Runnable confirmationAction = this::answerOldestRequest;
    private final LongOpenHashSet endingHoldIds = new LongOpenHashSet();

    /** Revocations and seals in the log that are not applied yet. */
    private int pendingRevocationCount;

    private long lastProbeMillis;
    private long lastProgressMillis;

    Primary(ServiceContext context, NamespaceOptions options, NamespaceState state) {
        this.context = context;
        this.options = options;
        this.state = state;
        this.log = new LogWriter(context, SessionTimers.createFirstEntry(state.sessions));
        this.clock = new ServingClock(context, state.sessions.servingClockMillis);
        this.sessionTimers = new SessionTimers(state.sessions, clock, log);
        this.compactor = new Compactor(state.keys, options, clock, log);
        this.streams = new StreamTable(context, state);
        this.scanSlicer = new TimeSlicer<>(context, scans, this::answerRead);
        this.lastProbeMillis = clock.getMillis();
        this.lastProgressMillis = lastProbeMillis;
    }

    void handle(Request request, Caller caller) {
        try {
            RequestValidator.validate(request, caller);
            switch (request.getBodyCase()) {
                case WRITE -> submitWrite(request, caller);
                case RENEW_SESSIONS -> {
                    sessionTimers.extendDeadlines(request.getRenewSessions().getSessionsList());
                    checkConfirmationCapacity(2 * MAX_UNCONFIRMED_REQUESTS);
                    awaitConfirmation(request, caller, null);
                }
                case WATCH, OBSERVE_LEADER, WATCH_GRANTS -> {
                    checkConfirmationCapacity(MAX_UNCONFIRMED_REQUESTS);
                    awaitConfirmation(request, caller, streams.addStream(request, caller));
                }
                case CANCEL_STREAM, REQUEST_PROGRESS -> controlStream(request, caller);
                default -> {
                    checkConfirmationCapacity(MAX_UNCONFIRMED_REQUESTS);
                    awaitConfirmation(request, caller, null);
                }
            }
        } catch (RequestException exception) {
            sendFailure(request, caller, exception.getFailure());
        }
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

    private void submitWrite(Request request, Caller caller) {
        Command command = request.getWrite().getCommand();
        LogEntry.Builder entry = LogEntry.newBuilder().setWrite(request.getWrite());
        if (command.hasActivate()) {
            entry.setSettings(Settings.newBuilder()
                    .setMaxClientCount(options.maxClientCount())
                    .setMaxCachedResultBytes(options.maxCachedResultBytes())
                    .setMaxResponseBytes(options.maxResponseBytes()));
        }
        submitEntry(entry, request, caller);
        pendingRevocationCount += isRevocation(command) ? 1 : 0;
    }

    private static boolean isRevocation(Command command) {
        return command.hasRevokeSession() || command.hasSeal();
    }

    private void submitEntry(LogEntry.Builder entry, Request request, Caller caller) {
        if (!log.submit(entry.build(), request, caller)) {
            throw newOverloadedException("the log is full or the group is reconfiguring");
        }
    }

    private void checkConfirmationCapacity(int maxCount) {
        int waitingCount = unconfirmedRequests.size() + scans.size();
        if (waitingCount >= maxCount) {
            throw newOverloadedException(waitingCount + " requests are waiting for a quorum confirmation or a scan");
        }
    }

    private static RequestException newOverloadedException(String message) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.OVERLOADED)
                .setMessage(message)
                .setRetryDelayMillis(OVERLOAD_RETRY_DELAY_MILLIS)
                .build());
    }

    private void awaitConfirmation(Request request, Caller caller, @Nullable ResponseStream stream) {
        unconfirmedRequests.add(new UnconfirmedRequest(request, caller, stream));
        context.confirmPrimary(confirmationAction);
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
        } else if (request.hasRenewSessions()) {
            // The wait after a revocation counts from its commit, so no renewal that follows it may be acknowledged.
            answerRenewal(request, confirmed.caller(), pendingRevocationCount > 0);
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
            case READ_TXN, GET_SHARD_SET, GET_SESSION, LIST_SESSIONS -> true;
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
            sendFailure(request, read.caller(), exception.getFailure());
        }
    }

    private Response.Builder executeRead(Request request, Caller caller) {
        Response.Builder response = Response.newBuilder();
        if (request.hasGetNamespaceInfo()) {
            return response.setGetNamespaceInfo(state.getInfo());
        }
        state.checkActive();
        if (!request.getRange().getRangeEnd().isEmpty() && !caller.isWritable()) {
            throw newOverloadedException("the connection has not read its earlier responses");
        }
        long revision = state.keys.getRevision();
        return switch (request.getBodyCase()) {
            case RANGE -> response.setRange(new Transaction(state).readRange(request.getRange()));
            case READ_TXN -> response.setReadTxn(new Transaction(state).execute(request.getReadTxn()));
            case GET_LEADER ->
                response.setLeader(
                        state.elections.getLeaderInfo(request.getGetLeader().getElection(), revision));
            case GET_SHARD_SET ->
                response.setGetShardSet(state.elections
                        .getShardSet(request.getGetShardSet().getShardSet())
                        .toInfo(revision));
            case GET_SESSION -> response.setGetSession(describeSession(request.getGetSession()));
            case LIST_SESSIONS -> {
                ListSessionsResponse.Builder list =
                        ListSessionsResponse.newBuilder().setRevision(revision);
                state.sessions.getSessions().forEach(session -> list.addSessionIds(session.id));
                yield response.setListSessions(list);
            }
            default -> throw new IllegalArgumentException("body=" + request.getBodyCase() + " is not a read");
        };
    }

    private SessionInfo.Builder describeSession(GetSessionRequest request) {
        Session session = state.sessions.getSession(request.getSessionId(), 0);
        SessionInfo.Builder info = state.describeSession(session, sessionTimers.getRemainingMillis(session));
        return request.getWithKeys() ? info.addAllKeys(state.keys.getSessionKeys(session.id)) : info;
    }

    private void answerRenewal(Request request, Caller caller, boolean forceLogEntry) {
        List<SessionRef> references = request.getRenewSessions().getSessionsList();
        try {
            state.checkActive();
            if (forceLogEntry || sessionTimers.requiresLogEntry(references)) {
                submitEntry(
                        LogEntry.newBuilder()
                                .setRenewSessions(SessionList.newBuilder().addAllSessions(references)),
                        request,
                        caller);
                return;
            }
            RenewSessionsResponse.Builder response =
                    RenewSessionsResponse.newBuilder().setRevision(state.keys.getRevision());
            for (SessionRef reference : references) {
                Session session = state.sessions.findSession(reference);
                response.addTtlMillis(session == null ? 0 : session.ttlMillis);
            }
            caller.send(Response.newBuilder()
                    .setId(request.getId())
                    .setRenewSessions(response)
                    .build());
        } catch (RequestException exception) {
            sendFailure(request, caller, exception.getFailure());
        }
    }

    /** Applies the oldest submitted entry, whose parsed form is still at hand. */
    void apply(long opNumber) {
        LogWriter.Submission submission = log.takeSubmission(opNumber);
        LogEntry entry = submission.entry();
        Response result = state.apply(opNumber, entry);
        pendingRevocationCount -= isRevocation(entry.getWrite().getCommand()) ? 1 : 0;
        if (entry.hasEndHoldId()) {
            endingHoldIds.remove(entry.getEndHoldId());
        }
        sessionTimers.onApplied(entry, state.effects);
        Request request = submission.request();
        Caller caller = submission.caller();
        if (request != null && caller != null) {
            if (request.hasRenewSessions()) {
                answerRenewal(request, caller, false);
            } else {
                caller.send(result.toBuilder().setId(request.getId()).build());
            }
        }
        streams.onApplied(state.effects);
        if (entry.hasExpireSessions()) {
            context.runAtIterationEnd(this::continueExpiry);
        }
    }

    void tick() {
        if (!state.isActive()) {
            return;
        }
        compactor.tick(context.getHistoryLimitBytes());
        sessionTimers.logClockIfDue();
        endElapsedHolds();
        // Probes bound the part of an outage that counts against sessions, and let a cut-off primary end its streams.
        long nowMillis = clock.getMillis();
        long intervalMillis = Math.min(
                sessionTimers.getShortestTtlMillis() / 4, streams.isEmpty() ? Long.MAX_VALUE : PROBE_INTERVAL_MILLIS);
        if (nowMillis - lastProbeMillis >= intervalMillis || sessionTimers.hasOverdueSession()) {
            lastProbeMillis = nowMillis;
            clock.probeQuorum(this::onProbeConfirmed);
        }
    }

    private void continueExpiry() {
        if (sessionTimers.hasOverdueSession()) {
            clock.probeQuorum(this::onProbeConfirmed);
        }
    }

    private void onProbeConfirmed() {
        if (!state.isActive()) {
            return;
        }
        sessionTimers.expireOverdueSessions();
        if (lastProbeMillis - lastProgressMillis >= PROBE_INTERVAL_MILLIS) {
            lastProgressMillis = lastProbeMillis;
            streams.reportProgress();
        }
    }

    private void endElapsedHolds() {
        for (Hold hold : state.elections.getHolds()) {
            if (hold.pollTimer(context.getNanoTime())
                    && !endingHoldIds.contains(hold.id)
                    && log.submit(LogEntry.newBuilder().setEndHoldId(hold.id))) {
                endingHoldIds.add(hold.id);
            }
        }
    }

    void onCallerClosed(Caller caller) {
        streams.onCallerClosed(caller);
    }

    void onCallerWritable(Caller caller) {
        streams.onCallerWritable(caller);
    }

    /** Fails every open request and stream. */
    void stop() {
        Failure notPrimary = Failure.newBuilder()
                .setCode(FailureCode.NOT_PRIMARY)
                .setMessage("this replica is no longer the primary")
                .setRoute(context.getRoute())
                .build();
        Failure outcomeUnknown = notPrimary.toBuilder()
                .setCode(FailureCode.OUTCOME_UNKNOWN)
                .setMessage("the primary stopped serving before the write committed")
                .build();
        for (LogWriter.Submission submission : log.getSubmissions()) {
            Request request = submission.request();
            Caller caller = submission.caller();
            if (request != null && caller != null) {
                sendFailure(request, caller, request.hasWrite() ? outcomeUnknown : notPrimary);
            }
        }
        for (UnconfirmedRequest unconfirmed : unconfirmedRequests) {
            if (unconfirmed.stream() == null) {
                sendFailure(unconfirmed.request(), unconfirmed.caller(), notPrimary);
            }
        }
        scans.forEach(read -> sendFailure(read.request(), read.caller(), notPrimary));
        scans.clear();
        streams.failAllStreams(notPrimary);
    }

    private static void sendFailure(Request request, Caller caller, Failure failure) {
        caller.send(
                Response.newBuilder().setId(request.getId()).setFailure(failure).build());
    }
}
