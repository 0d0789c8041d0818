package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.CLOSE_SESSION;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static io.viewstamp.protocol.Command.BodyCase.RESIGN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order and the timeouts of shard callbacks. */
class ShardCallbackTest extends ScriptedTest {
    private static final ShardOptions PARALLEL = ShardOptions.defaults();
    private static final ShardOptions SERIAL = PARALLEL.withParallelCallbacks(false);

    private record Member(Session session, ShardMembership membership, Exchange grants) {}

    private final List<String> calls = new ArrayList<>();
    private final DeferringExecutor executor = new DeferringExecutor(loop);
    private final ShardListener listener = new RecordingListener();
    private final ViewstampClient worker =
            cluster.createBuilder().callbackExecutor(executor).build();

    private class RecordingListener implements ShardListener {
        @Override
        public void onAcquired(int shard, long token) {
            calls.add("acquired " + shard);
        }

        @Override
        public void onReleased(int shard, LossReason reason) {
            calls.add("released " + shard + " " + reason);
        }
    }

    /** Joins with a new session, and grants each of {@code shards} with {@code token}. */
    private Member joinSet(String name, ShardOptions options, ShardListener shardListener, long token, int... shards) {
        Session session = cluster.openSession(worker.getNamespace("default"), 9000);
        CompletableFuture<ShardMembership> joined = session.joinShardSetAsync("s", 4, name, options, shardListener);
        Exchange grants = a.take(Request.BodyCase.WATCH_GRANTS);
        a.takeCommand(JOIN_SHARD_SET).respondWithRevision(token);
        for (int shard : shards) {
            grants.respond(createGrant("s/" + shard, token, false));
        }
        return new Member(session, getValue(joined), grants);
    }

    private List<String> takeResignations() {
        List<Exchange> writes = a.takeWrites();
        writes.forEach(write -> write.respondWithRevision(11));
        return writes.stream()
                .map(write -> write.getCommand().getResign().getElection())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void callbacksAlternateAcrossSessions(boolean parallel, boolean reusesListener) {
        ShardOptions options = PARALLEL.withParallelCallbacks(parallel);
        Member first = joinSet("w", options, listener, 10, 0);
        executor.deferNextTask();
        first.grants().reject(FailureCode.SESSION_NOT_FOUND);
        Member second = reusesListener
                ? joinSet("renamed", options, listener, 20, 0)
                : joinSet("w", options, new RecordingListener(), 20, 0);
        assertThat(calls).containsExactly("acquired 0");
        assertThat(second.membership().isOwner(0)).isFalse();
        executor.runDeferredTask();
        assertThat(calls).containsExactly("acquired 0", "released 0 SESSION_ENDED", "acquired 0");
        assertThat(second.membership().isOwner(0)).isTrue();
    }

    @Test
    void serialCallbacksStaySerialAcrossSessions() {
        Member first = joinSet("w", SERIAL, listener, 10, 0);
        executor.deferNextTask();
        first.grants().reject(FailureCode.SESSION_NOT_FOUND);
        joinSet("w", SERIAL, listener, 20, 1);
        executor.runDeferredTask();
        assertThat(calls).containsExactly("acquired 0", "released 0 SESSION_ENDED", "acquired 1");
    }

    @Test
    void interruptStatusOfOneCallbackReachesNoOther() {
        List<Boolean> interruptStatuses = new ArrayList<>();
        ShardListener interrupting = new RecordingListener() {
            @Override
            public void onReleased(int shard, LossReason reason) {
                interruptStatuses.add(Thread.currentThread().isInterrupted());
                Thread.currentThread().interrupt();
            }
        };
        Member member = joinSet("w", SERIAL, interrupting, 10, 0, 1, 2);
        executor.deferNextTask();
        boolean isExecutorInterrupted;
        try {
            member.grants().reject(FailureCode.SESSION_NOT_FOUND);
            executor.runDeferredTask();
        } finally {
            isExecutorInterrupted = Thread.interrupted();
        }

        assertThat(interruptStatuses).containsExactly(false, false, false);
        assertThat(isExecutorInterrupted).isTrue();
    }

    @Test
    void otherWorkerOfTheSameClientDoesNotWait() {
        Member first = joinSet("w", PARALLEL, listener, 10, 0);
        executor.deferNextTask();
        first.grants().reject(FailureCode.SESSION_NOT_FOUND);
        Member second = joinSet("other", PARALLEL, new RecordingListener(), 20, 0);
        assertThat(second.membership().isOwner(0)).isTrue();
    }

    @Test
    void everyCloseWaitsForTheCallbacksOfAnEndedSession() {
        Member member = joinSet("w", SERIAL, listener, 10, 0);
        executor.deferNextTask();
        member.grants().reject(FailureCode.SESSION_NOT_FOUND);
        List<CompletableFuture<Void>> closes =
                List.of(member.membership().leaveAsync(), member.session().closeAsync(), worker.closeAsync());
        loop.advanceMillis(29_000);
        assertThat(closes).noneMatch(CompletableFuture::isDone);
        executor.runDeferredTask();
        assertThat(closes).allSatisfy(close -> assertThat(close).isCompleted());
    }

    @Test
    void closeOutlastsEveryTimeoutWhileSerialCallbacksMakeProgress() {
        ShardListener slowListener = new RecordingListener() {
            @Override
            public void onReleased(int shard, LossReason reason) {
                loop.advanceMillis(20_000);
                calls.add(reason + " after " + a.takeWrites().size() + " writes");
            }
        };
        joinSet("w", SERIAL, slowListener, 10, 0, 1, 2);
        calls.clear();
        executor.deferNextTask();
        CompletableFuture<Void> closed = worker.closeAsync();
        loop.runDueTasks();
        assertThat(getError(worker.getNamespace("default").openSessionAsync(Duration.ofSeconds(9))))
                .hasMessage("the client is closed");
        executor.runDeferredTask();
        assertThat(calls).hasSize(3).containsOnly("RESIGNED after 0 writes");
        a.takeCommand(CLOSE_SESSION).respondWithRevision(11);
        assertThat(closed).isCompleted();
    }

    @Test
    void hungCallbackDelaysOnlyItsShardAndOnlyUntilTheReleaseTimeout() {
        Member member = joinSet("w", PARALLEL, listener, 10, 0, 1);
        executor.deferNextTask();
        member.grants().respond(createGrant("s/0", 10, true));
        member.grants().respond(createGrant("s/1", 10, true));
        assertThat(takeResignations()).containsExactly("s/1");
        loop.advanceMillis(29_999);
        assertThat(takeResignations()).isEmpty();
        assertThat(member.membership().isOwner(0)).isFalse();
        loop.advanceMillis(1);
        assertThat(takeResignations()).containsExactly("s/0");

        member.grants().respond(createGrant("s/0", 20, false));
        loop.advanceMillis(1000);
        assertThat(takeResignations()).containsExactly("s/0");
        calls.clear();
        executor.runDeferredTask();
        member.grants().respond(createGrant("s/0", 30, false));
        assertThat(calls).containsExactly("released 0 DEADLINE_PASSED", "acquired 0");
    }

    @Test
    void grantsBehindAHungSerialCallbackAreGivenUp() {
        Member member = joinSet("w", SERIAL.withReleaseTimeout(Duration.ofSeconds(2)), listener, 10, 0);
        executor.deferNextTask();
        member.grants().respond(createGrant("s/0", 10, true));
        member.grants().respond(createGrant("s/1", 11, false));
        loop.advanceMillis(2000);
        assertThat(takeResignations()).containsExactly("s/0");
        member.grants().respond(createGrant("s/2", 12, false));
        loop.advanceMillis(1000);
        assertThat(takeResignations()).containsExactly("s/1", "s/2");
        executor.runDeferredTask();
        assertThat(calls).containsExactly("acquired 0", "released 0 DEADLINE_PASSED");
    }

    @Test
    void releaseThatWaitsForItsTurnRunsOnceAtALoss() {
        Member member = joinSet("w", SERIAL, listener, 10, 0, 1);
        calls.clear();
        executor.deferNextTask();
        member.grants().respond(createGrant("s/0", 10, true));
        member.grants().respond(createGrant("s/1", 10, true));

        member.grants().reject(FailureCode.SESSION_NOT_FOUND);
        assertThat(member.membership().isOwner(1)).isFalse();
        loop.advanceMillis(450);
        assertThat(calls).containsExactly("released 1 SESSION_ENDED");
        executor.runDeferredTask();

        assertThat(calls).containsExactly("released 1 SESSION_ENDED", "released 0 SESSION_ENDED");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void grantIsResignedIfTheExecutorDiscardsOnAcquired(boolean parallel) {
        Session session = cluster.openSession(worker.getNamespace("default"), 60_000);
        CompletableFuture<ShardMembership> joined =
                session.joinShardSetAsync("s", 4, "w", PARALLEL.withParallelCallbacks(parallel), listener);
        Exchange grants = a.take(Request.BodyCase.WATCH_GRANTS);
        a.takeCommand(JOIN_SHARD_SET).respondWithRevision(9);
        grants.respond(createGrant("s/1", 9, false));
        executor.deferNextTask();
        grants.respond(createGrant("s/0", 10, false));
        loop.advanceMillis(29_999);
        assertThat(getValue(joined).isOwner(0)).isTrue();
        loop.advanceMillis(1001);
        assertThat(takeResignations()).containsExactly("s/0");

        grants.respond(createGrant("s/0", 20, false));
        assertThat(calls).containsExactly("acquired 1", "acquired 0");
    }

    @Test
    void queuedHandoffBecomesALossAtTheDeadline() {
        Member member = joinSet("w", PARALLEL, listener, 10, 0);
        executor.deferNextTask();
        member.grants().respond(createGrant("s/0", 10, true));
        loop.pauseMillis(9000);
        executor.runDeferredTask();
        assertThat(calls).containsExactly("acquired 0", "released 0 DEADLINE_PASSED");
        a.takeCommand(RESIGN);
    }

    @Test
    void listenerWithoutOnReleasedIsRefused() {
        assertThatThrownBy(() -> joinSet("w", PARALLEL, (shard, token) -> {}, 10))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("onReleased");
        assertThat(a.takeWrites()).isEmpty();
    }

    @Test
    void withoutForcedReleaseAShardMovesOnlyAfterItsCallback() {
        Member member = joinSet(
                "w", PARALLEL.withForcedRelease(false).withReleaseTimeout(Duration.ofSeconds(2)), listener, 10, 0);
        executor.deferNextTask();
        member.grants().respond(createGrant("s/0", 10, true));
        loop.pauseMillis(2200);
        assertThat(takeResignations()).isEmpty();

        executor.runDeferredTask();
        assertThat(takeResignations()).containsExactly("s/0");
    }
}
