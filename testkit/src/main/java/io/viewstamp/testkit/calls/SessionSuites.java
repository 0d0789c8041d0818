package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.SuiteRun.await;
import static io.viewstamp.testkit.calls.SuiteRun.callConcurrently;
import static io.viewstamp.testkit.calls.SuiteRun.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.testkit.cluster.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Session churn, mass expiry, and elections with many candidates. */
final class SessionSuites {
    private static final Duration TTL = Duration.ofSeconds(60);
    private static final Duration EXPIRING_TTL = Duration.ofSeconds(2);
    private static final int HANDOFF_COUNT = 200;

    private SessionSuites() {}

    static void runSessions(SuiteRun run) {
        int sessionCount = run.scaleSize(4000);
        Namespace namespace = run.namespace;
        List<Session> sessions = new ArrayList<>();
        run.measureHeap(
                "session with one key",
                sessionCount,
                () -> run.timeOnce(
                        "open sessions, one key each",
                        "java",
                        sessionCount,
                        () -> sessions.addAll(openSessions(namespace, sessionCount, TTL))));
        checkCounts(run, sessionCount);
        run.timeOnce(
                "close sessions",
                "java",
                sessionCount,
                () -> callConcurrently(
                        sessionCount, index -> sessions.get(index).closeAsync()));
        checkCounts(run, 0);

        run.timeOnce(
                "open sessions, one key each",
                "etcd",
                sessionCount,
                () -> callConcurrently(
                        sessionCount,
                        index -> grantLease(run, index)
                                .thenCompose(lease -> run.etcd.callAsync(
                                        EtcdMethods.PUT,
                                        Etcd.PutRequest.newBuilder()
                                                .setKey(formatKey(index))
                                                .setLease(lease.getId())
                                                .build()))));
        checkCounts(run, sessionCount);
        run.timeOnce(
                "close sessions",
                "etcd",
                sessionCount,
                () -> callConcurrently(
                        sessionCount,
                        index -> run.etcd.callAsync(
                                EtcdMethods.LEASE_REVOKE,
                                Etcd.LeaseId.newBuilder()
                                        .setId(getLeaseId(index))
                                        .build())));
        checkCounts(run, 0);
        timeMassExpiry(run, sessionCount);
    }

    private static List<Session> openSessions(Namespace namespace, int sessionCount, Duration ttl) {
        return callConcurrently(
                sessionCount,
                index -> namespace
                        .openSessionAsync(ttl)
                        .thenCompose(session -> namespace
                                .withSession(session)
                                .putAsync(formatKey(index), formatValue(index))
                                .thenApply(_ -> session)));
    }

    private static long getLeaseId(int index) {
        return Integer.MAX_VALUE + (long) index;
    }

    private static CompletableFuture<Etcd.LeaseResponse> grantLease(SuiteRun run, int index) {
        return run.etcd.callAsync(
                EtcdMethods.LEASE_GRANT,
                Etcd.LeaseGrantRequest.newBuilder()
                        .setId(getLeaseId(index))
                        .setTtlSeconds(TTL.toSeconds())
                        .build());
    }

    private static void checkCounts(SuiteRun run, long expectedCount) {
        checkEqual("the session count", expectedCount, run.namespace.getInfo().getSessionCount());
        checkEqual(
                "the ephemeral key count",
                expectedCount,
                run.namespace.getInfo().getKeyCount());
    }

    /** A last renewal gives all sessions one deadline. The time counts from one TTL after its send. */
    private static void timeMassExpiry(SuiteRun run, int sessionCount) {
        ViewstampClient client = run.openClient();
        List<Session> sessions = openSessions(client.getNamespace(run.namespace.getName()), sessionCount, EXPIRING_TTL);
        client.abort();
        run.timeSamples("mass expiry, after the TTL", "java", sessionCount, () -> {
            long deadlineNanos = System.nanoTime() + EXPIRING_TTL.toNanos();
            renewSessions(run, sessions);
            long keyCount;
            do {
                keyCount = run.namespace.getInfo().getKeyCount();
                if (System.nanoTime() - deadlineNanos < 0) {
                    checkEqual("the key count before the TTL has passed", (long) sessionCount, keyCount);
                }
            } while (keyCount > 0 && System.nanoTime() - deadlineNanos < SuiteRun.TIMEOUT.toNanos());
            return new long[] {System.nanoTime() - deadlineNanos};
        });
        checkCounts(run, 0);
    }

    static void renewSessions(SuiteRun run, List<Session> sessions) {
        RenewSessionsRequest.Builder renewal = RenewSessionsRequest.newBuilder();
        sessions.forEach(session -> renewal.addSessions(SessionRef.newBuilder().setSessionId(session.getId())));
        await(run.namespace
                .getRaw()
                .call(Request.newBuilder().setRenewSessions(renewal).build()));
    }

    static void runElections(SuiteRun run) {
        int candidateCount = run.scaleSize(1000);
        int handoffCount = Math.min(HANDOFF_COUNT, candidateCount - 1);
        timeJavaElection(run, candidateCount, handoffCount);
        timeEtcdElection(run, candidateCount, handoffCount);
    }

    private static void timeJavaElection(SuiteRun run, int candidateCount, int handoffCount) {
        List<Session> sessions = callConcurrently(candidateCount, _ -> run.namespace.openSessionAsync(TTL));
        List<CompletableFuture<Leadership>> campaigns = new ArrayList<>();
        Request getLeader = Request.newBuilder()
                .setGetLeader(GetLeaderRequest.newBuilder().setElection("java"))
                .build();
        run.timeOnce("queue candidates", "java", candidateCount, () -> {
            sessions.forEach(session -> campaigns.add(session.campaignAsync("java", "candidate")));
            Polling.waitUntil(
                    "all candidates to wait",
                    SuiteRun.TIMEOUT,
                    () -> await(run.namespace.getRaw().call(getLeader))
                                    .getLeader()
                                    .getWaitingCandidateCount()
                            == candidateCount - 1);
        });
        run.timeCall(
                "election handoff",
                "java",
                candidateCount,
                handoffCount,
                index -> {
                    await(campaigns.get(index)).resign();
                    return await(campaigns.get(index + 1));
                },
                (successor, index) -> {
                    checkEqual(
                            "whether the token grew",
                            true,
                            successor.getToken() > await(campaigns.get(index)).getToken());
                    checkEqual(
                            "the count of grants",
                            index + 2L,
                            campaigns.stream().filter(CompletableFuture::isDone).count());
                });
    }

    private static void timeEtcdElection(SuiteRun run, int candidateCount, int handoffCount) {
        ByteString name = ByteString.copyFromUtf8("etcd");
        callConcurrently(candidateCount, index -> grantLease(run, index));
        List<CompletableFuture<Etcd.CampaignResponse>> campaigns = new ArrayList<>();
        run.timeOnce("queue candidates", "etcd", candidateCount, () -> {
            IntStream.range(0, candidateCount)
                    .forEach(index -> campaigns.add(run.etcd.callAsync(
                            EtcdMethods.CAMPAIGN,
                            Etcd.CampaignRequest.newBuilder()
                                    .setName(name)
                                    .setLease(getLeaseId(index))
                                    .build())));
            Polling.waitUntil(
                    "all candidates to wait",
                    SuiteRun.TIMEOUT,
                    () -> run.namespace.getInfo().getKeyCount() == candidateCount);
            // This read follows those with which the candidates find their predecessors.
            run.etcd.call(
                    EtcdMethods.LEADER,
                    Etcd.LeaderRequest.newBuilder().setName(name).build());
        });
        run.timeCall(
                "election handoff",
                "etcd",
                candidateCount,
                handoffCount,
                index -> {
                    run.etcd.call(
                            EtcdMethods.RESIGN,
                            Etcd.ResignRequest.newBuilder()
                                    .setLeader(await(campaigns.get(index)).getLeader())
                                    .build());
                    return await(campaigns.get(index + 1));
                },
                (successor, index) -> {
                    checkEqual(
                            "the leader's lease",
                            getLeaseId(index + 1),
                            successor.getLeader().getLease());
                    checkEqual(
                            "the count of grants",
                            index + 2L,
                            campaigns.stream().filter(CompletableFuture::isDone).count());
                });
    }
}
