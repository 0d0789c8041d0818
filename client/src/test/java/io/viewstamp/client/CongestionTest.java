package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.RENEW_SESSIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the client sends when responses are late in the network, or in the node. */
class CongestionTest extends ScriptedTest {
    private static List<CompletableFuture<?>> startReads(Namespace target, int count) {
        return Stream.<CompletableFuture<?>>generate(() -> target.getAsync("key"))
                .limit(count)
                .toList();
    }

    private void respondAfter(List<Exchange> reads, int networkMillis, int queueMillis) {
        loop.advanceMillis((long) networkMillis + queueMillis);
        reads.forEach(read -> read.respond(
                createRange(1, false).setServerDelayMillis(queueMillis).setQueueDelayMillis(queueMillis)));
    }

    private void readSequentially(int count, int networkMillis, int queueMillis) {
        for (int index = 0; index < count; index++) {
            CompletableFuture<?> read = namespace.getAsync("key");
            respondAfter(List.of(a.take(RANGE)), networkMillis, queueMillis);
            getValue(read);
        }
    }

    /** Starts a read every 50 ms, responds at once, and returns the number of batches in which they arrived. */
    private int countBatches(int readCount) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        int batchCount = 0;
        while (reads.size() < readCount || !reads.get(readCount - 1).isDone()) {
            loop.advanceMillis(50);
            batchCount += respondToBatch();
            if (reads.size() < readCount) {
                reads.add(namespace.getAsync("key"));
            }
            batchCount += respondToBatch();
        }
        reads.forEach(ScriptedCluster::getValue);
        return batchCount;
    }

    /** Returns the number of batches that were waiting, 0 or 1. */
    private int respondToBatch() {
        List<Exchange> batch = a.takeAll(RANGE);
        respondAfter(batch, 0, 0);
        return batch.isEmpty() ? 0 : 1;
    }

    private void raiseBatchIntervalAboveOneSecond() {
        readSequentially(1, 0, 0);
        readSequentially(16, 250, 0);
    }

    /** Leaves the window of reads at its minimum. */
    private void congestNode() {
        readSequentially(1, 0, 0);
        readSequentially(3, 0, 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000})
    void singleLostPacketDelaysNoCall(int delayMillis) {
        readSequentially(1, 0, 0);
        readSequentially(1, delayMillis, 0);
        assertThat(countBatches(20)).isEqualTo(20);
    }

    @Test
    void repeatedDelaysInTheNetworkCauseBatchesUntilResponsesArePromptAgain() {
        raiseBatchIntervalAboveOneSecond();
        assertThat(countBatches(10)).isBetween(1, 3);
        countBatches(40);
        assertThat(countBatches(20)).isEqualTo(20);
    }

    @Test
    void slowNodeCausesNoBatches() {
        readSequentially(1, 0, 0);
        readSequentially(10, 0, 400);
        assertThat(countBatches(20)).isEqualTo(20);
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
        assertThat(respondToBatch()).isZero();
        loop.advanceMillis(20);
        assertThat(respondToBatch()).isOne();
        getValue(read);
    }

    @Test
    void renewalWaitsForNoBatchAndNoWindow() {
        cluster.openSession(namespace, 12_300);
        cluster.renewsSessions = false;
        raiseBatchIntervalAboveOneSecond();
        startReads(namespace, 100);
        loop.advanceMillis(100);
        assertThat(a.takeAll(RANGE)).hasSize(16);
        assertThat(a.takeAll(RENEW_SESSIONS)).hasSize(1);
    }

    @Test
    void queueDelayInTheNodeShrinksTheWindowInProportion() {
        openSendWindow();
        startReads(namespace, 1000);
        respondAfter(a.takeAll(RANGE), 0, 200);
        startReads(namespace, 1000);
        assertThat(a.takeAll(RANGE)).hasSize(250);
    }

    @Test
    void slowNodeStillGetsABatchOfSmallCalls() {
        readSequentially(10, 0, 400);
        startReads(namespace, 100);
        assertThat(a.takeAll(RANGE)).hasSize(16);
    }

    @Test
    void congestedNetworkGetsFewerLargeWritesThanSmallOnes() {
        raiseBatchIntervalAboveOneSecond();
        for (int index = 0; index < 30; index++) {
            var unused = namespace.putAsync("key", "v".repeat(20_000));
        }
        assertThat(a.takeWrites()).hasSize(2);
    }

    @Test
    void namespacesShareAFullWindowInTurn() {
        cluster.route = createRoute(2, 0).toBuilder().setNamespace("other").build();
        Namespace other = client.getNamespace("other");
        startReads(other, 1);
        respondToBatch();
        cluster.route = createRoute(1, 0);
        raiseBatchIntervalAboveOneSecond();
        startReads(namespace, 1000);
        startReads(other, 1);

        respondAfter(a.takeAll(RANGE).subList(0, 2), 0, 0);

        assertThat(a.takeAll(RANGE)).map(read -> read.request().getGroupId()).containsExactly(1L, 2L);
    }

    @Test
    void requestCarriesItsRemainingTime() {
        startReads(namespace.withTimeout(Duration.ofSeconds(2)), 1);
        assertThat(a.take(RANGE).request().getTimeoutMillis()).isEqualTo(2000);
        loop.advanceMillis(300);
        a.kill();
        assertThat(b.take(RANGE).request().getTimeoutMillis()).isEqualTo(1700);
    }

    @Test
    void longQueueShedsLateCallsAndFailsNewOnesAtOnceUntilItHasDrained() {
        congestNode();
        Namespace limited = namespace.withTimeout(Duration.ofMillis(400));
        List<CompletableFuture<?>> lateReads = startReads(limited, 30);
        List<CompletableFuture<?>> laterReads = startReads(namespace, 100);

        respondAfter(a.takeAll(RANGE), 0, 300);

        assertThat(getError(lateReads.get(29)))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("overloaded");
        CompletableFuture<?> refused = limited.getAsync("key");
        loop.runDueTasks();
        assertThat(getError(refused)).hasMessageContaining("overloaded");
        while (respondToBatch() > 0) {}
        laterReads.forEach(ScriptedCluster::getValue);
        startReads(limited, 1);
        assertThat(respondToBatch()).isOne();
    }

    @Test
    void shortQueueIsNotShed() {
        congestNode();
        List<CompletableFuture<?>> reads = startReads(namespace.withTimeout(Duration.ofMillis(400)), 40);
        respondAfter(a.takeAll(RANGE), 0, 300);
        while (respondToBatch() > 0) {}
        reads.forEach(ScriptedCluster::getValue);
    }

    @Test
    void queueOfLargeCallsIsShed() {
        raiseBatchIntervalAboveOneSecond();
        Namespace limited = namespace.withTimeout(Duration.ofMillis(600));
        List<CompletableFuture<Long>> writes = Stream.generate(() -> limited.putAsync("key", "v".repeat(400_000)))
                .limit(6)
                .toList();
        Exchange first = a.takeCommand(Command.BodyCase.PUT);
        loop.advanceMillis(450);
        first.respondWithRevision(1);
        assertThat(a.takeWrites()).isEmpty();
        assertThat(getError(writes.get(5))).hasMessageContaining("overloaded");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3_600_000})
    void pastStallShedsNoCall(int idleMillis) {
        readSequentially(1, 0, 0);
        readSequentially(1, 1500, 0);
        loop.advanceMillis(idleMillis);
        List<CompletableFuture<?>> reads = startReads(namespace.withTimeout(Duration.ofSeconds(2)), 10);
        respondToBatch();
        reads.forEach(ScriptedCluster::getValue);
    }

    @Test
    void pauseAfterAnOutOfOrderWriteMovesNoCall() {
        CompletableFuture<?> write = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT)
                .reject(Failure.newBuilder().setCode(FailureCode.OUT_OF_ORDER).setRetryDelayMillis(1000));
        loop.advanceMillis(1100);
        a.takeCommand(Command.BodyCase.PUT).respondWithRevision(1);
        getValue(write);
        assertThat(b.inbox).isEmpty();
    }

    @Test
    void connectionsBackOffWhileEveryNodeIsSilent() {
        readSequentially(1, 0, 0);
        int initialCount = b.connectCount + c.connectCount;
        List.of(a, b, c).forEach(node -> node.silent = true);
        CompletableFuture<?> read = namespace.withTimeout(Duration.ofMinutes(1)).getAsync("key");
        loop.advanceMillis(4000);
        assertThat(b.connectCount + c.connectCount - initialCount).isBetween(1, 4);
        cluster.route = createRoute(1, 2);
        c.silent = false;
        loop.advanceMillis(6000);
        c.takeAll(RANGE).get(0).respond(createRange(1, false));
        getValue(read);
    }

    @Test
    void longRoundTripCausesNoBatches() {
        List.of(a, b, c).forEach(node -> node.roundTripMillis = 250);
        startReads(namespace, 1);
        for (int millis = 0; millis < 2000 && a.inbox.isEmpty(); millis++) {
            loop.advanceMillis(1);
        }
        for (int readCount = 0; readCount < 20; readCount++) {
            assertThat(respondToBatch()).isOne();
            loop.advanceMillis(300);
            startReads(namespace, 1);
        }
    }

    @Test
    void callsThatWaitForABatchAreNotShedAfterALongStall() {
        raiseBatchIntervalAboveOneSecond();
        readSequentially(1, 6000, 0);
        a.takeAll(RANGE).forEach(read -> read.respond(createRange(1, false)));
        assertThat(countBatches(40)).isPositive();
    }

    @Test
    void oneLargeValueDoesNotSerializeSmallCallsToASlowNode() {
        readSequentially(10, 0, 400);
        var unusedLarge = namespace.putAsync("key", "v".repeat(60_000));
        a.takeCommand(Command.BodyCase.PUT);
        loop.advanceMillis(1100);
        for (int index = 0; index < 6; index++) {
            var unused = namespace.putAsync("key", "value");
        }
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE))
                .filteredOn(write -> write.request().getWrite().getRequestNumber() > 1)
                .hasSize(6);
    }

    @Test
    void renewalsOfAnotherNamespaceDoNotPostponeABatch() {
        cluster.route = createRoute(2, 0).toBuilder().setNamespace("other").build();
        Namespace other = client.getNamespace("other").withTimeout(Duration.ofMinutes(1));
        startReads(other, 1);
        respondToBatch();
        cluster.route = createRoute(1, 0);
        raiseBatchIntervalAboveOneSecond();
        cluster.openSession(namespace, 1500);
        loop.advanceMillis(50);
        startReads(other, 1);
        assertThat(respondToBatch()).isZero();
        loop.advanceMillis(2000);
        assertThat(respondToBatch()).isOne();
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
    void reconnectionOverACongestedNetworkResendsOneBatch() {
        b.kill();
        c.kill();
        raiseBatchIntervalAboveOneSecond();
        startReads(namespace, 100);
        loop.runDueTasks();
        a.dropConnections();
        loop.advanceMillis(2500);
        assertThat(a.takeAll(RANGE)).hasSize(16);
    }

    @Test
    void burstStartsWithASmallWindowThatDoublesWithEachRoundTrip() {
        readSequentially(500, 0, 0);
        loop.advanceMillis(60_000);
        startReads(namespace, 2000);

        for (int expectedCount : List.of(128, 256, 512)) {
            List<Exchange> reads = a.takeAll(RANGE);
            assertThat(reads.size()).isBetween(expectedCount, expectedCount + 1);
            respondAfter(reads, 0, 0);
        }
    }

    @Test
    void writesBeyondABatchDoNotOvertakeWaitingReads() {
        congestNode();
        var unusedFirst = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT).respondWithRevision(1);
        startReads(namespace, 100);
        loop.advanceMillis(1);
        for (int index = 0; index < 50; index++) {
            var unused = namespace.putAsync("key", "value");
        }
        assertThat(a.takeWrites()).hasSize(16);

        while (respondToBatch() > 0) {}
        assertThat(a.takeWrites()).hasSize(34);
    }

    @Test
    void writesThatWaitInTheNodeLeaveRoomForReads() {
        for (int index = 0; index < 1000; index++) {
            var unused = namespace.putAsync("key", "value");
        }
        loop.runDueTasks();
        List<CompletableFuture<?>> reads = startReads(namespace, 100);
        while (respondToBatch() > 0) {}

        reads.forEach(ScriptedCluster::getValue);
    }

    @Test
    void firstWriteDoesNotWaitForABacklogOfReads() {
        startReads(namespace, 5000);
        assertThat(a.takeAll(RANGE)).hasSizeBetween(1, 4999);

        CompletableFuture<Long> put = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT).respondWithRevision(2);

        assertThat(getValue(put)).isEqualTo(2);
    }
}
