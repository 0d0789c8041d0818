package io.viewstamp.client;

import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The callbacks and reports of preparations, and the wait of a leaving worker for its successors. */
class ShardPreparationTest extends ScriptedTest implements ShardListener {
    private final List<String> calls = new ArrayList<>();
    private final List<CompletableFuture<Void>> warmUps = new ArrayList<>();
    private final DeferringExecutor executor = new DeferringExecutor(loop);
    private final Namespace workerNamespace =
            cluster.createBuilder().callbackExecutor(executor).build().getNamespace("default");
    private Session session;
    private Exchange grants;
    private ShardMembership membership;

    @Override
    public CompletionStage<?> onPrepareAsync(int shard) {
        calls.add("prepare " + shard);
        warmUps.add(new CompletableFuture<>());
        return warmUps.get(warmUps.size() - 1);
    }

    @Override
    public void onDiscard(int shard) {
        calls.add("discard " + shard);
    }

    @Override
    public void onAcquired(int shard, long token) {
        calls.add("acquired " + shard);
    }

    @Override
    public void onReleased(int shard, LossReason reason) {
        calls.add((reason.isHandoff() ? "handed off " : "lost ") + shard);
    }

    private JoinShardSetRequest join(ShardOptions options, ShardListener listener) {
        session = cluster.openSession(workerNamespace, 9000);
        CompletableFuture<ShardMembership> joined = session.joinShardSetAsync("s", 4, "worker", options, listener);
        grants = a.take(Request.BodyCase.WATCH_GRANTS);
        Exchange join = a.takeCommand(JOIN_SHARD_SET);
        join.respond(CommandResult.newBuilder()
                .setMembership(ShardMembershipInfo.newBuilder().setMemberId(5)));
        assertThat(joined).isCompleted();
        membership = joined.join();
        return join.getCommand().getJoinShardSet();
    }

    private void joinWithShards(ShardOptions options) {
        join(options, this);
        grants.respond(createGrant("s/0", 10, false));
        grants.respond(createGrant("s/1", 10, false));
        calls.clear();
    }

    /** The arguments alternate between shards and ids. */
    private static PreparationList createList(int... shardsAndIds) {
        PreparationList.Builder list = PreparationList.newBuilder().setShardSet("s");
        for (int index = 0; index < shardsAndIds.length; index += 2) {
            list.addShards(shardsAndIds[index]).addIds(shardsAndIds[index + 1]);
        }
        return list.build();
    }

    private void sendPreparations(int... shardsAndIds) {
        grants.respond(Response.newBuilder()
                .setWatchGrants(GrantsUpdate.newBuilder().addPreparations(createList(shardsAndIds))));
    }

    private void grantPreparedShard(int shard, boolean isReleaseRequested) {
        Response.Builder response = createGrant("s/" + shard, 20, isReleaseRequested);
        response.getWatchGrantsBuilder().addPreparations(createList(shard, 0));
        grants.respond(response);
    }

    private List<String> confirmCommands() {
        List<String> descriptions = new ArrayList<>();
        for (Exchange write : a.takeWrites()) {
            Command command = write.getCommand();
            descriptions.add(
                    command.hasReportPreparations()
                            ? command.getReportPreparations().getResultsList().stream()
                                    .map(result -> result.getShard() + ":" + result.getId()
                                            + (result.getFailed() ? " failed" : ""))
                                    .collect(Collectors.joining(","))
                            : command.getBodyCase().name());
            write.respondWithRevision(11);
        }
        return descriptions;
    }

    @Test
    void listenerDecidesWhetherTheWorkerPreparesUnlessTheOptionIsSet() {
        ShardListener plain = new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {}

            @Override
            public void onReleased(int shard) {}
        };
        ShardOptions options = ShardOptions.defaults();

        assertThat(join(options, this).getPrepares()).isTrue();
        assertThat(join(options.withPreparation(false), this).getPrepares()).isFalse();
        assertThat(join(options, plain).getPrepares()).isFalse();
        assertThat(join(options.withPreparation(true), plain).getPrepares()).isTrue();
    }

    @Test
    void resultsThatWaitForAReportShareTheNext() {
        join(ShardOptions.defaults(), this);
        sendPreparations(0, 7, 1, 7, 2, 7);
        warmUps.get(0).complete(null);
        warmUps.get(1).complete(null);
        warmUps.get(2).completeExceptionally(new IllegalStateException("scripted failure"));

        assertThat(confirmCommands()).containsExactly("0:7");
        assertThat(confirmCommands()).containsExactly("1:7,2:7 failed");
        assertThat(membership.getOwnedShards()).isEmpty();
    }

    @Test
    void lateResultIsNotReportedForALaterPreparation() {
        join(ShardOptions.defaults(), this);
        sendPreparations(0, 7);
        sendPreparations(0, 7);
        sendPreparations(0, 9);
        warmUps.get(0).complete(null);

        assertThat(confirmCommands()).isEmpty();
        assertThat(calls).containsExactly("prepare 0", "discard 0", "prepare 0");
    }

    @Test
    void onlyAGrantThatReachesTheListenerReplacesTheDiscard() {
        join(ShardOptions.defaults(), this);
        sendPreparations(0, 7, 1, 7);
        grantPreparedShard(0, false);
        grantPreparedShard(1, true);

        assertThat(calls).containsExactly("prepare 0", "prepare 1", "acquired 0", "discard 1");
    }

    @Test
    void preparationThatEndsBeforeItsCallbackIsNeverReported() {
        join(ShardOptions.defaults(), this);
        executor.deferNextTask();
        sendPreparations(0, 7);
        sendPreparations(0, 0);
        executor.runDeferredTask();

        assertThat(calls).isEmpty();
    }

    @Test
    void serialReleaseWaitsForAtMostOnePreparation() {
        joinWithShards(ShardOptions.defaults().withParallelCallbacks(false));
        executor.deferNextTask();
        sendPreparations(2, 7, 3, 7);
        grants.respond(createGrant("s/0", 10, true));
        executor.runDeferredTask();
        confirmCommands();

        assertThat(calls).containsExactly("prepare 2", "handed off 0", "prepare 3");
    }

    @Test
    void closeServesEachShardUntilItsReleaseIsRequested() {
        joinWithShards(ShardOptions.defaults());
        sendPreparations(2, 7);
        CompletableFuture<Void> closed = session.closeAsync();
        assertThat(confirmCommands()).containsExactly("START_LEAVING_SHARD_SET");
        assertThat(membership.getOwnedShards()).containsExactly(0, 1);

        grants.respond(createGrant("s/1", 10, true));
        assertThat(confirmCommands()).containsExactly("RESIGN");
        assertThat(membership.getOwnedShards()).containsExactly(0);

        grants.respond(createGrant("s/0", 10, true));
        assertThat(confirmCommands()).containsExactly("RESIGN", "CLOSE_SESSION");
        assertThat(closed).isCompleted();
        assertThat(calls).containsExactly("prepare 2", "discard 2", "handed off 1", "handed off 0");
    }

    @Test
    void leaveTimeoutEndsTheWait() {
        joinWithShards(ShardOptions.defaults().withLeaveTimeout(Duration.ofMillis(300)));
        var unused = membership.leaveAsync();
        confirmCommands();
        loop.advanceMillis(290);
        assertThat(calls).isEmpty();

        loop.advanceMillis(20);

        assertThat(confirmCommands()).containsExactly("RESIGN", "RESIGN", "LEAVE_SHARD_SET");
    }

    @Test
    void failureEndsTheWaitAtOnce() {
        joinWithShards(ShardOptions.defaults());
        var unused = membership.leaveAsync();
        unused = membership.leaveAfterFailureAsync();

        assertThat(membership.getOwnedShards()).isEmpty();
    }

    @Test
    void grantsOfAClosingSessionEndAtItsDeadlineWithoutATimer() {
        joinWithShards(ShardOptions.defaults());
        var unused = session.closeAsync();
        confirmCommands();

        loop.pauseMillis(9000);

        assertThat(membership.getOwnedShards()).isEmpty();
    }

    @Test
    void invalidOptionsAreNamed() {
        ShardOptions options = ShardOptions.defaults();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> options.withZone(""))
                .withMessageContaining("zone");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> options.withVersion("v".repeat(257)))
                .withMessageContaining("version");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> options.withLeaveTimeout(Duration.ofSeconds(-1)))
                .withMessageContaining("leaveTimeout");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> options.withPreparationTimeout(Duration.ZERO))
                .withMessageContaining("preparationTimeout");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ShardSetConfiguration.empty().withStandbyCount(5))
                .withMessageContaining("standbyCount=5");
    }
}
