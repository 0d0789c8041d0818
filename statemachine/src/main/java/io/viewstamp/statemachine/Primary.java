package io.viewstamp.statemachine;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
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

/**
 * Serves writes and sessions for one period as primary, and owns the timers that append entries. A response comes from
 * the request alone, from a log entry, or from the state at the moment of a quorum confirmation.
 */
final class Primary {
    private static final int MAX_UNCONFIRMED_REQUESTS = 131_072;

    private record UnconfirmedRequest(Request request, Caller caller) {}

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final LogWriter log;
    private final ServingClock clock;
    private final SessionTimers sessionTimers;
    private final Compactor compactor;
    private final LoggedTimerQueue timerQueue;
    private final FeatureUpgrade upgrade;
    private final ArrayDeque<UnconfirmedRequest> unconfirmedRequests = new ArrayDeque<>();
    private final Runnable confirmationAction = this::answerOldestRequest;
    private final LongOpenHashSet endingHoldIds = new LongOpenHashSet();

    /** Revocations and seals in the log that are not applied yet. */
    private int pendingRevocationCount;

    private long lastProbeMillis;

    Primary(ServiceContext context, NamespaceOptions options, NamespaceState state, HistoryPins pins) {
        this.context = context;
        this.options = options;
        this.state = state;
        this.log = new LogWriter(context, SessionTimers.createFirstEntry(state.sessions));
        this.clock = new ServingClock(context, state.sessions.servingClockMillis);
        this.sessionTimers = new SessionTimers(state.sessions, clock, log);
        this.compactor = new Compactor(state.keys, pins, options, clock, log);
        this.timerQueue = new LoggedTimerQueue(context, state.shardSets.timers, log);
        this.upgrade = new FeatureUpgrade(context, log, state.featureLevel);
        this.lastProbeMillis = clock.getMillis();
    }

    int getLoggedFeatureLevel() {
        return upgrade.getLoggedLevel();
    }

    /** Handles a valid request for which {@link GroupService#needsPrimary} holds. */
    void handle(Request request, Caller caller) {
        if (request.hasWrite()) {
            submitWrite(request, caller);
            return;
        }
        sessionTimers.extendDeadlines(request.getRenewSessions().getSessionsList());
        if (unconfirmedRequests.size() >= MAX_UNCONFIRMED_REQUESTS) {
            throw RequestException.newOverloaded(
                    MAX_UNCONFIRMED_REQUESTS + " session requests are waiting for a quorum confirmation");
        }
        unconfirmedRequests.add(new UnconfirmedRequest(request, caller));
        context.confirmPrimary(confirmationAction);
    }

    private void submitWrite(Request request, Caller caller) {
        upgrade.raiseLevelIfSupported();
        FeatureUpgrade.checkRequest(request, upgrade.getLoggedLevel(), context);
        Command command = request.getWrite().getCommand();
        LogEntry.Builder entry = LogEntry.newBuilder().setWrite(request.getWrite());
        if (command.hasJoinShardSet() && upgrade.getLoggedLevel() > FeatureLevel.INITIAL) {
            entry.setPreferenceSeed(context.getRoute().getGroupId());
        }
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
            throw RequestException.newOverloaded("the log is full or the group is reconfiguring");
        }
    }

    private void answerOldestRequest() {
        UnconfirmedRequest confirmed = unconfirmedRequests.remove();
        if (confirmed.request().hasRenewSessions()) {
            // The wait after a revocation counts from its commit, so no renewal that follows it may be acknowledged.
            answerRenewal(confirmed.request(), confirmed.caller(), pendingRevocationCount > 0);
        } else {
            describeSession(confirmed.request(), confirmed.caller());
        }
    }

    private void describeSession(Request request, Caller caller) {
        try {
            state.checkActive();
            Session session = state.sessions.getSession(request.getGetSession().getSessionId(), 0);
            SessionInfo.Builder info = state.describeSession(session, sessionTimers.getRemainingMillis(session));
            if (request.getGetSession().getWithKeys()) {
                info.addAllKeys(state.keys.getSessionKeys(session.id));
            }
            caller.send(Response.newBuilder()
                    .setId(request.getId())
                    .setGetSession(info)
                    .build());
        } catch (RequestException exception) {
            caller.sendFailure(request, exception.getFailure());
        }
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
            caller.sendFailure(request, exception.getFailure());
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

        if (entry.hasExpireSessions()) {
            context.runAtIterationEnd(this::continueExpiry);
        }
    }

    void tick() {
        if (!state.isActive()) {
            return;
        }
        upgrade.raiseLevelIfSupported();
        compactor.tick(context.getHistoryLimits());
        sessionTimers.logClockIfDue();
        endElapsedHolds();
        timerQueue.tick();
        // Probes bound the part of an outage that counts against sessions.
        long nowMillis = clock.getMillis();
        long intervalMillis = sessionTimers.getShortestTtlMillis() / 4;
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

    /** Fails every open request. */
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
                caller.sendFailure(request, request.hasWrite() ? outcomeUnknown : notPrimary);
            }
        }
        for (UnconfirmedRequest unconfirmed : unconfirmedRequests) {
            unconfirmed.caller().sendFailure(unconfirmed.request(), notPrimary);
        }
    }
}
