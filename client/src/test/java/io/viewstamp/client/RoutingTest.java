package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.LOCATE_PRIMARY;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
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
    void brokenConnectionIsFollowedByHeldProbesWithoutPolling() {
        startRead();
        a.take(RANGE);
        b.holdsProbes = true;
        c.holdsProbes = true;
        a.kill();
        Exchange probe = b.take(LOCATE_PRIMARY);
        loop.advanceMillis(900);
        assertThat(List.of(b.probeCount, c.probeCount)).containsExactly(1, 1);
        assertThat(a.connectCount).isLessThan(12);
        probe.respond(Response.newBuilder().setRoute(createRoute(1, 1)));
        answerRead(b);
    }

    @Test
    void silentPrimaryIsReplacedSoonAfterTheViewChange() {
        readFrom(a);
        a.silent = true;
        startRead();
        loop.advanceMillis(249);
        assertThat(b.probeCount).isZero();
        loop.advanceMillis(51);
        assertThat(b.probeCount).isBetween(1, 2);
        cluster.route = createRoute(1, 1);
        loop.advanceMillis(63);
        answerRead(b);
    }

    @Test
    void slowPrimaryCausesProbesOnlyUntilItsDelayIsKnown() {
        readFrom(a);
        CompletableFuture<Optional<Entry>> slowRead =
                client.getNamespace(cluster.route.getNamespace()).getAsync("key");
        Exchange exchange = a.take(RANGE);
        loop.advanceMillis(350);
        assertThat(b.probeCount).isPositive();
        loop.advanceMillis(649);
        assertThat(c.probeCount).isZero();
        loop.advanceMillis(201);
        assertThat(c.probeCount).isPositive();
        exchange.respond(createRange(1, false));
        assertThat(getValue(slowRead)).isEmpty();

        int probeCount = b.probeCount + c.probeCount;
        startRead();
        loop.advanceMillis(1600);
        answerRead(a);
        assertThat(b.probeCount + c.probeCount).isEqualTo(probeCount);
    }

    @Test
    void silenceTimeoutStaysRaisedWhileAnswersAreSlow() {
        readFrom(a);
        readWithDelay(240);
        for (int readCount = 0; readCount < 150; readCount++) {
            readWithDelay(300);
        }
        assertThat(b.probeCount + c.probeCount).isZero();

        for (int readCount = 0; readCount < 11; readCount++) {
            readWithDelay(1);
            loop.advanceMillis(1000);
        }
        readWithDelay(300);
        assertThat(b.probeCount).isPositive();
    }

    private void readWithDelay(int delayMillis) {
        startRead();
        loop.advanceMillis(delayMillis);
        answerRead(a);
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
        a.links.clear();
        for (int index = 0; index < 4; index++) {
            lastRead = namespace.withTimeout(Duration.ofSeconds(1)).getAsync("key");
            loop.advanceMillis(index < 3 ? 1000 : 600);
        }
        answerRead(a);
    }

    @Test
    void slowPrimaryGetsNoDuplicateRequest() {
        startRead();
        loop.advanceMillis(3000);
        answerRead(a);
    }

    @Test
    void redirectsAreFollowedOnlyToNewerRoutes() {
        startRead();
        cluster.route = createRoute(1, 0);
        a.take(RANGE)
                .reject(Failure.newBuilder().setCode(FailureCode.NOT_PRIMARY).setRoute(createRoute(1, 2)));
        c.take(RANGE)
                .reject(Failure.newBuilder().setCode(FailureCode.NOT_PRIMARY).setRoute(createRoute(1, 1)));
        assertThat(c.takeAll(RANGE)).isEmpty();
        loop.advanceMillis(10);
        assertThat(b.takeAll(RANGE)).isEmpty();
        c.take(RANGE)
                .reject(Failure.newBuilder()
                        .setCode(FailureCode.NOT_PRIMARY)
                        .setRoute(createRoute(1, 1).toBuilder().setEpoch(1)));
        answerRead(b);
    }

    @Test
    void viewThatNeverFormsDoesNotHideTheServingPrimary() {
        startRead();
        c.silent = true;
        a.take(RANGE)
                .reject(Failure.newBuilder().setCode(FailureCode.NOT_PRIMARY).setRoute(createRoute(1, 5)));
        cluster.route = createRoute(1, 1);
        loop.advanceMillis(1400);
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
        readFrom(c);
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
    void heldBackCallFailsWhenNoAnswerCouldBeInTime() {
        Namespace limited = namespace.withTimeout(Duration.ofMillis(400));
        CompletableFuture<Optional<Entry>> rejected = limited.getAsync("key");
        startRead();
        List<Exchange> reads = a.takeAll(RANGE);
        reads.get(0).reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED));
        // The window is now one call, and the other read holds it.
        loop.advanceMillis(150);
        assertThat(rejected).isNotDone();
        reads.get(1).respond(createRange(1, false, createKeyValue("key", 1)));
        assertThat(getError(rejected)).isInstanceOf(UnavailableException.class).hasMessageContaining("overloaded");
        assertThat(a.takeAll(RANGE)).isEmpty();
    }

    @Test
    void delayedAttemptHoldsBackFurtherCalls() {
        for (int index = 0; index < 20; index++) {
            startRead();
        }
        List<Exchange> delayed = a.takeAll(RANGE);
        loop.advanceMillis(600);
        for (int index = 0; index < 100; index++) {
            startRead();
        }
        assertThat(a.takeAll(RANGE)).isEmpty();

        delayed.forEach(read -> read.respond(createRange(1, false, createKeyValue("key", 1))));
        assertThat(a.takeAll(RANGE)).hasSize(10);
    }

    @Test
    void reconnectionToASilentPrimaryResendsOneCallAtATime() {
        for (int index = 0; index < 20; index++) {
            startRead();
        }
        assertThat(a.takeAll(RANGE)).hasSize(20);
        loop.advanceMillis(1_100);
        startRead();
        loop.runDueTasks();

        a.dropConnections();
        loop.advanceMillis(20);
        assertThat(a.takeAll(RANGE)).hasSize(1);
    }

    @Test
    void queueThatShedsCallsFailsNewOnesAtOnceUntilItHasDrained() {
        Namespace limited = namespace.withTimeout(Duration.ofMillis(400));
        startRead();
        a.takeAll(RANGE).get(0).reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED));
        CompletableFuture<Optional<Entry>> late = limited.getAsync("key");
        for (int index = 0; index < 4; index++) {
            startRead();
        }
        loop.advanceMillis(200);
        answerPendingReads();
        assertThat(getError(late)).isInstanceOf(UnavailableException.class);

        CompletableFuture<Optional<Entry>> refused = limited.getAsync("key");
        loop.runDueTasks();
        assertThat(getError(refused)).hasMessageContaining("overloaded");
        CompletableFuture<Optional<Entry>> longerTimeout = namespace.getAsync("key");
        for (int round = 0; round < 5; round++) {
            answerPendingReads();
        }
        assertThat(longerTimeout).isCompleted();
        lastRead = limited.getAsync("key");
        answerRead(a);
    }

    private void answerPendingReads() {
        a.takeAll(RANGE).forEach(read -> read.respond(createRange(1, false, createKeyValue("key", 1))));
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
    void invalidSettingsAreNamed() {
        assertThatThrownBy(() -> ViewstampClient.connect("localhost"))
                .hasMessageContaining("'localhost' is not HOST:PORT");
        assertThatThrownBy(() -> namespace.withTimeout(Duration.ZERO)).hasMessageContaining("timeout=PT0S");
    }
}
