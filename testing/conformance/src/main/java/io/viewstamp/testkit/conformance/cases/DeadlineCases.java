package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.AdapterProcess;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** A client stops leading by its own clock, before the cluster can grant a successor. */
final class DeadlineCases {
    private static final Duration TTL = Duration.ofSeconds(9);

    private DeadlineCases() {}

    /** Lets one more renewal reach a node, delays its response, and drops all later renewals. */
    private static final class LastRenewal implements Interceptor {
        /** Below the time that remains of the previous renewal's deadline, and far above the drift margin. */
        private static final Duration RESPONSE_DELAY = TTL.multipliedBy(45).dividedBy(100);

        final CompletableFuture<Long> arrivalNanos = new CompletableFuture<>();

        @Override
        public void onRequest(ProxiedConnection connection, Request request) {
            if (!request.hasRenewSessions() || arrivalNanos.complete(System.nanoTime())) {
                connection.sendToNode(request);
            }
        }

        @Override
        public void onResponse(ProxiedConnection connection, Request request, Response response) {
            if (response.hasRenewSessions()) {
                CompletableFuture.delayedExecutor(RESPONSE_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                        .execute(() -> connection.sendToClient(response));
            } else {
                connection.sendToClient(response);
            }
        }
    }

    static void checkLeadershipDeadline(CaseContext context) {
        RecordingClient other = context.connect();
        Invocation otherSession = other.openSession();
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "connected");
        RemoteCandidate leader = client.startCampaign(client.openSession(TTL), "e");
        leader.awaitToken();
        // The emulated defect has a deadline only after the response to a renewal.
        awaitRenewal(client);
        LastRenewal renewal = new LastRenewal();
        client.getProxy().setInterceptor(renewal);
        RemoteCandidate successor = other.startCampaign(otherSession, "e");
        waitUntil("a renewal", renewal.arrivalNanos::isDone);

        // The cluster may grant a successor one TTL after that renewal, however late its response has arrived.
        long limitNanos = renewal.arrivalNanos.join() + TTL.toNanos();
        AtomicLong lastLeadingNanos = new AtomicLong(limitNanos);
        waitUntil("the end of the leadership", () -> {
            if (successor.getHandle().isDone()) {
                successor.sampleLeadership();
            }
            long sentNanos = System.nanoTime();
            boolean isLeader = leader.sampleLeadership();
            lastLeadingNanos.set(isLeader ? sentNanos : lastLeadingNanos.get());
            return !isLeader;
        });
        long excessMillis = TimeUnit.NANOSECONDS.toMillis(lastLeadingNanos.get() - limitNanos);
        checkTrue(
                excessMillis <= 0,
                "is_leader was true " + excessMillis + " ms after the TTL since the last renewal was sent");
        leader.awaitLossReason();
        other.call(successor.createFencedPut("k", "successor"));
        client.start(leader.createFencedPut("k", "stale")).awaitError("fenced", "");
    }

    /** The renewals keep the session alive, but their responses return only after the deadline. */
    static void checkLateRenewal(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation session = client.openSession(TTL);
        RemoteCandidate leader = client.startCampaign(session, "e");
        RemoteWorker worker = new RemoteWorker(client, session);
        leader.awaitToken();
        worker.awaitShardCount(RemoteWorker.SHARD_COUNT);
        Map<Integer, Long> oldTokens = worker.sampleOwnedShards();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (!response.hasRenewSessions()) {
                    connection.sendToClient(response);
                }
            }
        });
        checkEqual("the loss reason", leader.awaitLossReason(), "deadline_passed");
        worker.awaitShardCount(0);
        checkEqual(
                "the release reason",
                worker.getHandle().awaitEvent("released").path("reason").asText(),
                "deadline_passed");
        client.getProxy().setInterceptor(Interceptor.FORWARD);

        // The loss is final, so the client must resign each token, although its session lives.
        RecordingClient other = context.connect();
        other.startCampaign(other.openSession(), "e").awaitToken();
        worker.awaitShardCount(RemoteWorker.SHARD_COUNT);
        worker.sampleOwnedShards()
                .forEach((shard, token) -> checkTrue(
                        token > oldTokens.getOrDefault(shard, 0L),
                        "shard=" + shard + " is owned again with its lost token"));
        checkEqual("is_leader after a late renewal", leader.sampleLeadership(), false);
        checkEqual("the session's end", session.listEvents("ended"), List.of());
    }

    static void checkPausedProcess(CaseContext context) {
        AdapterProcess adapter = context.startAdapter();
        RecordingClient paused = context.connect(adapter);
        paused.put("k", "connected");
        Invocation session = paused.openSession(TTL);
        RemoteCandidate leader = paused.startCampaign(session, "e");
        RemoteWorker worker = new RemoteWorker(paused, session);
        leader.awaitToken();
        worker.awaitShardCount(RemoteWorker.SHARD_COUNT);
        adapter.sendSignal("STOP");

        RecordingClient other = context.connect();
        Invocation otherSession = other.openSession();
        other.call(other.startCampaign(otherSession, "e").createFencedPut("k", "successor"));
        new RemoteWorker(other, otherSession).awaitShardCount(RemoteWorker.SHARD_COUNT);
        // These commands are in the pipe when the process resumes, so they may precede its timers.
        Invocation isLeader = leader.getHandle().send("is_leader");
        Invocation ownedShards = worker.getHandle().send("get_owned_shards");
        Invocation stalePut = paused.start(leader.createFencedPut("k", "stale"));
        adapter.sendSignal("CONT");
        checkEqual(
                "is_leader after the pause",
                isLeader.awaitResult().path("is_leader").asBoolean(),
                false);
        checkEqual(
                "the owned shards after the pause",
                ownedShards.awaitResult().path("shards").size(),
                0);
        stalePut.awaitError("fenced", "");
        leader.awaitLossReason();
        worker.awaitShardCount(0);
        session.awaitEvent("ended");
    }

    private static void awaitRenewal(RecordingClient client) {
        AtomicBoolean isRenewed = new AtomicBoolean();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                connection.sendToClient(response);
                isRenewed.compareAndSet(false, response.hasRenewSessions());
            }
        });
        waitUntil("a renewal", isRenewed::get);
    }
}
