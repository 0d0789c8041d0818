package io.viewstamp.statemachine.serving;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.ReportExitResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.LaggingBackups;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.admission.DeferredRegistrations;
import io.viewstamp.statemachine.admission.ResultEvictor;
import io.viewstamp.statemachine.admission.WriteAdmission;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.codec.KeyWriteResponse;
import io.viewstamp.statemachine.commands.CommandHandlers;
import io.viewstamp.statemachine.commands.LogExecutor;
import io.viewstamp.statemachine.commands.PrimaryInputs;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.format.HoldLimit;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.SessionList;
import io.viewstamp.statemachine.keys.Compactor;
import io.viewstamp.statemachine.log.ApplyQueue;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.LoggedTimerQueue;
import io.viewstamp.statemachine.log.ServingClock;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.planner.PlanScheduler;
import io.viewstamp.statemachine.sessions.LateSessions;
import io.viewstamp.statemachine.sessions.RenewalRecord;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTimers;
import io.viewstamp.statemachine.shards.ShardRequestValidator;
import io.viewstamp.statemachine.tickets.TicketTable;
import io.viewstamp.statemachine.work.WorkBudget;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Serves writes and sessions for one period as primary, and owns the timers that append entries. A response comes from
 * the request alone, from a log entry, or from the state at the moment of a quorum confirmation.
 */
final class WriteProcessor implements PrimaryInputs {
    private static final int MAX_UNCONFIRMED_REQUESTS = 131_072;
    private static final int PROBES_PER_TTL = 4;

    // The compactor runs between ticks once the history has grown by an eighth of its limit, within these bounds.
    private static final int MIN_HISTORY_GROWTH_BYTES = 16 << 10;
    private static final int MAX_HISTORY_GROWTH_BYTES = 2 << 20;

    /** Runs when its confirmation arrives. */
    private final class UnconfirmedRequest implements Runnable {
        final Request request;
        final Caller caller;
        final long arrivalMillis = clock.getMillis();

        UnconfirmedRequest(Request request, Caller caller) {
            this.request = request;
            this.caller = caller;
        }

        @Override
        public void run() {
            unconfirmedRequests.remove(this);
            // The confirmation shows what a probe would.
            lastProbeMillis = Math.max(lastProbeMillis, arrivalMillis);
            if (request.hasReportExit()) {
                answerExitReport(request.getId(), caller, false);
            } else {
                answerConfirmedRenewal(request, caller);
            }
        }
    }

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final LogExecutor executor;
    private final ApplyQueue applyQueue;
    private final LogWriter log;

    private final WriteAdmission admission;
    private final DeferredRegistrations deferredRegistrations;
    private final TicketTable tickets;
    private final ServingClock clock;
    private final SessionTimers sessionTimers;
    private final RenewalRecord renewalRecord;
    private final LateSessions lateSessions;
    private final Compactor compactor;
    private final ResultEvictor resultEvictor;
    private final LoggedTimerQueue timerQueue;
    private final PlanScheduler planScheduler;
    private final FeatureUpgrade upgrade;
    private final Set<UnconfirmedRequest> unconfirmedRequests = new LinkedHashSet<>(0);
    private final LongOpenHashSet endingHoldIds = new LongOpenHashSet();

    // In the log, and not applied yet.
    private final Long2IntOpenHashMap revocationCountsBySessionId = new Long2IntOpenHashMap();
    private int sealAndEvictionCount;

    private long lastProbeMillis;
    private boolean isCompactorTickDue;

    /** The smallest history since the last tick of the compactor. */
    private long compactedHistoryBytes;

    private long maxHistoryGrowthBytes = MIN_HISTORY_GROWTH_BYTES;

    private boolean isStopped;

    WriteProcessor(
            ServiceContext context,
            NamespaceOptions options,
            NamespaceState state,
            LogExecutor executor,
            HistoryPins pins,
            ApplyQueue applyQueue,
            RenewalRecord renewalRecord,
            LaggingBackups laggingBackups) {
        this.context = context;
        this.options = options;
        this.state = state;
        this.executor = executor;
        this.applyQueue = applyQueue;
        this.renewalRecord = renewalRecord;
        this.log = new LogWriter(context, SessionTimers.createFirstEntry(state.sessions, state));
        this.clock = new ServingClock(context, state.sessions.servingClockMillis);
        this.sessionTimers = new SessionTimers(
                state.sessions,
                session -> state.elections.getElections(session).size(),
                state,
                context,
                clock,
                log,
                renewalRecord);
        this.compactor =
                new Compactor(state.keys, pins, options, clock, log, () -> state.configuration.getHistoryMillis());
        this.resultEvictor = new ResultEvictor(context, state, clock, log);
        this.timerQueue = new LoggedTimerQueue(context, state.shardSets.timers, log);
        this.lateSessions = new LateSessions(state.sessions);
        this.planScheduler = new PlanScheduler(context, state, log, sessionTimers);
        this.deferredRegistrations = new DeferredRegistrations(context);
        this.tickets = new TicketTable(context, state.keys);
        this.upgrade = new FeatureUpgrade(context, log, state.featureLevel);
        this.admission = new WriteAdmission(context, state, log, clock, pins, laggingBackups, upgrade::getLoggedLevel);
        this.lastProbeMillis = clock.getMillis();
    }

    @Override
    public boolean wasLateDuringGrant(long sessionId, long token) {
        return lateSessions.wasLateDuringGrant(sessionId, token, clock.getMillis());
    }

    @Override
    public long getGroupId() {
        return context.getRoute().getGroupId();
    }

    @Override
    public NamespaceOptions getOptions() {
        return options;
    }

    @Override
    public int getLoggedFeatureLevel() {
        return upgrade.getLoggedLevel();
    }

    boolean isDelayingPutsForList() {
        return admission.isDelayingPutsForList();
    }

    long getUnappliedCopyBytes() {
        return admission.getUnappliedCopyBytes();
    }

    TicketTable getTickets() {
        return tickets;
    }

    PlanScheduler getPlanScheduler() {
        return planScheduler;
    }

    static boolean canHandle(ClientRequest request) {
        return switch (request.getBodyCase()) {
            case WRITE, RENEW_SESSIONS, REPORT_EXIT, ACQUIRE_TICKET, RETURN_TICKET -> true;
            default -> false;
        };
    }

    /** Handles a valid request for which {@link #canHandle} holds. Returns false if it is a write that must wait. */
    boolean tryHandle(ClientRequest request, Caller caller) {
        switch (request.getBodyCase()) {
            case WRITE -> {
                return trySubmitWrite(request, caller);
            }
            case REPORT_EXIT -> reportExit(request.toMessage(), caller);
            case ACQUIRE_TICKET -> grantTicket(request.toMessage(), caller);
            case RETURN_TICKET -> {
                tickets.returnTicket(request.toMessage().getReturnTicket());
                caller.send(Response.newBuilder()
                        .setId(request.id())
                        .setReturnTicket(Empty.getDefaultInstance())
                        .build());
            }
            default -> renewSessions(request.toMessage(), caller, request instanceof ClientRequest.NotedRenewal);
        }
        return true;
    }

    /** Needs no quorum confirmation, because a deposed primary cannot commit the release. */
    private void grantTicket(Request request, Caller caller) {
        upgrade.raiseLevelIfSupported(state.isActive());
        if (upgrade.getLoggedLevel() < FeatureLevel.RELEASE_TICKETS) {
            // The etcd calls through a node of 0.3.0 have no release_barrier.
            throw new RequestException(
                    FailureCode.UNSUPPORTED,
                    "acquire_ticket needs feature_level=" + FeatureLevel.RELEASE_TICKETS + ", and the namespace has "
                            + upgrade.getLoggedLevel());
        }
        caller.send(Response.newBuilder()
                .setId(request.getId())
                .setAcquireTicket(tickets.grantTicket(request))
                .build());
    }

    private void renewSessions(Request request, Caller caller, boolean isNoted) {
        sessionTimers.extendDeadlines(request.getRenewSessions());
        lateSessions.recordRenewal(request.getRenewSessions(), state.keys.getRevision(), clock.getMillis());
        planScheduler.onRenewed(request.getRenewSessions());
        if (isNoted) {
            renewalRecord.recordRenewal(request.getRenewSessions().getSessionsList());
            answerConfirmedRenewal(request, caller);
        } else {
            answerAfterConfirmation(request, caller);
        }
    }

    /**
     * A session's hash never changes, so the secret is checked here and stays out of the log. A report without the secret
     * costs no log entry. Its answer waits for a quorum, because a deposed primary may not know the session.
     */
    private void reportExit(Request request, Caller caller) {
        ReportExitRequest report = request.getReportExit();
        Session session = state.sessions.findSession(report.getSession());
        if (session != null
                && report.getGroupId() == getGroupId()
                && report.getSession().getGeneration() == session.generation
                && session.hasSecret(report.getSecret())) {
            submitEntry(
                    LogEntry.newBuilder()
                            .setExpireSessions(SessionList.newBuilder()
                                    .addSessions(report.getSession())
                                    .setExited(upgrade.getLoggedLevel() >= FeatureLevel.ABSENT_CRASH_LOOPS)),
                    request,
                    caller);
        } else {
            answerAfterConfirmation(request, caller);
        }
    }

    private static void answerExitReport(long requestId, Caller caller, boolean hasEnded) {
        caller.send(Response.newBuilder()
                .setId(requestId)
                .setReportExit(ReportExitResponse.newBuilder().setEnded(hasEnded))
                .build());
    }

    private void answerAfterConfirmation(Request request, Caller caller) {
        if (unconfirmedRequests.size() >= MAX_UNCONFIRMED_REQUESTS) {
            throw RequestException.newOverloaded(
                    MAX_UNCONFIRMED_REQUESTS + " session requests are waiting for a quorum confirmation");
        }
        UnconfirmedRequest unconfirmed = new UnconfirmedRequest(request, caller);
        unconfirmedRequests.add(unconfirmed);
        confirmRenewal(request.getRenewSessions().getSessionsList(), unconfirmed);
    }

    /** Uses the logged level, because a backup may apply that level, and start its record, before this replica does. */
    private void confirmRenewal(List<SessionRef> references, Runnable action) {
        if (upgrade.getLoggedLevel() >= FeatureLevel.RENEWAL_RECORDS) {
            context.confirmNote(sessionTimers.noteRenewal(references), action);
        } else {
            context.confirmPrimary(action);
        }
    }

    private boolean trySubmitWrite(ClientRequest decoded, Caller caller) {
        upgrade.raiseLevelIfSupported(state.isActive());
        Failure ticketRefusal = tickets.admitWrite(decoded, upgrade.getLoggedLevel());
        if (decoded instanceof ClientRequest.Put put
                && ticketRefusal == null
                && !deferredRegistrations.containsClient(put.write().clientId())
                && resultEvictor.getUnloggedTimeoutMillis(put.write().clientId(), put.timeoutMillis()) == 0
                && admission.tryAdmitKeyWrite(put.write(), caller)) {
            checkSubmitted(log.submit(put, caller));
            resultEvictor.keepResults(put.write().clientId(), put.timeoutMillis());
            admission.onAppended(log.getLastOpNumber());
            tickets.onAppended(put, log.getLastOpNumber());
            return true;
        }
        Request request = decoded.toMessage();
        FeatureUpgrade.checkRequest(request, upgrade.getLoggedLevel(), context);
        Command command = request.getWrite().getCommand();
        long clientId = request.getWrite().getClientId();
        if (command.hasRegisterClient() && clientId == 0 && shouldDeferRegistration()) {
            caller.send(Response.newBuilder()
                    .setId(request.getId())
                    .setWrite(CommandResult.newBuilder()
                            .setRevision(state.keys.getRevision())
                            .setClientId(deferredRegistrations.addClient()))
                    .build());
            return true;
        }
        LogEntry.Builder entry = LogEntry.newBuilder()
                .setWrite(request.getWrite())
                .setRegistersClient(deferredRegistrations.containsClient(clientId)
                        && !CommandHandlers.getHandler(command).isLifecycleHandler())
                .setClientTimeoutMillis(resultEvictor.getUnloggedTimeoutMillis(
                        request.getWrite().getClientId(), request.getTimeoutMillis()));
        CommandHandlers.getHandler(command).completeEntry(command, entry, this);
        if (ticketRefusal != null) {
            // The refusal is logged, so that the retry of an executed write still gets its first result.
            entry.setWrite(request.getWrite().toBuilder().setCommand(WriteAdmission.FAILING_COMMAND))
                    .setRefusal(ticketRefusal);
        }
        if (!admission.tryAdmitWrite(entry, caller)) {
            return false;
        }
        checkSubmitted(log.submit(entry.build(), decoded, caller));
        if (entry.getRegistersClient()) {
            deferredRegistrations.removeClient(clientId);
        }
        admission.onAppended(log.getLastOpNumber());
        resultEvictor.keepResults(request.getWrite().getClientId(), request.getTimeoutMillis());
        // A refusal has replaced the command, and the logged one is what apply subtracts.
        countRevocation(entry.getWrite().getCommand(), 1);
        if (ticketRefusal == null) {
            tickets.onAppended(decoded, log.getLastOpNumber());
        }
        return true;
    }

    /** A registration frees nothing, so it must not take the part of the log that is reserved for releases. */
    private boolean shouldDeferRegistration() {
        return state.isActive()
                && upgrade.getLoggedLevel() >= FeatureLevel.DEFERRED_REGISTRATIONS
                && !context.admitsWrite(WritePriority.COORDINATION, 0);
    }

    /**
     * Logs a failing command under the number of an invalid write, so that the writes behind it are in order. If the log has no
     * capacity, their client sends them again.
     */
    void skipRequestNumber(Write write) {
        RequestValidator.validateNumbers(write.getClientId(), write.getRequestNumber(), write.getLowestPendingNumber());
        LogEntry entry = LogEntry.newBuilder()
                .setWrite(write.toBuilder().setCommand(WriteAdmission.FAILING_COMMAND))
                .build();
        if (write.getClientId() != 0 && context.admitsWrite(WritePriority.BULK, entry.getSerializedSize())) {
            log.submit(entry, null, null);
        }
    }

    private void countRevocation(Command command, int increment) {
        if (command.hasSeal() || command.getManageShardSet().hasEvict()) {
            sealAndEvictionCount += increment;
        } else if (command.hasRevokeSession()) {
            long sessionId = command.getRevokeSession().getSessionId();
            revocationCountsBySessionId.addTo(sessionId, increment);
            revocationCountsBySessionId.remove(sessionId, 0);
        }
    }

    /**
     * Returns true if an entry that is not applied yet may change the answer to a renewal. The wait after a revocation
     * counts from its commit, so no renewal that follows it may be acknowledged. And while this replica is behind the
     * commit number, another may already have reported a new session.
     */
    private boolean dependsOnUnappliedEntry(List<SessionRef> references) {
        for (SessionRef reference : references) {
            if (revocationCountsBySessionId.containsKey(reference.getSessionId())
                    || (!applyQueue.isEmpty() && state.sessions.findSession(reference) == null)) {
                return true;
            }
        }
        return sealAndEvictionCount > 0;
    }

    private void submitEntry(LogEntry.Builder entry, Request request, Caller caller) {
        checkSubmitted(log.submit(entry.build(), ClientRequest.fromMessage(request), caller));
    }

    private static void checkSubmitted(boolean submitted) {
        if (!submitted) {
            throw RequestException.newOverloaded("the log is full or the group is reconfiguring");
        }
    }

    long getRemainingMillis(Session session) {
        return sessionTimers.getRemainingMillis(session);
    }

    private void answerConfirmedRenewal(Request request, Caller caller) {
        answerRenewal(
                request,
                caller,
                dependsOnUnappliedEntry(request.getRenewSessions().getSessionsList()));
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
            response.setLoadError(
                    Objects.requireNonNullElse(ShardRequestValidator.findLoadError(request.getRenewSessions()), ""));
            caller.send(Response.newBuilder()
                    .setId(request.getId())
                    .setRenewSessions(response)
                    .build());
        } catch (RequestException exception) {
            caller.sendFailure(request, exception.getFailure());
        }
    }

    /** Applies one step of the oldest submitted entry, whose parsed form is still at hand. */
    void apply(long opNumber, WorkBudget budget) {
        LogWriter.Submission submission = log.getSubmission(opNumber);
        if (submission.keyWrite() != null) {
            applyKeyWrite(submission, submission.keyWrite());
            tickets.onApplied(opNumber);
            tickCompactorIfDue();
            return;
        }
        LogEntry entry = submission.entry();
        Response result = executor.apply(opNumber, entry, budget);
        if (state.isSuspended()) {
            return;
        }
        log.removeOldestSubmission();
        admission.onApplied(
                opNumber, entry.getWrite().getClientId(), entry.getWrite().getRequestNumber());
        tickets.onApplied(opNumber);
        countRevocation(entry.getWrite().getCommand(), -1);
        if (entry.hasEndHoldId()) {
            endingHoldIds.remove(entry.getEndHoldId());
        }
        Command command = entry.getWrite().getCommand();
        if (command.hasRevokeSession() || command.getManageShardSet().hasEvict()) {
            limitHold(opNumber);
        }
        sessionTimers.onApplied(entry, state.effects.openedSessions, state.effects.endedSessions);
        ClientRequest request = submission.request();
        Caller caller = submission.caller();
        if (request != null && caller != null) {
            if (request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS) {
                answerRenewal(request.toMessage(), caller, false);
            } else if (request.getBodyCase() == Request.BodyCase.REPORT_EXIT) {
                answerExitReport(request.id(), caller, !state.effects.endedSessions.isEmpty());
            } else {
                sendResult(request, caller, result);
            }
        }
        planScheduler.onApplied(entry);
        if (entry.hasExpireSessions()) {
            context.runAtIterationEnd(this::continueExpiry);
        }
        tickCompactorIfDue();
    }

    /** Ends the hold of the revocation at {@code opNumber} with the last deadline of its sessions, not after a whole TTL. */
    private void limitHold(long opNumber) {
        Hold hold = state.elections.findHold(opNumber);
        if (hold == null) {
            return;
        }
        long remainingMillis = state.effects.endedSessions.stream()
                .mapToLong(sessionTimers::getRemainingMillis)
                .max()
                .orElseThrow();
        hold.limitTimer(context.getNanoTime(), remainingMillis);
        if (upgrade.getLoggedLevel() >= FeatureLevel.RENEWAL_RECORDS) {
            // If the log is full, only a later primary waits for the whole TTL.
            log.submit(LogEntry.newBuilder()
                    .setHoldLimit(HoldLimit.newBuilder().setHoldId(hold.id).setRemainingMillis(remainingMillis)));
        }
    }

    /**
     * Runs a due tick of the compactor. Called after each entry too, because consecutive long entries leave no tick
     * between them, and a burst can add much to the history.
     */
    private void tickCompactorIfDue() {
        long historyBytes = state.keys.getHistoryHeapBytes();
        compactedHistoryBytes = Math.min(compactedHistoryBytes, historyBytes);
        isCompactorTickDue |= historyBytes - compactedHistoryBytes > maxHistoryGrowthBytes;
        if (isCompactorTickDue && state.isActive() && !state.isSuspended()) {
            isCompactorTickDue = false;
            compactedHistoryBytes = historyBytes;
            HistoryLimits limits = context.getHistoryLimits();
            maxHistoryGrowthBytes =
                    Math.clamp(limits.pinnedBytes() / 8, MIN_HISTORY_GROWTH_BYTES, MAX_HISTORY_GROWTH_BYTES);
            compactor.tick(limits, state.hasFeatureLevel(FeatureLevel.REVISION_ADVANCE));
        }
    }

    private void applyKeyWrite(LogWriter.Submission submission, KeyWrite write) {
        Response result = executor.applyKeyWrite(write);
        admission.onApplied(submission.opNumber(), write.clientId(), write.requestNumber());
        log.removeOldestSubmission();
        ClientRequest request = Objects.requireNonNull(submission.request());
        Caller caller = Objects.requireNonNull(submission.caller());
        if (result == null) {
            caller.send(new KeyWriteResponse(request.id(), state.keys.getRevision(), write.isConditional()));
        } else {
            sendResult(request, caller, result);
        }
    }

    private static void sendResult(ClientRequest request, Caller caller, Response result) {
        caller.send(result.toBuilder().setId(request.id()).build());
    }

    void tick() {
        tickets.expireTickets();
        admission.tick();
        if (!state.isActive()) {
            return;
        }
        upgrade.raiseLevelIfSupported(state.isActive());
        isCompactorTickDue = true;
        tickCompactorIfDue();
        sessionTimers.markLateSessions();
        sessionTimers.logClockIfDue();
        endElapsedHolds();
        timerQueue.tick();
        planScheduler.tick();
        resultEvictor.tick();
        // Probes bound the part of an outage that counts against sessions.
        long nowMillis = clock.getMillis();
        long intervalMillis = sessionTimers.getShortestTtlMillis() / PROBES_PER_TTL;
        if (sessionTimers.hasOverdueSession() || nowMillis - lastProbeMillis >= intervalMillis) {
            lastProbeMillis = nowMillis;
            probeQuorum();
        }
    }

    /** Has one term for each step of {@link #tick}. The serving clock is never fast, so a delay on it is never too long. */
    long getTickDelayMillis() {
        if (!tickets.isEmpty()) {
            return 0;
        } else if (!state.isActive()) {
            return admission.getTickDelayMillis();
        } else if (isCompactorTickDue || upgrade.getLoggedLevel() < FeatureLevel.CURRENT) {
            return 0;
        }
        long delayMillis = Math.min(compactor.getTickDelayMillis(), sessionTimers.getTickDelayMillis());
        for (Hold hold : state.elections.getHolds()) {
            delayMillis = Math.min(delayMillis, hold.getRemainingMillis(context.getNanoTime()));
        }
        delayMillis = Math.min(delayMillis, timerQueue.getTickDelayMillis());
        delayMillis = Math.min(delayMillis, planScheduler.getTickDelayMillis());
        delayMillis = Math.min(delayMillis, resultEvictor.getTickDelayMillis());
        delayMillis = Math.min(delayMillis, admission.getTickDelayMillis());
        long shortestTtlMillis = sessionTimers.getShortestTtlMillis();
        return shortestTtlMillis == Long.MAX_VALUE
                ? delayMillis
                : Math.min(delayMillis, lastProbeMillis + shortestTtlMillis / PROBES_PER_TTL - clock.getMillis());
    }

    private void continueExpiry() {
        if (!isStopped && sessionTimers.hasOverdueSession()) {
            probeQuorum();
        }
    }

    /** The empty note keeps the clocks of the backups' renewal records running. */
    private void probeQuorum() {
        clock.probeQuorum(action -> confirmRenewal(List.of(), action), this::onProbeConfirmed);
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
        isStopped = true;
        planScheduler.stop();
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
            ClientRequest request = submission.request();
            Caller caller = submission.caller();
            if (request != null && caller != null) {
                caller.sendFailure(
                        request.id(), request.getBodyCase() == Request.BodyCase.WRITE ? outcomeUnknown : notPrimary);
            }
        }
        for (UnconfirmedRequest unconfirmed : unconfirmedRequests) {
            unconfirmed.caller.sendFailure(unconfirmed.request, notPrimary);
        }
    }
}
