package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.LOCATE_PRIMARY;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.RENEW_SESSIONS;
import static io.viewstamp.protocol.Request.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the client sends when the network loses packets. */
class CongestionTest extends ScriptedTest {
    private void readWithDelay(int delayMillis) {
        CompletableFuture<?> read = namespace.getAsync("key");
        Exchange exchange = a.take(RANGE);
        loop.advanceMillis(delayMillis);
        exchange.respond(createRange(1, false));
        getValue(read);
    }

    /** Starts a read every 50 ms, answers at once, and returns the number of batches in which they arrived. */
    private int countBatches(int readCount) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        int batchCount = 0;
        while (reads.size() < readCount || !reads.get(readCount - 1).isDone()) {
            loop.advanceMillis(50);
            batchCount += answerBatch();
            if (reads.size() < readCount) {
                reads.add(namespace.getAsync("key"));
            }
            batchCount += answerBatch();
        }
        reads.forEach(ScriptedCluster::getValue);
        return batchCount;
    }

    /** Returns the number of batches that were waiting, 0 or 1. */
    private int answerBatch() {
        List<Exchange> batch = a.takeAll(RANGE);
        batch.forEach(exchange -> exchange.respond(createRange(1, false)));
        return batch.isEmpty() ? 0 : 1;
    }

    @Test
    void singleStallDelaysNoCall() {
        readWithDelay(0);
        readWithDelay(1000);
        assertThat(countBatches(20)).isEqualTo(20);
    }

    @Test
    void repeatedStallsCauseBatchesUntilAnswersArePromptAgain() {
        readWithDelay(0);
        readWithDelay(250);
        readWithDelay(250);
        assertThat(countBatches(20)).isBetween(2, 5);
        countBatches(400);
        assertThat(countBatches(20)).isEqualTo(20);
    }

    @Test
    void withoutRetransmissionsOnlyVeryLateAnswersCauseBatches() {
        a.losesPackets = false;
        readWithDelay(0);
        readWithDelay(250);
        readWithDelay(250);

        assertThat(countBatches(20)).isEqualTo(20);

        readWithDelay(800);
        readWithDelay(800);
        assertThat(countBatches(10)).isBetween(1, 5);

        countBatches(5);
        assertThat(countBatches(20)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"true, 10, 0", "false, 10, 15", "false, 20000, 4"})
    void lateAnswerHoldsBackWritesOnlyIfPacketsAreLostOrWritesAreLarge(
            boolean losesPackets, int valueBytes, int expectedCount) {
        a.losesPackets = losesPackets;
        String value = "v".repeat(valueBytes);
        var unusedFirst = namespace.putAsync("key", value);
        a.take(WRITE);
        loop.advanceMillis(1100);

        for (int index = 0; index < 30; index++) {
            var unused = namespace.putAsync("key", value);
        }

        assertThat(a.takeAll(WRITE)).hasSize(expectedCount);
    }

    @Test
    void oneLargeValueDoesNotSerializeSmallCallsToASlowNode() {
        a.losesPackets = false;
        var unusedLarge = namespace.putAsync("key", "v".repeat(60_000));
        a.take(WRITE);
        loop.advanceMillis(1100);
        for (int index = 0; index < 6; index++) {
            var unused = namespace.putAsync("key", "value");
        }

        assertThat(a.takeAll(WRITE)).hasSize(6);
    }

    @Test
    void windowToASlowNodeRecoversOnceNoPacketsAreLost() {
        var unusedFirst = namespace.getAsync("key");
        a.take(RANGE);
        loop.advanceMillis(1100);
        var unusedSecond = namespace.getAsync("key");
        assertThat(a.takeAll(RANGE)).isEmpty();

        a.losesPackets = false;
        loop.advanceMillis(1100);
        var unusedThird = namespace.getAsync("key");

        assertThat(a.takeAll(RANGE)).hasSize(2);
    }

    @Test
    void shortQueueIsNotShedWithoutPacketLoss() {
        a.losesPackets = false;
        CompletableFuture<?> rejected =
                namespace.withTimeout(Duration.ofMillis(400)).getAsync("key");
        var unused = namespace.getAsync("key");
        List<Exchange> reads = a.takeAll(RANGE);
        reads.get(0).reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED));
        loop.advanceMillis(150);

        reads.get(1).respond(createRange(1, false));

        assertThat(answerBatch()).isOne();
        getValue(rejected);
    }

    @Test
    void queueOfLargeCallsIsShedWithoutPacketLoss() {
        a.losesPackets = false;
        String value = "v".repeat(400_000);
        Namespace limited = namespace.withTimeout(Duration.ofSeconds(2));
        var unusedFirst = limited.putAsync("key", value);
        Exchange first = a.takeCommand(Command.BodyCase.PUT);
        loop.advanceMillis(1200);
        List<CompletableFuture<?>> queued = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            queued.add(limited.putAsync("key", value));
        }
        loop.runDueTasks();
        first.respondWithRevision(1);

        assertThat(a.takeAll(WRITE)).isEmpty();
        assertThat(getError(queued.get(4))).hasMessageContaining("overloaded");
    }

    @Test
    void lateAttemptDoesNotCancelTheDecreaseAfterARejection() {
        a.losesPackets = false;
        var unusedLate = namespace.getAsync("key");
        a.take(RANGE);
        loop.advanceMillis(600);
        var unusedRejected = namespace.getAsync("key");
        a.take(RANGE).reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED));
        loop.advanceMillis(100);

        assertThat(a.takeAll(RANGE)).isEmpty();
    }

    @Test
    void callerThatWaitsForEachAnswerIsNotDelayed() {
        readWithDelay(0);
        for (int readCount = 0; readCount < 5; readCount++) {
            readWithDelay(250);
        }
    }

    @Test
    void longRoundTripIsNotAStall() {
        for (int readCount = 0; readCount < 5; readCount++) {
            readWithDelay(250);
            loop.advanceMillis(50);
        }
    }

    @Test
    void callsThatWaitForABatchAreNotShedAfterALongStall() {
        readWithDelay(0);
        readWithDelay(250);
        readWithDelay(6000);
        readWithDelay(0);
        assertThat(countBatches(40)).isPositive();
    }

    private void raiseBatchIntervalAboveOneSecond() {
        readWithDelay(0);
        for (int stallCount = 0; stallCount < 4; stallCount++) {
            readWithDelay(250);
        }
    }

    @Test
    void idleConnectionForgetsItsBatchInterval() {
        raiseBatchIntervalAboveOneSecond();
        loop.advanceMillis(11_000);
        assertThat(countBatches(20)).isEqualTo(20);
    }

    @Test
    void callWaitsForABatchForAtMostAFifthOfItsTimeout() {
        raiseBatchIntervalAboveOneSecond();
        loop.advanceMillis(50);
        CompletableFuture<?> read = namespace.withTimeout(Duration.ofSeconds(1)).getAsync("key");
        loop.advanceMillis(190);
        assertThat(answerBatch()).isZero();
        loop.advanceMillis(20);
        assertThat(answerBatch()).isOne();
        getValue(read);
    }

    @Test
    void renewalsOfAnotherNamespaceDoNotPostponeABatch() {
        cluster.route = createRoute(2, 0).toBuilder().setNamespace("other").build();
        Namespace other = client.getNamespace("other").withTimeout(Duration.ofMinutes(1));
        CompletableFuture<?> first = other.getAsync("key");
        answerBatch();
        getValue(first);
        cluster.route = createRoute(1, 0);
        raiseBatchIntervalAboveOneSecond();
        cluster.openSession(namespace, 1500);
        loop.advanceMillis(50);

        CompletableFuture<?> read = other.getAsync("key");
        assertThat(answerBatch()).isZero();
        loop.advanceMillis(2000);
        assertThat(answerBatch()).isOne();
        getValue(read);
    }

    @Test
    void recoveryFromAnEvictionDoesNotWaitForABatch() {
        raiseBatchIntervalAboveOneSecond();
        CompletableFuture<?> write = namespace.putAsync("key", "value");
        Exchange attempt = a.takeCommand(Command.BodyCase.PUT);
        loop.advanceMillis(50);
        attempt.reject(FailureCode.CLIENT_EVICTED);
        a.takeCommand(Command.BodyCase.UNREGISTER_CLIENT);
        assertThat(write).isNotDone();
    }

    @Test
    void pauseAfterAnOutOfOrderWriteIsNotSilence() {
        CompletableFuture<?> write = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT)
                .reject(Failure.newBuilder().setCode(FailureCode.OUT_OF_ORDER).setRetryDelayMillis(1000));
        loop.advanceMillis(1100);
        a.takeCommand(Command.BodyCase.PUT).respondWithRevision(1);
        getValue(write);
        assertThat(b.probeCount + c.probeCount).isZero();
    }

    @Test
    void backlogIsShedWhileTheConnectionSendsBatches() {
        raiseBatchIntervalAboveOneSecond();
        Namespace limited = namespace.withTimeout(Duration.ofSeconds(1));
        CompletableFuture<?> retried = limited.getAsync("key");
        a.take(RANGE).reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED));
        loop.runDueTasks();
        CompletableFuture<?> late = limited.getAsync("key");
        loop.advanceMillis(600);
        a.take(RANGE).respond(createRange(1, false));
        getValue(retried);
        assertThat(getError(late)).hasMessageContaining("overloaded");
    }

    @Test
    void probeNamesTheKnownViewSoThatTheMemberCanHoldIt() {
        cluster.route = createRoute(1, 3);
        b.holdsProbes = true;
        CompletableFuture<?> read = namespace.getAsync("key");
        a.take(RANGE);
        loop.advanceMillis(250);
        Exchange probe = b.take(LOCATE_PRIMARY);
        assertThat(probe.request().getKnownView().getView()).isEqualTo(3);
        probe.respond(Response.newBuilder().setRoute(createRoute(1, 4)));
        b.take(RANGE).respond(createRange(1, false));
        getValue(read);
    }

    @Test
    void lookupConnectionsBackOffWhileEveryNodeIsSilent() {
        readWithDelay(0);
        int initialCount = b.connectCount + c.connectCount;
        List.of(a, b, c).forEach(node -> node.silent = true);
        CompletableFuture<?> read = namespace.withTimeout(Duration.ofMinutes(1)).getAsync("key");
        loop.advanceMillis(4000);
        assertThat(b.connectCount + c.connectCount - initialCount).isBetween(1, 4);

        cluster.route = createRoute(1, 2);
        c.silent = false;
        loop.advanceMillis(6000);
        List<Exchange> attempts = c.takeAll(RANGE);
        assertThat(attempts).hasSize(1);
        attempts.get(0).respond(createRange(1, false));
        getValue(read);
    }

    @ParameterizedTest
    @CsvSource({"true, 200", "false, 1700"})
    void unansweredRenewalKeepsItsConnectionLongerWithoutPacketLoss(boolean losesPacketsLater, int delayMillis) {
        cluster.renewsSessions = false;
        a.losesPackets = false;
        cluster.openSession(namespace, 12_000);
        loop.advanceMillis(4000);
        Exchange stalled = a.take(RENEW_SESSIONS);

        loop.advanceMillis(3000);
        assertThat(a.takeAll(RENEW_SESSIONS)).isEmpty();

        a.losesPackets = losesPacketsLater;
        loop.advanceMillis(delayMillis);
        assertThat(a.take(RENEW_SESSIONS).link()).isNotSameAs(stalled.link());
    }

    @Test
    void renewalWithAShortTtlMovesToANewConnectionWithoutPacketLoss() {
        cluster.renewsSessions = false;
        a.losesPackets = false;
        cluster.openSession(namespace, 4800);
        loop.advanceMillis(1600);
        Exchange stalled = a.take(RENEW_SESSIONS);
        loop.advanceMillis(1950);

        assertThat(a.take(RENEW_SESSIONS).link()).isNotSameAs(stalled.link());
    }

    @Test
    void unansweredRenewalMovesToANewConnectionButASlowNodeKeepsItsConnection() {
        cluster.renewsSessions = false;
        cluster.openSession(namespace, 12_000);
        loop.advanceMillis(4000);
        Exchange stalled = a.take(RENEW_SESSIONS);
        loop.advanceMillis(1400);
        assertThat(a.takeAll(RENEW_SESSIONS)).isEmpty();
        loop.advanceMillis(200);
        Exchange repeated = a.take(RENEW_SESSIONS);
        assertThat(repeated.link()).isNotSameAs(stalled.link());

        loop.advanceMillis(1900);
        repeated.respond(createRenewal(12_000));
        loop.advanceMillis(2500);
        assertThat(a.take(RENEW_SESSIONS).link()).isSameAs(repeated.link());
    }
}
