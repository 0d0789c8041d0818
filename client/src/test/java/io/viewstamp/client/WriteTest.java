package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteTest extends ScriptedTest {
    private static List<Long> listNumbers(List<Exchange> writes) {
        return writes.stream()
                .map(write -> write.request().getWrite().getRequestNumber())
                .toList();
    }

    private List<CompletableFuture<Long>> startPuts(int count) {
        List<CompletableFuture<Long>> futures = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            futures.add(namespace.putAsync("key" + index, "value"));
        }
        return futures;
    }

    @Test
    void writesWithLostRepliesAreResentUnchangedAndInOrder() {
        List<CompletableFuture<Long>> futures = startPuts(3);
        List<Exchange> first = a.takeWrites();
        failOverToB();
        List<Exchange> second = b.takeWrites();
        assertThat(listNumbers(second)).containsExactly(1L, 2L, 3L);
        for (int index = 0; index < 3; index++) {
            assertThat(second.get(index).request().getWrite())
                    .isEqualTo(first.get(index).request().getWrite());
            second.get(index).respondWithRevision(10 + index);
            assertThat(getValue(futures.get(index))).isEqualTo(10 + index);
        }
    }

    @Test
    void refusedWriteDelaysOnlyItsOwnPipeline() {
        CompletableFuture<Long> put = namespace.putAsync("key", "value");
        Exchange refused = a.takeCommand(Command.BodyCase.PUT);
        refused.reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(1000));
        Command deletion = Command.newBuilder()
                .setDeleteRange(DeleteRangeRequest.getDefaultInstance())
                .build();

        CompletableFuture<CommandResult> ordered = namespace.getRaw().execute(deletion, 0);
        assertThat(a.takeWrites()).isEmpty();

        for (long requestNumber = 1; requestNumber <= 2; requestNumber++) {
            CompletableFuture<CommandResult> independent = namespace.getRaw().execute(deletion, 1);
            Exchange exchange = a.takeCommand(Command.BodyCase.DELETE_RANGE);
            Write write = exchange.request().getWrite();
            assertThat(write.getClientId())
                    .isNotEqualTo(refused.request().getWrite().getClientId());
            assertThat(write.getRequestNumber()).isEqualTo(requestNumber);
            exchange.respondWithRevision(5);
            assertThat(getValue(independent).getRevision()).isEqualTo(5);
        }
        assertThat(put).isNotDone();
        assertThat(ordered).isNotDone();
        assertThat(a.connectCount).isOne();
    }

    @Test
    void timeoutAfterAnUnansweredAttemptIsUnknownEvenIfTheRetryWasRejected() {
        CompletableFuture<Long> put = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT);
        failOverToB();
        b.takeCommand(Command.BodyCase.PUT)
                .reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(60_000));
        loop.advanceMillis(10_000);
        assertThat(getError(put)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void timeoutAfterOnlyRejectedAttemptsIsNotApplied() {
        CompletableFuture<Long> put = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT)
                .reject(Failure.newBuilder()
                        .setCode(FailureCode.OVERLOADED)
                        .setRetryDelayMillis(60_000)
                        .setMessage("queue is full"));
        loop.advanceMillis(9_999);
        assertThat(put).isNotDone();
        assertThat(a.takeWrites()).isEmpty();
        loop.advanceMillis(1);
        assertThat(getError(put)).isInstanceOf(UnavailableException.class).hasMessageContaining("queue is full");
    }

    @Test
    void afterAnUnknownAttemptOnlyTheExecutedResultIsDefinite() {
        List<CompletableFuture<Long>> futures = startPuts(2);
        a.takeWrites().forEach(write -> write.reject(FailureCode.OUTCOME_UNKNOWN));
        List<Exchange> retries = b.takeWrites();
        retries.get(0).reject(FailureCode.FENCED);
        retries.get(1).reject(FailureCode.PERMISSION_DENIED);
        assertThat(getError(futures.get(0))).isInstanceOf(FencedException.class);
        assertThat(getError(futures.get(1))).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void evictedClientNeverRepeatsAWriteThatMayHaveExecuted() {
        CompletableFuture<Long> uncertain = namespace.putAsync("uncertain", "value");
        long oldClientId =
                a.takeCommand(Command.BodyCase.PUT).request().getWrite().getClientId();
        failOverToB();
        b.takeCommand(Command.BodyCase.PUT).reject(FailureCode.CLIENT_EVICTED);
        assertThat(getError(uncertain)).isInstanceOf(OutcomeUnknownException.class);

        CompletableFuture<Long> next = namespace.putAsync("next", "value");
        Exchange unregistration = b.takeCommand(Command.BodyCase.UNREGISTER_CLIENT);
        assertThat(unregistration.request().getWrite().getClientId()).isEqualTo(oldClientId);
        assertThat(unregistration.request().getWrite().getLowestPendingNumber()).isEqualTo(2);
        unregistration.respondWithRevision(1);
        loop.advanceMillis(10);
        Exchange write = b.takeCommand(Command.BodyCase.PUT);
        assertThat(write.request().getWrite().getClientId()).isNotEqualTo(oldClientId);
        assertThat(write.getCommand().getPut().getKey().toStringUtf8()).isEqualTo("next");
        write.respondWithRevision(2);
        assertThat(getValue(next)).isEqualTo(2);
    }

    @Test
    void hedgedWriteOfAnEvictedClientIsResentOnceAllAttemptsAreRefused() {
        CompletableFuture<Long> write = namespace.putAsync("key", "value");
        Exchange first = a.takeCommand(Command.BodyCase.PUT);
        loop.advanceMillis(500);
        b.takeCommand(Command.BodyCase.PUT).reject(FailureCode.CLIENT_EVICTED);
        assertThat(write).isNotDone();
        first.reject(FailureCode.CLIENT_EVICTED);

        for (int round = 0; round < 5; round++) {
            loop.advanceMillis(50);
            for (Exchange attempt : cluster.takeFromAllNodes(Request.BodyCase.WRITE)) {
                if (attempt.request().getWrite().getClientId()
                        == first.request().getWrite().getClientId()) {
                    attempt.reject(FailureCode.CLIENT_EVICTED);
                } else {
                    attempt.respondWithRevision(5);
                }
            }
        }
        assertThat(getValue(write)).isEqualTo(5);
    }

    @Test
    void hedgedWriteThatExecutedBeforeTheEvictionReturnsItsResult() {
        CompletableFuture<Long> write = namespace.putAsync("key", "value");
        Exchange first = a.takeCommand(Command.BodyCase.PUT);
        loop.advanceMillis(500);
        b.takeCommand(Command.BodyCase.PUT).reject(FailureCode.CLIENT_EVICTED);
        first.respondWithRevision(5);

        assertThat(getValue(write)).isEqualTo(5);
    }

    @Test
    void hedgedWriteOfAnEvictedClientIsUnknownIfAnAttemptStaysUnanswered() {
        CompletableFuture<Long> write =
                namespace.withTimeout(Duration.ofHours(1)).putAsync("key", "value");
        Exchange first = a.takeCommand(Command.BodyCase.PUT);
        for (int round = 0; round < 100; round++) {
            loop.advanceMillis(100);
            for (Exchange attempt : cluster.takeFromAllNodes(Request.BodyCase.WRITE)) {
                assertThat(attempt.request().getWrite().getClientId())
                        .isEqualTo(first.request().getWrite().getClientId());
                attempt.reject(FailureCode.CLIENT_EVICTED);
            }
        }
        assertThat(getError(write)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void evictedClientStopsWaitingForAnUnresponsiveMember() {
        CompletableFuture<Long> write = namespace.putAsync("key", "value");
        a.takeCommand(Command.BodyCase.PUT);
        a.pause();
        for (int round = 0; round < 20 && !write.isDone(); round++) {
            loop.advanceMillis(100);
            cluster.takeFromAllNodes(Request.BodyCase.WRITE)
                    .forEach(attempt -> attempt.reject(FailureCode.CLIENT_EVICTED));
        }
        assertThat(getError(write)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void firstAttemptsAreResentAfterEviction() {
        List<CompletableFuture<Long>> futures = startPuts(2);
        a.takeWrites().get(0).reject(FailureCode.CLIENT_EVICTED);
        a.takeCommand(Command.BodyCase.UNREGISTER_CLIENT).reject(FailureCode.CLIENT_EVICTED);
        loop.advanceMillis(20);
        a.takeWrites().get(0).respondWithRevision(5);
        loop.advanceMillis(1);
        assertThat(getValue(futures.get(0))).isEqualTo(5);
        assertThat(futures.get(1)).isNotDone();
    }

    @Test
    void rejectedWriteIsResentOnlyAfterItsSuccessorsAreAnswered() {
        startPuts(3);
        List<Exchange> first = a.takeWrites();
        first.get(0).reject(FailureCode.UNAVAILABLE);
        first.get(1).reject(FailureCode.OUT_OF_ORDER);
        startPuts(1);
        loop.advanceMillis(50);
        assertThat(a.takeWrites()).isEmpty();
        first.get(2).reject(FailureCode.OUT_OF_ORDER);
        assertThat(listNumbers(a.takeWrites())).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void abandonedNumberDoesNotBlockLaterWrites() {
        CompletableFuture<Long> abandoned =
                namespace.withTimeout(Duration.ofMillis(50)).putAsync("key", "value");
        a.takeWrites();
        loop.advanceMillis(50);
        assertThat(getError(abandoned)).isInstanceOf(OutcomeUnknownException.class);
        startPuts(1);
        Write next = a.takeCommand(Command.BodyCase.PUT).request().getWrite();
        assertThat(List.of(next.getRequestNumber(), next.getLowestPendingNumber()))
                .containsExactly(2L, 2L);
    }

    @Test
    void numbersStayInsideTheWindowOfTheLowestPendingWrite() {
        startPuts(20_000);
        for (var writes = a.takeWrites(); !writes.isEmpty(); writes = a.takeWrites()) {
            writes.forEach(write -> write.respondWithRevision(1));
        }
        startPuts(Limits.MAX_PENDING_WRITES_PER_CLIENT + 2);
        List<Exchange> writes = a.takeWrites();
        assertThat(writes).hasSize(Limits.MAX_PENDING_WRITES_PER_CLIENT);
        writes.get(1).respondWithRevision(2);
        assertThat(a.takeWrites()).isEmpty();
        writes.get(0).respondWithRevision(1);
        assertThat(a.takeWrites()).hasSize(2);
    }

    @Test
    void uncertainWriteIsNotSentToTheSuccessorGroup() {
        CompletableFuture<Long> uncertain = namespace.putAsync("uncertain", "value");
        long oldClientId =
                a.takeCommand(Command.BodyCase.PUT).request().getWrite().getClientId();
        cluster.route = ScriptedCluster.createRoute(2, 1);
        a.kill();
        assertThat(getError(uncertain)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(b.takeWrites()).isEmpty();

        startPuts(1);
        Request next = b.takeCommand(Command.BodyCase.PUT).request();
        assertThat(next.getGroupId()).isEqualTo(2);
        assertThat(next.getWrite().getClientId()).isNotEqualTo(oldClientId);
        assertThat(next.getWrite().getRequestNumber()).isEqualTo(1);
    }

    @Test
    void writesThatADeletedGroupRejectedMoveToItsSuccessor() {
        List<CompletableFuture<Long>> futures = startPuts(2);
        List<Exchange> writes = a.takeWrites();
        cluster.route = ScriptedCluster.createRoute(2, 1);
        writes.get(0).reject(FailureCode.NAMESPACE_NOT_FOUND);
        b.takeWrites().forEach(write -> write.respondWithRevision(9));
        assertThat(futures).allSatisfy(future -> assertThat(getValue(future)).isEqualTo(9));
    }

    @Test
    void oversizedWriteFailsWithoutBeingSent() {
        CompletableFuture<Long> put = namespace.putAsync("key", "x".repeat(Limits.MAX_REQUEST_BYTES));
        assertThat(getError(put)).isInstanceOf(InvalidArgumentException.class);
        assertThat(a.takeWrites()).isEmpty();
    }

    @Test
    void viewsAttachTheFenceAndTheSession() {
        Session session = cluster.openSession(namespace, 9000);
        CompletableFuture<CasResult> cas = namespace
                .withFence(new FencingToken("e", 5))
                .withSession(session)
                .compareAndSetAsync("key", "value", 3);
        Exchange write = a.takeCommand(Command.BodyCase.TXN);
        assertThat(write.getCommand().getFence().getToken()).isEqualTo(5);
        assertThat(write.getCommand().getTxn().getCompares(0).getModRevision()).isEqualTo(3);
        assertThat(write.getCommand().getTxn().getSuccess(0).getPut().getSessionId())
                .isEqualTo(session.getId());
        write.respond(CommandResult.newBuilder()
                .setRevision(8)
                .setTxn(TxnResponse.newBuilder()
                        .addResults(TxnOperationResult.newBuilder()
                                .setRange(createRange(8, false, createKeyValue("key", 4))
                                        .getRange()))));
        assertThat(getValue(cas)).isEqualTo(new CasResult(false, 8, Optional.of(Entry.from(createKeyValue("key", 4)))));
    }

    @Test
    void closeFailsPendingAndLaterCalls() {
        CompletableFuture<Long> pending = namespace.putAsync("key", "value");
        a.takeWrites();
        CompletableFuture<Void> closed = client.closeAsync();
        loop.runDueTasks();
        CompletableFuture<Long> later = namespace.putAsync("key", "value");
        loop.runDueTasks();
        assertThat(closed).isCompleted();
        assertThat(getError(pending)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(getError(later)).isInstanceOf(UnavailableException.class);
        assertThat(a.links).isEmpty();
        assertThat(loop.getPendingTimerCount()).isZero();
    }

    @Test
    void refusalOfAHedgedWriteLeavesTheOutcomeOfItsFirstAttemptUnknown() {
        List<CompletableFuture<Long>> futures = startPuts(3);
        List<Exchange> attempts = a.takeWrites();
        loop.advanceMillis(500);
        attempts.get(1).reject(FailureCode.OUTCOME_UNKNOWN);
        attempts.get(2).reject(FailureCode.OVERLOADED);
        b.takeWrites().forEach(write -> write.reject(FailureCode.PERMISSION_DENIED));
        assertThat(futures)
                .map(future -> ((ViewstampException) getError(future)).getCode())
                .containsExactly(
                        FailureCode.OUTCOME_UNKNOWN, FailureCode.OUTCOME_UNKNOWN, FailureCode.PERMISSION_DENIED);
    }

    @Test
    void refusalOfAHedgedWriteIsUnknownWhileItsFirstAttemptIsOpen() {
        CompletableFuture<Long> write =
                namespace.withTimeout(Duration.ofSeconds(1)).putAsync("key", "value");
        assertThat(a.takeWrites()).hasSize(1);
        loop.advanceMillis(500);
        b.takeWrites()
                .get(0)
                .reject(Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(1000));
        loop.advanceMillis(600);
        assertThat(getError(write)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void writeFollowsItsRegistrationAtOnceHoweverOftenTheClientWasEvicted() {
        startPuts(1);
        for (int evictionCount = 0; evictionCount < 10; evictionCount++) {
            a.takeCommand(Command.BodyCase.PUT).reject(FailureCode.CLIENT_EVICTED);
            long nextClientId = cluster.nextClientId;
            a.takeCommand(Command.BodyCase.UNREGISTER_CLIENT).reject(FailureCode.CLIENT_EVICTED);
            for (int millis = 0; millis <= 500 && cluster.nextClientId == nextClientId; millis++) {
                loop.advanceMillis(1);
            }
        }
    }
}
