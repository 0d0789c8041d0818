package io.viewstamp.client.internal.session;

import com.google.protobuf.ByteString;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Session;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.call.NamespaceChannel;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.core.runtime.RenewalGrid;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.protocol.ShardLoadReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Renews the sessions of one namespace at the times of the client's {@link RenewalGrid}, whether or not earlier renewals are
 * answered. Sessions with one TTL share a request.
 */
public final class SessionKeeper {
    /** Between the renewals of a session whose shard loads do not fit into one. */
    private static final long LOAD_REPORT_DELAY_NANOS = 100 * Durations.MILLISECOND_NANOS;

    private final ClientContext context;
    private final NamespaceChannel channel;
    private final Function<DefaultSession, SessionShards> shardsFactory;
    private final @Nullable SessionRegistrar registrar;
    private final Map<DefaultSession, ReportExitRequest> registrations = new HashMap<>(0);
    private final DeadlineTimer deadlineTimer;
    private final Map<DefaultSession, Schedule> schedules = new LinkedHashMap<>();

    private static final class Schedule {
        long dueNanos;

        /** The first send of the latest acknowledged renewal, or of the session's opening. */
        long acknowledgedSendNanos;
    }

    public SessionKeeper(
            ClientContext context,
            NamespaceChannel channel,
            @Nullable SessionRegistrar registrar,
            Function<DefaultSession, SessionShards> shardsFactory) {
        this.registrar = registrar;
        this.shardsFactory = shardsFactory;
        this.context = context;
        this.channel = channel;
        this.deadlineTimer = new DeadlineTimer(context.getRuntime(), this::runTimer);
    }

    SessionShards createShards(DefaultSession session) {
        return shardsFactory.apply(session);
    }

    public List<DefaultSession> listSessions() {
        return List.copyOf(schedules.keySet());
    }

    /** Callable from any thread. */
    public CompletableFuture<Session> openSession(DefaultRawNamespace namespace, long ttlMillis) {
        ClientFuture<Session> future = new ClientFuture<>(context.getResultExecutor());
        if (context.refusesNewSessions()) {
            future.fail(Failures.CLIENT_CLOSED);
            return future;
        }
        context.startLossThread();
        // A retry may return the stored result of the first attempt, so the TTL counts from before that attempt.
        long firstSendNanos = context.getNowNanos();
        ByteString secret = registrar == null ? ByteString.EMPTY : registrar.createSecret();
        ByteString secretHash = secret.isEmpty() ? secret : ByteString.copyFrom(SessionSecrets.computeHash(secret));
        Command command = Command.newBuilder()
                .setOpenSession(
                        OpenSessionRequest.newBuilder().setTtlMillis(ttlMillis).setSecretHash(secretHash))
                .build();
        Completion completion = Completion.of(
                response -> {
                    DefaultSession session = new DefaultSession(
                            namespace, this, response.getWrite().getSession(), firstSendNanos);
                    channel.setGroupEndListener(
                            failure -> listSessions().forEach(ended -> ended.end(LossReason.SESSION_ENDED, failure)));
                    addSchedule(session, firstSendNanos);
                    registerSession(session, secret);
                    future.runUnlessDelivered(() -> context.runOnLoop(session::startClose));
                    if (context.refusesNewSessions()) {
                        session.startClose();
                    }
                    future.succeed(session);
                },
                future::fail);
        namespace.submitCall(Call.createWrite(channel, command, completion), command, completion);
        return future;
    }

    private void registerSession(DefaultSession session, ByteString secret) {
        if (registrar != null) {
            ReportExitRequest report = ReportExitRequest.newBuilder()
                    .setNamespace(channel.getName())
                    .setGroupId(session.getGroupId())
                    .setSession(session.getReference())
                    .setSecret(secret)
                    .build();
            registrations.put(session, report);
            registrar.registerSession(report);
        }
    }

    void removeSession(DefaultSession session) {
        ReportExitRequest report = registrations.remove(session);
        if (registrar != null && report != null) {
            registrar.unregisterSession(report);
        }
        schedules.remove(session);
        if (schedules.isEmpty()) {
            deadlineTimer.cancel();
        }
    }

    private void addSchedule(DefaultSession session, long firstSendNanos) {
        Schedule schedule = new Schedule();
        schedule.acknowledgedSendNanos = firstSendNanos;
        schedule.dueNanos = getNextDueNanos(firstSendNanos, session.getTtlNanos());
        schedules.put(session, schedule);
        deadlineTimer.wakeAt(schedule.dueNanos);
    }

    private long getNextDueNanos(long timeNanos, long ttlNanos) {
        return context.getRuntime().getRenewalGrid().getNextDueNanos(timeNanos, ttlNanos);
    }

    private void runTimer() {
        long nowNanos = context.getNowNanos();
        Map<Long, RenewalBatch> batchesByTtl = new LinkedHashMap<>(2);
        List<RenewalBatch> batches = new ArrayList<>(1);
        schedules.forEach((session, schedule) -> {
            if (schedule.dueNanos <= nowNanos) {
                schedule.dueNanos = getNextDueNanos(nowNanos, session.getTtlNanos());
                List<ShardLoadReport> reports = session.getShards().takeLoadReports();
                RenewalBatch batch = batchesByTtl.get(session.getTtlNanos());
                while (batch == null || !batch.tryAddSession(session, reports)) {
                    batch = new RenewalBatch();
                    batchesByTtl.put(session.getTtlNanos(), batch);
                    batches.add(batch);
                }
                batch.acknowledgedSendNanos = Math.min(batch.acknowledgedSendNanos, schedule.acknowledgedSendNanos);
            }
            deadlineTimer.wakeAt(schedule.dueNanos);
        });
        batches.forEach(batch -> renewBatch(batch, nowNanos));
        for (DefaultSession session : listSessions()) {
            if (session.checkDeadline(nowNanos)) {
                deadlineTimer.wakeAt(session.getCoreDeadlineNanos());
            }
        }
    }

    /** The call ends when the next is due, since an acknowledgement is worth less the older its first send. */
    private void renewBatch(RenewalBatch batch, long firstSendNanos) {
        DefaultSession first = batch.sessions.get(0);
        long oldestDueNanos = getNextDueNanos(batch.acknowledgedSendNanos, first.getTtlNanos());
        Call.createRenewal(
                        channel,
                        () -> createAttempt(batch.request, oldestDueNanos),
                        first.getTtlNanos(),
                        response -> extendDeadlines(batch.sessions, response.getRenewSessions(), firstSendNanos))
                .pinToGroup(first.getGroupId())
                .withDeadline(getNextDueNanos(firstSendNanos, first.getTtlNanos()))
                .start();
    }

    private Request.Builder createAttempt(RenewSessionsRequest.Builder request, long oldestDueNanos) {
        long delayMillis = Math.max(0, context.getNowNanos() - oldestDueNanos) / Durations.MILLISECOND_NANOS;
        return Request.newBuilder()
                .setRenewSessions(request.setDelayMillis((int) Math.min(delayMillis, Integer.MAX_VALUE)));
    }

    /** Also for a renewal that has been replaced: it has kept its sessions, and with them their grants, alive. */
    private void extendDeadlines(List<DefaultSession> batch, RenewSessionsResponse response, long firstSendNanos) {
        for (int index = 0; index < batch.size(); index++) {
            DefaultSession session = batch.get(index);
            Schedule schedule = schedules.get(session);
            if (response.getTtlMillis(index) <= 0) {
                session.end(LossReason.SESSION_ENDED, session.createEndedFailure());
            } else if (schedule != null) {
                schedule.acknowledgedSendNanos = Math.max(schedule.acknowledgedSendNanos, firstSendNanos);
                session.extendDeadline(firstSendNanos);
                long nowNanos = context.getNowNanos();
                if (session.getCoreDeadlineNanos() > nowNanos) {
                    deadlineTimer.wakeAt(session.getCoreDeadlineNanos());
                    scheduleLoadReport(session, schedule, nowNanos);
                }
            }
        }
    }

    private void scheduleLoadReport(DefaultSession session, Schedule schedule, long nowNanos) {
        if (session.getShards().hasUnsentLoads()) {
            schedule.dueNanos = Math.min(schedule.dueNanos, nowNanos + LOAD_REPORT_DELAY_NANOS);
            deadlineTimer.wakeAt(schedule.dueNanos);
        }
    }
}
