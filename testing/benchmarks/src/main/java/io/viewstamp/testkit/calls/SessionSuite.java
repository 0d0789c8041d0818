package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.awaitResponse;
import static io.viewstamp.testkit.calls.Responses.callConcurrently;
import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Session churn and mass expiry. */
final class SessionSuite {
    static final Duration TTL = Duration.ofSeconds(60);
    private static final Duration EXPIRING_TTL = Duration.ofSeconds(2);

    private SessionSuite() {}

    static void runSuite(SuiteRun run) {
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

    static long getLeaseId(int index) {
        return Integer.MAX_VALUE + (long) index;
    }

    static CompletableFuture<Etcd.LeaseResponse> grantLease(SuiteRun run, int index) {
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
        awaitResponse(run.namespace
                .getRaw()
                .call(Request.newBuilder().setRenewSessions(renewal).build()));
    }
}
