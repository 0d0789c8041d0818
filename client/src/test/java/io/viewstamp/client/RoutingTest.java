package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.protocol.StatusRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoutingTest extends ScriptedTest {
    private CompletableFuture<Optional<Entry>> lastRead;

    private void startRead() {
        lastRead = namespace.getAsync("key");
    }

    private void answerRead(ScriptedCluster.Node node) {
        node.take(RANGE).respond(createRange(1, false, createKeyValue("key", 1)));
        assertThat(getValue(lastRead)).map(Entry::valueString).contains("v1");
    }

    private void readFrom(ScriptedCluster.Node node) {
        startRead();
        answerRead(node);
    }

    @Test
    void brokenConnectionMovesCallsToABackupWithoutPolling() {
        startRead();
        a.take(RANGE);
        a.kill();
        loop.advanceMillis(400);
        assertThat(b.probeCount + c.probeCount).isZero();
        assertThat(c.inbox).isEmpty();
        assertThat(a.connectCount).isOne();
        answerRead(b);
    }

    @Test
    void backlogWaitsBehindOneCallWhileEveryMemberRefuses() {
        List<CompletableFuture<Optional<Entry>>> reads =
                Stream.generate(() -> namespace.getAsync("key")).limit(10).toList();
        refuseReads(1000);
        assertThat(refuseReads(2000)).isEqualTo(1);

        for (int step = 0; step < 1000; step++) {
            cluster.takeFromAllNodes(RANGE).forEach(read -> read.respond(createRange(1, false)));
            loop.advanceMillis(1);
        }
        assertThat(reads).allMatch(read -> getValue(read).isEmpty());
    }

    @Test
    void backlogDoesNotWaitForAProbeThatIsNoLongerRefused() {
        for (int index = 0; index < 10; index++) {
            startRead();
        }
        refuseReads(3000);

        loop.advanceMillis(2000);

        assertThat(cluster.takeFromAllNodes(RANGE)).hasSizeGreaterThanOrEqualTo(10);
    }

    /** Returns the highest number of reads that were in flight at once. */
    private int refuseReads(int durationMillis) {
        int maxReadCount = 0;
        for (int step = 0; step < durationMillis; step++) {
            List<ScriptedCluster.Exchange> reads = cluster.takeFromAllNodes(RANGE);
            maxReadCount = Math.max(maxReadCount, reads.size());
            reads.forEach(read -> read.reject(FailureCode.NOT_PRIMARY));
            loop.advanceMillis(1);
        }
        return maxReadCount;
    }

    @Test
    void silentPrimaryIsLeftAfterAnUnansweredPing() {
        readFrom(a);
        a.silent = true;
        startRead();
        loop.advanceMillis(79);
        assertThat(b.inbox).isEmpty();
        loop.advanceMillis(1);
        answerRead(b);
    }

    @Test
    void pausesCauseDuplicatesOnlyUntilTheirLengthIsKnown() {
        readFrom(a);
        readDuringPause(240);
        assertThat(b.takeAll(RANGE)).hasSize(1);
        for (int readCount = 0; readCount < 150; readCount++) {
            readDuringPause(300);
        }
        assertThat(b.inbox).isEmpty();

        for (int readCount = 0; readCount < 11; readCount++) {
            readFrom(a);
            loop.advanceMillis(1000);
        }
        readDuringPause(90);
        assertThat(b.takeAll(RANGE)).hasSize(1);
        assertThat(c.inbox).isEmpty();
    }

    private void readDuringPause(int pauseMillis) {
        a.pause();
        startRead();
        a.take(RANGE).respond(createRange(1, false).setServerDelayMillis(pauseMillis));
        loop.advanceMillis(pauseMillis);
        a.resume();
        assertThat(lastRead).isCompleted();
    }

    @Test
    void failureOfANodeIsRememberedForOtherNamespaces() {
        Route otherRoute = createRoute(5, 0).toBuilder().setNamespace("other").build();
        cluster.route = otherRoute;
        CompletableFuture<Optional<Entry>> read = client.getNamespace("other").getAsync("key");
        a.take(RANGE).respond(createRange(1, false));
        assertThat(getValue(read)).isEmpty();
        cluster.route = createRoute(1, 0);
        readFrom(a);
        a.silent = true;
        cluster.route = createRoute(1, 1);
        startRead();
        loop.advanceMillis(250);
        answerRead(b);

        cluster.route = otherRoute.toBuilder().setView(1).setPrimary("b").build();
        lastRead = client.getNamespace("other").getAsync("key");
        answerRead(b);
    }

    @Test
    void halfOpenConnectionIsReplacedEvenIfEveryCallTimesOutFirst() {
        readFrom(a);
        b.kill();
        c.kill();
        a.links.clear();
        for (int index = 0; index < 4; index++) {
            lastRead = namespace.withTimeout(Duration.ofSeconds(1)).getAsync("key");
            loop.advanceMillis(index < 3 ? 1000 : 600);
        }
        answerRead(a);
    }

    @Test
    void slowPrimaryKeepsItsConnectionAndItsResponseStillCounts() {
        startRead();
        loop.advanceMillis(3000);
        assertThat(b.takeAll(RANGE)).hasSize(1);
        assertThat(c.takeAll(RANGE)).hasSize(1);
        answerRead(a);
        assertThat(a.connectCount).isOne();
        assertThat(a.pingCount).isBetween(1, 8);
        readFrom(a);
    }

    @Test
    void redirectsAreFollowedOnlyToNewerRoutes() {
        startRead();
        a.take(RANGE).reject(createRedirect(createRoute(1, 2)));
        answerRead(c);
        c.announceRoute(createRoute(1, 1));
        startRead();
        c.take(RANGE)
                .reject(createRedirect(createRoute(1, 1).toBuilder().setEpoch(1).build()));
        answerRead(c);
        readUntilServedBy(b, c);
    }

    private static Failure.Builder createRedirect(Route route) {
        return Failure.newBuilder().setCode(FailureCode.NOT_PRIMARY).setRoute(route);
    }

    private void readUntilServedBy(ScriptedCluster.Node primary, ScriptedCluster.Node backup) {
        loop.advanceMillis(4000);
        readFrom(backup);
        readFrom(primary);
    }

    @Test
    void workingMemberIsLeftOnlyAfterTheNewPrimaryHasAnsweredTheHandshake() {
        readFrom(a);
        loop.advanceMillis(6000);
        b.pause();
        a.announceRoute(createRoute(1, 1));
        while (b.links.isEmpty()) {
            readFrom(a);
            loop.advanceMillis(100);
        }
        readFrom(a);
        b.resume();
        readFrom(b);
    }

    @Test
    void noticeOfABackupMovesTheCallsOfAPrimaryThatStillAnswersPings() {
        readFrom(a);
        loop.advanceMillis(20_000);
        readFrom(a);
        startRead();
        a.take(RANGE);
        b.announceRoute(createRoute(1, 1));
        answerRead(b);
    }

    @Test
    void addressChangeWithinAViewIsFollowed() {
        readFrom(a);
        cluster.route = cluster.route.toBuilder()
                .setMembers(0, RouteMember.newBuilder().setNode("a").setAddress("c:1"))
                .removeMembers(2)
                .build();
        a.kill();
        startRead();
        b.take(RANGE).reject(createRedirect(cluster.route));
        answerRead(c);
    }

    @Test
    void overloadShrinksTheRetryBurst() {
        for (int index = 0; index < 100; index++) {
            startRead();
        }
        a.takeAll(RANGE)
                .forEach(read -> read.reject(
                        Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(200)));
        loop.advanceMillis(200);
        assertThat(a.takeAll(RANGE)).isEmpty();
        loop.advanceMillis(10);
        assertThat(a.takeAll(RANGE).size()).isBetween(1, 50);
        assertThat(b.probeCount).isZero();
    }

    @Test
    void pendingCallsAreBounded() {
        Namespace bounded = cluster.createBuilder().maxPendingCalls(1).build().getNamespace("default");
        lastRead = bounded.getAsync("key");
        assertThat(getError(bounded.getAsync("key"))).isInstanceOf(UnavailableException.class);
        answerRead(a);
        lastRead = bounded.getAsync("key");
        answerRead(a);
    }

    @Test
    void idleClientHasNoTimerAndOneConnection() {
        readFrom(a);
        long initialCount = loop.getScheduledCount();
        for (int index = 0; index < 1000; index++) {
            readFrom(a);
        }
        assertThat(loop.getScheduledCount() - initialCount).isLessThan(3);
        loop.advanceMillis(11_000);
        assertThat(loop.getPendingTimerCount()).isZero();
        assertThat(List.of(a.links.size(), b.links.size(), c.links.size())).containsExactly(1, 0, 0);
    }

    @Test
    void deadAndSilentEndpointsAreSkipped() {
        b.kill();
        c.silent = true;
        for (int seed = 0; seed < 6; seed++) {
            lastRead = cluster.createBuilder()
                    .random(new SplittableRandom(seed))
                    .build()
                    .getNamespace("default")
                    .getAsync("key");
            loop.advanceMillis(250);
            answerRead(a);
        }
    }

    @Test
    void missingNamespaceFailsQuicklyButLaggingGossipDoesNot() {
        cluster.route = null;
        startRead();
        loop.advanceMillis(300);
        assertThat(getError(lastRead)).isInstanceOf(NamespaceNotFoundException.class);
        c.ownRoute = createRoute(1, 0);
        startRead();
        loop.advanceMillis(150);
        answerRead(a);
    }

    @Test
    void nodeOfAnotherClusterGetsNoRequest() {
        readFrom(a);
        a.clusterId = 43;
        a.dropConnections();
        startRead();
        loop.advanceMillis(10_000);
        assertThat(a.takeAll(RANGE)).isEmpty();
        assertThat(getError(lastRead))
                .hasMessageContaining("cluster id is 000000000000002b, expected 000000000000002a");
    }

    @Test
    void addressTranslatorAppliesToEndpointsAndMembers() {
        lastRead = cluster.createBuilder()
                .addressTranslator(address -> "c:1")
                .build()
                .getNamespace("default")
                .getAsync("key");
        answerRead(c);
        assertThat(a.connectCount + b.connectCount).isZero();
    }

    @Test
    void listReadsEveryPageAtTheFirstPagesRevision() {
        CompletableFuture<Page> list = namespace.listAsync("p/");
        a.take(RANGE).respond(createRange(20, true, createKeyValue("p/1", 1)));
        failOverToB();
        Exchange second = b.take(RANGE);
        assertThat(second.request().getRange().getRevision()).isEqualTo(20);
        assertThat(second.request().getRange().getKey().toStringUtf8()).isEqualTo("p/1\0");
        assertThat(second.request().getRange().getRangeEnd().toStringUtf8()).isEqualTo("p0");
        second.respond(createRange(25, false, createKeyValue("p/2", 2)));
        assertThat(getValue(list).revision()).isEqualTo(20);
        assertThat(getValue(list).entries()).map(Entry::keyString).containsExactly("p/1", "p/2");
    }

    @Test
    void responseToATimedOutAttemptCompletesALocalStatus() {
        readFrom(a);
        CompletableFuture<AdminResponse> status = client.getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setStatus(StatusRequest.newBuilder().setLocalOnly(true))
                        .build());
        Exchange firstAttempt = a.take(Request.BodyCase.ADMIN);
        loop.advanceMillis(250);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.ADMIN)).hasSize(1);

        AdminResponse expected = AdminResponse.newBuilder()
                .setStatus(ClusterStatus.newBuilder().setReportingNode("a"))
                .build();
        firstAttempt.respond(Response.newBuilder().setAdmin(expected));

        assertThat(getValue(status)).isEqualTo(expected);
    }

    @Test
    void adminRetryKeepsItsTokenAndReportsAnUnknownOutcome() {
        readFrom(a);
        b.kill();
        c.kill();
        CompletableFuture<AdminResponse> create = client.getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder().setNamespace("new"))
                        .build());
        long token = a.take(Request.BodyCase.ADMIN)
                .request()
                .getAdmin()
                .getCreateNamespace()
                .getRequestToken();
        a.dropConnections();
        loop.advanceMillis(100);
        Exchange retry = a.take(Request.BodyCase.ADMIN);
        assertThat(retry.request().getAdmin().getCreateNamespace().getRequestToken())
                .isEqualTo(token)
                .isNotZero();
        retry.reject(FailureCode.FAILED_PRECONDITION);
        assertThat(getError(create)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void adminTimeoutNamesTheLatestRefusalAfterAConnectionFailure() {
        readFrom(a);
        b.kill();
        c.kill();
        CompletableFuture<AdminResponse> create = client.getAdmin()
                .withTimeout(Duration.ofSeconds(2))
                .callAsync(AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder().setNamespace("new"))
                        .build());
        a.take(Request.BodyCase.ADMIN)
                .respond(Response.newBuilder()
                        .setFailure(Failure.newBuilder()
                                .setCode(FailureCode.UNAVAILABLE)
                                .setMessage("too few live nodes")));

        a.kill();
        loop.advanceMillis(3_000);

        assertThat(getError(create)).hasMessageContaining("too few live nodes");
    }

    @Test
    void invalidSettingsAreNamed() {
        assertThatThrownBy(() -> ViewstampClient.connect("localhost"))
                .hasMessageContaining("'localhost' is not HOST:PORT");
        assertThatThrownBy(() -> namespace.withTimeout(Duration.ZERO)).hasMessageContaining("timeout=PT0S");
    }

    @Test
    void answeredPingIsNotRepeatedWithinAShortViewChange() {
        readFrom(a);
        CompletableFuture<?> read = namespace.getAsync("key");
        loop.advanceMillis(250);
        assertThat(a.pingCount).isOne();
        assertThat(read).isNotDone();
    }
}
