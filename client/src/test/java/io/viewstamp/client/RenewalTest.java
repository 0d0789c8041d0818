package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.RENEW_SESSIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.client.ScriptedCluster.Node;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When and where renewals are sent. With this TTL, one is due every 800 ms, and is late after 300 ms. */
class RenewalTest extends ScriptedTest {
    private static final int TTL_MILLIS = 2400;
    private static final int INTERVAL_MILLIS = 800;
    private static final int HEDGE_MILLIS = 300;
    private static final int VALIDITY_MILLIS = 2160;

    private final List<Node> nodes = List.of(a, b, c);

    /** Returns at the time of a renewal, which node a has received. Node b has the standby connection. */
    private Session openSessionWithStandby() {
        Session session = cluster.openSession(namespace, TTL_MILLIS);
        loop.advanceMillis(30 * INTERVAL_MILLIS - 1);
        cluster.renewsSessions = false;
        loop.advanceMillis(1);
        assertThat(b.links).hasSize(1);
        return session;
    }

    private long getRemainingMillis(Session session) {
        return (session.getDeadlineNanos() - loop.nanoTime()) / 1_000_000;
    }

    private static int getDelayMillis(Exchange renewal) {
        return renewal.request().getRenewSessions().getDelayMillis();
    }

    private int countConnections() {
        return nodes.stream().mapToInt(node -> node.connectCount).sum();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 700, 1000, 1300})
    void uniformlySlowGroupKeepsTheDeadlineWithoutFurtherAttempts(int roundTripMillis) {
        Session session = openSessionWithStandby();
        a.take(RENEW_SESSIONS).respond(createRenewal(TTL_MILLIS));
        cluster.renewsSessions = true;
        nodes.forEach(node -> node.roundTripMillis = roundTripMillis);
        loop.advanceMillis(5 * INTERVAL_MILLIS);
        long attemptCount = client.getCount(ClientCounter.ATTEMPTS);
        int connectionCount = countConnections();

        for (int millis = 0; millis < 50 * INTERVAL_MILLIS; millis += 10) {
            loop.advanceMillis(10);
            assertThat(getRemainingMillis(session)).isPositive();
        }

        assertThat(client.getCount(ClientCounter.ATTEMPTS) - attemptCount).isEqualTo(50);
        assertThat(countConnections()).isEqualTo(connectionCount);
    }

    @Test
    void lateRenewalIsHedgedOnceAndLaterOnesAvoidItsMemberUntilThatAnswers() {
        Session session = openSessionWithStandby();
        Exchange stalled = a.take(RENEW_SESSIONS);
        int pingCount = a.pingCount;
        loop.advanceMillis(HEDGE_MILLIS - 1);
        assertThat(b.inbox).isEmpty();
        assertThat(a.pingCount).isEqualTo(pingCount);

        loop.advanceMillis(INTERVAL_MILLIS - HEDGE_MILLIS);
        b.take(RENEW_SESSIONS).respond(createRenewal(TTL_MILLIS));
        assertThat(getRemainingMillis(session)).isEqualTo(VALIDITY_MILLIS - INTERVAL_MILLIS + 1);
        loop.advanceMillis(1);
        b.take(RENEW_SESSIONS).respond(createRenewal(TTL_MILLIS));
        assertThat(cluster.takeFromAllNodes(RENEW_SESSIONS)).isEmpty();

        stalled.respond(createRenewal(TTL_MILLIS));
        loop.advanceMillis(INTERVAL_MILLIS);
        assertThat(a.take(RENEW_SESSIONS).link()).isSameAs(stalled.link());
    }

    @Test
    void lateRenewalMovesNoOtherCall() {
        openSessionWithStandby();
        loop.advanceMillis(700);
        var unused = namespace.getAsync("key");

        a.take(RANGE);
    }

    @Test
    void hedgeWithoutAStandbyConnectsToOneMember() {
        cluster.renewsSessions = false;
        cluster.openSession(namespace, TTL_MILLIS);
        int connectionCount = countConnections();

        loop.advanceMillis(INTERVAL_MILLIS + HEDGE_MILLIS);
        b.take(RENEW_SESSIONS);
        loop.advanceMillis(60_000);

        assertThat(countConnections()).isEqualTo(connectionCount + 1);
        assertThat(cluster.takeFromAllNodes(RENEW_SESSIONS)).hasSize(1 + 60_000 / INTERVAL_MILLIS);
    }

    @Test
    void renewalOfAGatewayIsHedgedInTimeForTheShortestLease() {
        cluster.renewsSessions = false;
        var unused = namespace
                .getRaw()
                .call(Request.newBuilder()
                        .setRenewSessions(RenewSessionsRequest.newBuilder()
                                .addSessions(SessionRef.newBuilder().setSessionId(1)))
                        .build());
        loop.advanceMillis(249);
        a.take(RENEW_SESSIONS);
        assertThat(b.inbox).isEmpty();

        loop.advanceMillis(1);

        b.take(RENEW_SESSIONS);
    }

    @Test
    void hedgeGetsItsOwnConnectionIfTheStandbyTransfersBulk() {
        openSessionWithStandby();
        c.kill();
        Exchange stalled = a.take(RENEW_SESSIONS);
        a.silent = true;
        new Exchange(stalled.request(), b.links.get(0), loop).reportUploadProgress();

        loop.advanceMillis(HEDGE_MILLIS);

        assertThat(b.take(RENEW_SESSIONS).link()).isNotSameAs(b.links.get(0));
    }

    @Test
    void thirdMemberRenewsIfTheOthersAreSilent() {
        Session session = openSessionWithStandby();
        a.silent = b.silent = true;
        cluster.renewsSessions = true;

        loop.advanceMillis(VALIDITY_MILLIS - INTERVAL_MILLIS - 1);

        assertThat(getRemainingMillis(session)).isGreaterThan(INTERVAL_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void viewChangeCausesNoHandshake(boolean isKilled) {
        openSessionWithStandby();
        int connectCount = c.connectCount;
        a.silent = true;
        if (isKilled) {
            a.kill();
        }

        loop.advanceMillis(isKilled ? 999 : 1200);

        assertThat(b.takeAll(RENEW_SESSIONS)).hasSize(2);
        assertThat(c.connectCount).isEqualTo(connectCount);
    }

    @Test
    void refusedHedgeIsRepeatedWithABackoff() {
        openSessionWithStandby();
        c.kill();
        a.take(RENEW_SESSIONS);
        loop.advanceMillis(HEDGE_MILLIS);
        b.take(RENEW_SESSIONS).reject(FailureCode.NOT_PRIMARY);

        for (int delayMillis : List.of(20, 40, 80, 160)) {
            b.take(RENEW_SESSIONS).reject(FailureCode.NOT_PRIMARY);
            loop.advanceMillis(delayMillis - 1);
            assertThat(b.inbox).isEmpty();
            loop.advanceMillis(1);
        }
        b.take(RENEW_SESSIONS);
    }

    @Test
    void refusedHedgeIsRepeatedWithoutAStandbyWhileTheSlowMemberAnswersOtherCalls() {
        cluster.renewsSessions = false;
        cluster.openSession(namespace, TTL_MILLIS);
        loop.advanceMillis(INTERVAL_MILLIS);
        a.take(RENEW_SESSIONS);

        for (int hedgeCount = 0; hedgeCount < 3; hedgeCount++) {
            for (int millis = 0; millis < HEDGE_MILLIS; millis += 100) {
                var unused = namespace.getAsync("key");
                a.take(RANGE).respond(createRange(1, false));
                loop.advanceMillis(100);
            }
            List<Exchange> hedges = new ArrayList<>(b.takeAll(RENEW_SESSIONS));
            hedges.addAll(c.takeAll(RENEW_SESSIONS));
            assertThat(hedges).isNotEmpty();
            hedges.forEach(hedge -> hedge.reject(FailureCode.NOT_PRIMARY));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "UNAVAILABLE"})
    void retryDelayDoesNotApplyToARenewal(FailureCode code) {
        openSessionWithStandby();
        a.take(RENEW_SESSIONS).reject(Failure.newBuilder().setCode(code).setRetryDelayMillis(5000));

        b.take(RENEW_SESSIONS);
    }

    @Test
    void pauseOfOtherCallsDoesNotDelayARenewal() {
        cluster.openSession(namespace, TTL_MILLIS);
        cluster.renewsSessions = false;
        var unused = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT)
                .reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(5000));

        loop.advanceMillis(INTERVAL_MILLIS);

        a.take(RENEW_SESSIONS);
    }

    @Test
    void groupThatRefusesForLongGetsOneAttemptPerRenewal() {
        openSessionWithStandby();
        int attemptCount = 0;
        for (int millis = 0; millis < TTL_MILLIS + 20 * INTERVAL_MILLIS; millis += 10) {
            for (Exchange renewal : cluster.takeFromAllNodes(RENEW_SESSIONS)) {
                attemptCount += millis >= TTL_MILLIS ? 1 : 0;
                renewal.reject(FailureCode.UNAVAILABLE);
            }
            loop.advanceMillis(10);
        }

        assertThat(attemptCount).isEqualTo(20);
    }

    @Test
    void delayCountsFromTheDueTimeOfTheOldestUnacknowledgedRenewal() {
        openSessionWithStandby();
        a.take(RENEW_SESSIONS).respond(createRenewal(TTL_MILLIS));
        loop.pauseMillis(INTERVAL_MILLIS + 1500);
        Exchange overdue = a.take(RENEW_SESSIONS);
        assertThat(getDelayMillis(overdue)).isEqualTo(1500);

        loop.advanceMillis(100);
        assertThat(getDelayMillis(b.take(RENEW_SESSIONS))).isEqualTo(1600);
        overdue.respond(createRenewal(TTL_MILLIS));
        loop.advanceMillis(INTERVAL_MILLIS - 1);
        a.inbox.clear();
        loop.advanceMillis(1);
        assertThat(getDelayMillis(a.take(RENEW_SESSIONS))).isEqualTo(INTERVAL_MILLIS);
    }

    @Test
    void sessionsOfAllNamespacesRenewTogether() {
        cluster.openSession(namespace, TTL_MILLIS);
        loop.advanceMillis(500);
        cluster.route = createRoute(2, 0).toBuilder().setNamespace("other").build();
        cluster.openSession(client.getNamespace("other"), TTL_MILLIS);
        cluster.renewsSessions = false;

        loop.advanceMillis(INTERVAL_MILLIS - 501);
        assertThat(a.inbox).isEmpty();
        loop.advanceMillis(1);

        assertThat(a.takeAll(RENEW_SESSIONS))
                .map(renewal -> renewal.request().getGroupId())
                .containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void clientsThatStartAndPauseTogetherRenewAtDifferentTimes() {
        for (int seed = 0; seed < 200; seed++) {
            ViewstampClient other =
                    cluster.createBuilder().random(new SplittableRandom(seed)).build();
            cluster.openSession(other.getNamespace(ScriptedCluster.NAMESPACE), TTL_MILLIS);
        }
        loop.pauseMillis(10_000);
        loop.runDueTasks();
        cluster.renewsSessions = false;

        List<Integer> renewalCounts = new ArrayList<>();
        for (int step = 0; step < 4; step++) {
            loop.advanceMillis(INTERVAL_MILLIS / 4);
            List<Exchange> renewals = cluster.takeFromAllNodes(RENEW_SESSIONS);
            renewals.forEach(renewal -> renewal.respond(createRenewal(TTL_MILLIS)));
            renewalCounts.add(renewals.size());
        }

        assertThat(renewalCounts).allSatisfy(count -> assertThat(count).isBetween(30, 70));
    }
}
