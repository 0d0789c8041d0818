package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.WATCH;
import static io.viewstamp.protocol.Request.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The attempts, pings and connections that refusals, slowness and outages cause. */
class AmplificationTest extends ScriptedTest {
    private final Namespace longTimeoutNamespace = namespace.withTimeout(Duration.ofMinutes(10));

    private void startPuts(int count) {
        for (int index = 0; index < count; index++) {
            var unused = longTimeoutNamespace.putAsync("key", "value");
        }
    }

    private void readOnce(long roundTripMillis) {
        var unused = namespace.getAsync("key");
        Exchange read = a.take(RANGE);
        loop.advanceMillis(roundTripMillis);
        read.respond(createRange(1, false).setServerDelayMillis((int) roundTripMillis));
    }

    private void openStandby() {
        for (int second = 0; second < 25; second++) {
            readOnce(0);
            loop.advanceMillis(1000);
        }
        assertThat(b.links).hasSize(1);
    }

    /** The node accepts 20 writes in flight, and refuses the others of a pipeline. */
    @Test
    void pipelineAtALimitOfTheNodeRepeatsFewWrites() {
        startPuts(5000);
        int resultCount = 0;
        int attemptCount = 0;
        while (resultCount < 5000) {
            List<Exchange> writes = a.takeWrites();
            attemptCount += writes.size();
            loop.advanceMillis(1);
            for (int index = 0; index < writes.size(); index++) {
                if (index < 20) {
                    resultCount++;
                    writes.get(index).respondWithRevision(1);
                } else {
                    writes.get(index).reject(index == 20 ? FailureCode.OVERLOADED : FailureCode.OUT_OF_ORDER);
                }
            }
        }

        assertThat(attemptCount).isLessThan(6000);
    }

    @Test
    void singleResultDoesNotResetTheBackoff() {
        var unused = longTimeoutNamespace.getAsync("key");
        int refusalCount = 0;
        for (int millis = 0; millis < 10_000; millis++) {
            for (Exchange read : a.takeAll(RANGE)) {
                read.respond(createRange(1, false));
                unused = longTimeoutNamespace.getAsync("key");
                a.take(RANGE).reject(FailureCode.OVERLOADED);
                refusalCount++;
            }
            loop.advanceMillis(1);
        }

        assertThat(refusalCount).isBetween(20, 60);
    }

    @Test
    void refusalOfAnExpiredCallPausesItsQueue() {
        var unused = namespace.withTimeout(Duration.ofMillis(30)).getAsync("key");
        Exchange expired = a.take(RANGE);
        loop.advanceMillis(30);
        expired.reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(1000));

        unused = namespace.getAsync("key");
        loop.advanceMillis(1000);
        assertThat(a.inbox).isEmpty();
        loop.advanceMillis(5);
        a.take(RANGE);
    }

    @Test
    void pipelineMovesOnlyAfterItsFirstCallHasSucceededElsewhere() {
        openStandby();
        startPuts(100);
        assertThat(a.takeWrites()).hasSize(100);
        a.silent = true;
        loop.advanceMillis(100);

        b.takeCommand(Command.BodyCase.PUT).respondWithRevision(1);

        assertThat(b.takeWrites()).hasSize(99);
    }

    @Test
    void shortPauseOfAMemberRepeatsOneCallOfAPipeline() {
        openStandby();
        startPuts(100);
        List<Exchange> writes = a.takeWrites();
        a.pause();
        writes.forEach(write -> write.respondWithRevision(1));
        loop.advanceMillis(400);
        a.resume();

        assertThat(b.takeWrites()).hasSize(1);
        assertThat(a.takeWrites()).isEmpty();
    }

    @Test
    void jitterOfAConnectionWithFewCallsCausesFewPings() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 500; index++) {
            readOnce(random.nextInt(5) == 0 ? random.nextInt(40, 70) : 10);
            loop.advanceMillis(1000);
        }

        assertThat(a.pingCount).isLessThan(500 / 20);
    }

    @Test
    void longOutageCostsAboutOneAttemptASecondAndANewViewEndsTheDelay() {
        openStandby();
        startPuts(100);
        int attemptCount = 0;
        for (int millis = 0; millis < 40_000; millis += 10) {
            for (Exchange write : cluster.takeFromAllNodes(WRITE)) {
                attemptCount += millis >= 10_000 ? 1 : 0;
                write.reject(FailureCode.UNAVAILABLE);
            }
            loop.advanceMillis(10);
        }
        assertThat(attemptCount).isBetween(15, 30);

        cluster.takeFromAllNodes(WRITE).forEach(write -> write.reject(FailureCode.UNAVAILABLE));
        a.announceRoute(createRoute(1, 3));
        a.takeCommand(Command.BodyCase.PUT).respondWithRevision(1);
        assertThat(a.takeWrites()).hasSize(99);
    }

    @Test
    void pauseOfAllNodesMovesNoStream() {
        var unused = namespace.watchAsync(KeyRange.all(), 1, event -> {});
        a.take(WATCH).respond(Response.newBuilder().setWatch(WatchResponse.getDefaultInstance()));
        cluster.openSession(namespace, 2000);
        loop.advanceMillis(25_000);

        List.of(a, b, c).forEach(ScriptedCluster.Node::pause);
        loop.advanceMillis(2900);
        List.of(b, c, a).forEach(ScriptedCluster.Node::resume);
        loop.advanceMillis(5000);

        assertThat(cluster.takeFromAllNodes(WATCH)).isEmpty();
    }

    @Test
    void connectionToAPausedNodeIsReplacedLaterIfItsHostAcknowledges() {
        readOnce(0);
        a.acknowledgesBytes = true;
        a.pause();
        var unused = longTimeoutNamespace.getAsync("key");
        Exchange read = a.take(RANGE);

        loop.advanceMillis(12_000);
        assertThat(a.links).containsExactly(read.link());
        loop.advanceMillis(100);
        assertThat(a.links).doesNotContain(read.link());
    }

    /** The node serves 100 reads a second, and the application starts 1,000. */
    @Test
    void backlogThatCannotBeServedInTimeShrinksToAQuarterOfTheTimeout() {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        List<Exchange> received = new ArrayList<>();
        for (int step = 0; step < 800; step++) {
            for (int index = 0; index < 10; index++) {
                reads.add(namespace.getAsync("key"));
            }
            received.addAll(a.takeAll(RANGE));
            received.remove(0)
                    .respond(createRange(1, false).setQueueDelayMillis(100).setServerDelayMillis(2000));
            loop.advanceMillis(10);
        }

        assertThat(reads.stream().filter(read -> !read.isDone()).count()).isBetween(200L, 400L);
        assertThat(reads)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .allSatisfy(read -> assertThat(getError(read)).hasMessageContaining("overloaded"));
    }
}
