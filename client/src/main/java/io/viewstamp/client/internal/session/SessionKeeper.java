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
 * Renews the sessions of one namespace, in batches and with one timer. A session is due after a third of its TTL;
 * sessions that are at least half-way there join the batch, which aligns their schedules.
 */
public final class SessionKeeper {
    private static final long FAILURE_DELAY_NANOS = 50 * Durations.MILLISECOND_NANOS;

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
        /** {@link Durations#NEVER} while a renewal is pending. */
        long dueNanos;

        /** The first send since the last acknowledgement. */
        long tryingSinceNanos = Durations.NEVER;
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
                    schedules.put(session, new Schedule());
                    registerSession(session, secret);
                    scheduleRenewal(session, firstSendNanos + session.getTtlNanos() / 3);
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

    private void scheduleRenewal(DefaultSession session, long dueNanos) {
        Schedule schedule = schedules.get(session);
        if (schedule != null) {
            schedule.dueNanos = dueNanos;
            deadlineTimer.wakeAt(dueNanos);
        }
    }

    private void runTimer() {
        long nowNanos = context.getNowNanos();
        boolean anyDue = schedules.values().stream().anyMatch(schedule -> schedule.dueNanos <= nowNanos);
        List<DefaultSession> batch = new ArrayList<>();
        schedules.forEach((session, schedule) -> {
            if (anyDue && schedule.dueNanos <= nowNanos + session.getTtlNanos() / 6) {
                schedule.dueNanos = Durations.NEVER;
                schedule.tryingSinceNanos = Math.min(schedule.tryingSinceNanos, nowNanos);
                batch.add(session);
            }
            deadlineTimer.wakeAt(schedule.dueNanos);
        });
        for (DefaultSession session : listSessions()) {
            if (session.checkDeadline(nowNanos)) {
                deadlineTimer.wakeAt(session.getCoreDeadlineNanos());
            }
        }
        renewSessions(batch, nowNanos);
    }

    private void renewSessions(List<DefaultSession> sessions, long firstSendNanos) {
        RenewalBatch batch = new RenewalBatch();
        for (DefaultSession session : sessions) {
            List<ShardLoadReport> reports = session.getShards().takeLoadReports();
            while (!batch.tryAddSession(session, reports)) {
                renewBatch(batch.sessions, batch.request, firstSendNanos);
                batch = new RenewalBatch();
            }
        }
        if (!batch.sessions.isEmpty()) {
            renewBatch(batch.sessions, batch.request, firstSendNanos);
        }
    }

    private void renewBatch(List<DefaultSession> batch, RenewSessionsRequest.Builder request, long firstSendNanos) {
        Completion completion = Completion.of(
                response -> applyRenewals(batch, response.getRenewSessions(), firstSendNanos), failure -> {
                    // A timeout is followed by a new renewal at once, for as long as the outage lasts.
                    long dueNanos = Math.max(context.getNowNanos(), firstSendNanos + FAILURE_DELAY_NANOS);
                    batch.forEach(session -> scheduleRenewal(session, dueNanos));
                });
        // An acknowledgement is worth less the older its first send, so an unanswered renewal is replaced.
        long timeoutNanos =
                batch.stream().mapToLong(DefaultSession::getTtlNanos).min().orElseThrow() / 2;
        Schedule schedule = schedules.get(batch.get(0));
        long tryingSinceNanos = schedule == null ? firstSendNanos : schedule.tryingSinceNanos;
        Call.createRenewal(
                        channel,
                        () -> createAttempt(request, tryingSinceNanos),
                        completion,
                        response -> extendDeadlines(batch, response.getRenewSessions(), firstSendNanos))
                .pinToGroup(batch.get(0).getGroupId())
                .withDeadline(firstSendNanos + timeoutNanos)
                .start();
    }

    private Request.Builder createAttempt(RenewSessionsRequest.Builder request, long tryingSinceNanos) {
        long delayMillis = (context.getNowNanos() - tryingSinceNanos) / Durations.MILLISECOND_NANOS;
        return Request.newBuilder()
                .setRenewSessions(request.setDelayMillis((int) Math.min(delayMillis, Integer.MAX_VALUE)));
    }

    private void applyRenewals(List<DefaultSession> batch, RenewSessionsResponse response, long firstSendNanos) {
        for (DefaultSession session : batch) {
            schedules.replace(session, new Schedule());
            long dueNanos = firstSendNanos + session.getTtlNanos() / 3;
            if (session.getShards().hasUnsentLoads()) {
                dueNanos = Math.min(dueNanos, context.getNowNanos() + LOAD_REPORT_DELAY_NANOS);
            }
            scheduleRenewal(session, dueNanos);
        }
        extendDeadlines(batch, response, firstSendNanos);
    }

    /** Also for a renewal that has been replaced: it has kept its sessions, and with them their grants, alive. */
    private void extendDeadlines(List<DefaultSession> batch, RenewSessionsResponse response, long firstSendNanos) {
        for (int index = 0; index < batch.size(); index++) {
            DefaultSession session = batch.get(index);
            if (response.getTtlMillis(index) <= 0) {
                session.end(LossReason.SESSION_ENDED, session.createEndedFailure());
            } else if (schedules.containsKey(session)) {
                session.extendDeadline(firstSendNanos);
                if (session.getCoreDeadlineNanos() > context.getNowNanos()) {
                    deadlineTimer.wakeAt(session.getCoreDeadlineNanos());
                }
            }
        }
    }
}
