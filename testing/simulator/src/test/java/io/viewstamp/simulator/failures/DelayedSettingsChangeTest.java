package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The Java client's administrative commands, of which the resize of a shard set is one. */
class DelayedSettingsChangeTest extends ScriptedFailureTest {
    private static final String SHARD_SET = "loads";
    private static final int SHARD_COUNT = 4;

    private void createShardSet(int featureLevel) {
        startCluster(NodeOptions.DEFAULT.withFeatureLevel(featureLevel));
        long sessionId = client.openSession().getId();
        client.await(client.namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setJoinShardSet(JoinShardSetRequest.newBuilder()
                                .setShardSet(SHARD_SET)
                                .setShardCount(SHARD_COUNT)
                                .setSession(SessionRef.newBuilder().setSessionId(sessionId)))
                        .build()));
    }

    private static ShardSetAdmin getAdmin(ScriptedClient operator, Duration timeout) {
        return operator.namespace.withTimeout(timeout).getShardSetAdmin(SHARD_SET);
    }

    private int getShardCount() {
        return client.await(client.namespace.getShardSetAsync(SHARD_SET)).getShardsCount();
    }

    /** Returns the count after each run, in which a resize is held back from another moment of its call until after a later one. */
    private List<Integer> runDelayedResizes() {
        List<Integer> shardCounts = new ArrayList<>();
        for (long offsetMicros = 10; offsetMicros < 20_000; offsetMicros += offsetMicros / 2) {
            ScriptedClient operator = new ScriptedClient(cluster, "operator" + offsetMicros);
            operator.put("registration", "");
            CompletableFuture<Long> delayed =
                    getAdmin(operator, Duration.ofMillis(100)).resizeAsync(2 * SHARD_COUNT);
            cluster.scheduler.runFor(offsetMicros * Scheduler.MICROSECOND);
            // A stall of the open connections would not stop the attempt that the client sends on a new one.
            cluster.getNodeNames().forEach(node -> cluster.network.blockLink(operator.host, node, Scheduler.SECOND));
            operator.await(delayed.handle((_, _) -> 0));

            client.await(getAdmin(client, Duration.ofSeconds(30)).resizeAsync(SHARD_COUNT));
            cluster.runForMillis(3_000);
            shardCounts.add(getShardCount());
        }
        return shardCounts;
    }

    @Test
    void resizeThatHasTimedOutDoesNotUndoALaterOne() {
        createShardSet(FeatureLevel.CURRENT);

        assertThat(runDelayedResizes()).containsOnly(SHARD_COUNT);
    }

    @Test
    @ExpectedFailure("A primary of 0.3.0 executes an administrative command unconditionally")
    void resizeThatHasTimedOutDoesNotUndoALaterOneBelowLevelFour() {
        createShardSet(FeatureLevel.MIN_SUPPORTED);

        assertThat(runDelayedResizes()).containsOnly(SHARD_COUNT);
    }

    /** Shows that the runs deliver a delayed command, and that the client omits the condition below its level. */
    @Test
    void resizeIsUnconditionalAtThePreviousFeatureLevel() {
        createShardSet(FeatureLevel.MIN_SUPPORTED);

        assertThat(runDelayedResizes()).contains(2 * SHARD_COUNT);
    }

    @Test
    void concurrentCommandsAllSucceedAndKeepTheOrderOfEachClient() {
        createShardSet(FeatureLevel.CURRENT);
        List<List<CompletableFuture<Long>>> callsByOperator = IntStream.range(0, 5)
                .mapToObj(index -> getAdmin(new ScriptedClient(cluster, "operator" + index), Duration.ofSeconds(30)))
                .map(admin -> IntStream.rangeClosed(5, 14)
                        .mapToObj(admin::resizeAsync)
                        .toList())
                .toList();

        for (List<CompletableFuture<Long>> calls : callsByOperator) {
            assertThat(calls.stream().map(client::await).toList()).isSorted();
        }

        assertThat(getShardCount()).isEqualTo(14);
        assertThat(client.await(client.namespace.getInfoAsync()).getSettingsVersion())
                .isEqualTo(50);
    }

    @Test
    void simultaneousCommandsOfManyClientsLogFewAttemptsEach() {
        createShardSet(FeatureLevel.CURRENT);
        List<ScriptedClient> operators = createOperators(200);
        long initialOpNumber = getOpNumber();

        startResizes(operators).forEach(client::await);

        assertThat(getOpNumber() - initialOpNumber).isLessThan(15L * operators.size());
    }

    @Test
    void abortEndsTheCommandsThatWaitAfterAConflict() {
        createShardSet(FeatureLevel.CURRENT);
        List<ScriptedClient> operators = createOperators(100);
        List<CompletableFuture<Long>> calls = startResizes(operators);
        cluster.runForMillis(100);
        assertThat(calls).anyMatch(call -> !call.isDone());

        operators.forEach(operator -> operator.client.abort());
        cluster.runForMillis(5);

        assertThat(calls).allMatch(CompletableFuture::isDone);
    }

    private List<ScriptedClient> createOperators(int operatorCount) {
        List<ScriptedClient> operators = IntStream.range(0, operatorCount)
                .mapToObj(index -> new ScriptedClient(cluster, "operator" + index))
                .toList();
        operators.forEach(operator -> operator.put("registration", ""));
        return operators;
    }

    private static List<CompletableFuture<Long>> startResizes(List<ScriptedClient> operators) {
        return operators.stream()
                .map(operator -> getAdmin(operator, Duration.ofSeconds(10)).resizeAsync(2 * SHARD_COUNT))
                .toList();
    }

    private long getOpNumber() {
        return cluster.getStatus(primary, ScriptedClient.NAMESPACE)
                .getMembers(0)
                .getOpNumber();
    }

    @Test
    void queuedCommandEndsAtItsOwnTimeout() {
        createShardSet(FeatureLevel.CURRENT);
        client.disconnectFrom(cluster.getNodeNames(), 2_000);
        CompletableFuture<Long> first = getAdmin(client, Duration.ofSeconds(30)).resizeAsync(5);

        CompletableFuture<Long> second =
                getAdmin(client, Duration.ofMillis(100)).resizeAsync(6);

        assertThatThrownBy(() -> client.await(second)).hasCauseInstanceOf(NotAppliedException.class);
        assertThat(first).isNotDone();
        client.await(first);
        assertThat(getShardCount()).isEqualTo(5);
    }

    @Test
    void closeEndsTheQueuedCommands() {
        createShardSet(FeatureLevel.CURRENT);
        ScriptedClient operator = new ScriptedClient(cluster, "operator");
        operator.disconnectFrom(cluster.getNodeNames(), 60_000);
        ShardSetAdmin admin = getAdmin(operator, Duration.ofMinutes(10));
        List<CompletableFuture<Long>> calls =
                IntStream.range(0, 10_000).mapToObj(_ -> admin.resizeAsync(5)).toList();

        operator.await(operator.client.closeAsync().handle((_, _) -> 0));
        operator.await(calls.getLast().handle((_, _) -> 0));

        assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
    }
}
