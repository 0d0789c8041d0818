package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.AdapterProcess;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Checks;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** A client stops leading by its own clock, before the cluster can grant a successor. */
final class DeadlineCases {
    static final Duration TTL = Duration.ofSeconds(9);

    private DeadlineCases() {}

    /** Delays the responses to renewals, and drops all renewals once it is closed. */
    private static final class DelayedRenewals implements Interceptor {
        private final Duration delay;
        private final boolean forwardsRetries;
        private final List<Request> forwardedRequests = new ArrayList<>();
        private long lastArrivalNanos;
        private boolean isClosed;

        /** With {@code forwardsRetries} it closes when it answers the latest attempt, and otherwise at the first attempt. */
        DelayedRenewals(Duration delay, boolean forwardsRetries) {
            this.delay = delay;
            this.forwardsRetries = forwardsRetries;
        }

        @Override
        public void onRequest(ProxiedConnection connection, Request request) {
            if (!request.hasRenewSessions() || tryForward(request)) {
                connection.sendToNode(request);
            }
        }

        @Override
        public void onResponse(ProxiedConnection connection, Request request, Response response) {
            if (!response.hasRenewSessions()) {
                sendUnlessSessionEnd(connection, response);
                return;
            }
            CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> {
                        closeIfLatest(request);
                        connection.sendToClient(response);
                    });
        }

        synchronized boolean hasForwarded() {
            return !forwardedRequests.isEmpty();
        }

        /** Returns when the last forwarded renewal arrived. */
        synchronized long close() {
            isClosed = true;
            return lastArrivalNanos;
        }

        private synchronized boolean tryForward(Request request) {
            if (isClosed) {
                return false;
            }
            forwardedRequests.add(request);
            lastArrivalNanos = System.nanoTime();
            isClosed = !forwardsRetries;
            return true;
        }

        private synchronized void closeIfLatest(Request request) {
            isClosed |= hasForwarded() && forwardedRequests.getLast().equals(request);
        }
    }

    /** For a client that keeps waiting for an attempt. The delay is below what remains of the previous deadline. */
    static void checkDelayedRenewal(CaseContext context, Duration ttl) {
        checkDeadline(context, ttl, new DelayedRenewals(ttl.multipliedBy(45).dividedBy(100), false));
    }

    /** For a client that abandons a late attempt, and gives each further one more time. */
    static void checkRetriedRenewal(CaseContext context) {
        checkDeadline(context, TTL, new DelayedRenewals(TTL.dividedBy(5), true));
    }

    private static void checkDeadline(CaseContext context, Duration ttl, DelayedRenewals renewals) {
        RecordingClient other = context.connect();
        Invocation otherSession = other.openSession();
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "connected");
        RemoteCandidate leader = client.startCampaign(client.openSession(ttl), "e");
        leader.awaitToken();
        // The emulated defect has a deadline only after the response to a renewal.
        awaitRenewal(client);
        client.getProxy().setInterceptor(renewals);
        RemoteCandidate successor = other.startCampaign(otherSession, "e");
        waitUntil("a renewal", renewals::hasForwarded);

        // A client that accepts late responses and sends overlapping attempts never lets the proxy close by itself.
        long closeNanos = System.nanoTime() + ttl.toNanos() / 2;
        long lastLeadingNanos = awaitLoss(leader, () -> {
            if (System.nanoTime() - closeNanos > 0) {
                renewals.close();
            }
            if (successor.getHandle().isDone()) {
                successor.sampleLeadership();
            }
        });
        checkWithinTtl(ttl, lastLeadingNanos, renewals.close(), "the last renewal");
        other.call(successor.createFencedPut("k", "successor"));
        client.start(leader.createFencedPut("k", "stale")).awaitError("fenced", "");
    }

    /** The client gets the stored result of its first attempt 3 s later, and no renewal succeeds. */
    static void checkRetriedOpening(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "connected");
        CompletableFuture<Long> arrivalNanos = new CompletableFuture<>();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.getWrite().getCommand().hasOpenSession()) {
                    arrivalNanos.complete(System.nanoTime());
                }
                if (!request.hasRenewSessions()) {
                    connection.sendToNode(request);
                }
            }

            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (response.getWrite().hasSession() && System.nanoTime() - arrivalNanos.join() < TTL.toNanos() / 3) {
                    connection.sendFailure(
                            response.getId(),
                            Failure.newBuilder()
                                    .setCode(FailureCode.OUTCOME_UNKNOWN)
                                    .setRetryDelayMillis(200));
                } else {
                    connection.sendToClient(response);
                }
            }
        });
        RemoteCandidate leader = client.startCampaign(client.openSession(TTL), "e");
        // After a stall the session can expire before the client has led.
        if (leader.getHandle().awaitResponse().has("result")) {
            DelayedRenewals noRenewals = new DelayedRenewals(Duration.ZERO, false);
            noRenewals.close();
            client.getProxy().setInterceptor(noRenewals);
            checkWithinTtl(TTL, awaitLoss(leader, () -> {}), arrivalNanos.join(), "open_session");
        }
    }

    /** The cluster keeps the grant after a close that it has not received, so a resignation must not report success. */
    static void checkUnconfirmedClose(CaseContext context) {
        RecordingClient client = context.connectThroughProxy(Duration.ofSeconds(10));
        Invocation session = client.openSession(Duration.ofMinutes(1));
        RemoteCandidate leader = client.startCampaign(session, "e");
        leader.awaitToken();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (!request.hasWrite()) {
                    connection.sendToNode(request);
                }
            }
        });

        session.send("close").awaitResponse();

        leader.getHandle().send("close").awaitError("outcome_unknown", "");
    }

    /** A report of the session's expiry would end the leadership of a client with a wrong deadline just in time. */
    private static void sendUnlessSessionEnd(ProxiedConnection connection, Response response) {
        if (response.getFailure().getCode() != FailureCode.SESSION_NOT_FOUND) {
            connection.sendToClient(response);
        }
    }

    /** Returns the last time at which the client is known to have led. */
    private static long awaitLoss(RemoteCandidate leader, Runnable beforeSample) {
        AtomicLong lastLeadingNanos = new AtomicLong(System.nanoTime() - Checks.TIMEOUT.toNanos());
        waitUntil("the end of the leadership", () -> {
            beforeSample.run();
            long sentNanos = System.nanoTime();
            boolean isLeader = leader.sampleLeadership();
            lastLeadingNanos.set(isLeader ? sentNanos : lastLeadingNanos.get());
            return !isLeader;
        });
        leader.awaitLossReason();
        return lastLeadingNanos.get();
    }

    /** The cluster may grant a successor one TTL after a request has arrived, however late its response is. */
    private static void checkWithinTtl(Duration ttl, long lastLeadingNanos, long arrivalNanos, String request) {
        long excessMillis = TimeUnit.NANOSECONDS.toMillis(lastLeadingNanos - arrivalNanos) - ttl.toMillis();
        checkTrue(
                excessMillis <= 0,
                "is_leader was true " + excessMillis + " ms after the TTL since " + request + " was sent");
    }

    /** The renewals keep the session alive, but their responses return only after the deadline. */
    static void checkLostGrants(CaseContext context) {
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
        // The pause falls within this command, so an event loop runs no timer between the pause and the check.
        Path resumedFile = context.getTemporaryFile("resumed");
        Invocation isLeader = leader.getHandle().send("is_leader", "after_file", resumedFile.toString());
        sleepFor(Duration.ofMillis(500));
        adapter.sendSignal("STOP");

        RecordingClient other = context.connect();
        Invocation otherSession = other.openSession();
        other.call(other.startCampaign(otherSession, "e").createFencedPut("k", "successor"));
        new RemoteWorker(other, otherSession).awaitShardCount(RemoteWorker.SHARD_COUNT);
        context.writeFile(resumedFile, "");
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
