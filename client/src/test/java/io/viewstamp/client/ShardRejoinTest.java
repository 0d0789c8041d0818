package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.CAMPAIGN;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The callbacks of a worker that joins again while an earlier membership has grants or preparations. */
class ShardRejoinTest extends ScriptedTest {
    private static final long TTL_MILLIS = 9000;

    private record Member(Session session, ShardMembership membership, Exchange grants) {}

    private final List<String> calls = new ArrayList<>();
    private final DeferringExecutor executor = new DeferringExecutor(loop);
    private final Namespace workerNamespace =
            cluster.createBuilder().callbackExecutor(executor).build().getNamespace("default");
    private final ShardListener sharedListener = new RecordingListener();
    private ShardOptions options = ShardOptions.defaults();

    private class RecordingListener implements ShardListener {
        @Override
        public void onPrepare(int shard) {
            calls.add("prepare " + shard);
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
    }

    private ShardListener selectListener(boolean isListenerShared) {
        return isListenerShared ? sharedListener : new RecordingListener();
    }

    private Member joinWithNewSession(ShardListener listener) {
        Session session = cluster.openSession(workerNamespace, TTL_MILLIS);
        CompletableFuture<ShardMembership> joined = session.joinShardSetAsync("s", 4, "worker", options, listener);
        Exchange grants = a.take(Request.BodyCase.WATCH_GRANTS);
        a.takeCommand(JOIN_SHARD_SET)
                .respond(CommandResult.newBuilder().setMembership(ShardMembershipInfo.getDefaultInstance()));
        return new Member(session, getValue(joined), grants);
    }

    private Member joinWithShard() {
        Member member = joinWithNewSession(sharedListener);
        member.grants().respond(createGrant("s/0", 10, false));
        return member;
    }

    private void rejoin(Member member) {
        var unused = member.session().joinShardSetAsync("s", 4, "worker", options, sharedListener);
        confirmCommands();
    }

    private static void requestPreparation(Member member, int shard) {
        PreparationList.Builder list =
                PreparationList.newBuilder().setShardSet("s").addShards(shard).addIds(7);
        member.grants()
                .respond(Response.newBuilder()
                        .setWatchGrants(GrantsUpdate.newBuilder().addPreparations(list)));
    }

    private List<Command.BodyCase> confirmCommands() {
        List<Exchange> writes = a.takeWrites();
        writes.forEach(write -> write.respondWithRevision(11));
        return writes.stream().map(write -> write.getCommand().getBodyCase()).toList();
    }

    private Member startLeaveAndRejoin(boolean closesSession) {
        Member member = joinWithShard();
        var unused = closesSession
                ? member.session().closeAsync()
                : member.membership().leaveAsync();
        rejoin(member);
        return member;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavingMembershipLosesItsShardsAtTheDeadline(boolean closesSession) {
        startLeaveAndRejoin(closesSession);
        cluster.renewsSessions = false;

        loop.advanceMillis(TTL_MILLIS * 9 / 10);

        assertThat(calls).containsExactly("acquired 0", "lost 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavingMembershipLosesItsShardsWithItsSession(boolean closesSession) {
        startLeaveAndRejoin(closesSession).grants().reject(FailureCode.SESSION_NOT_FOUND);

        assertThat(calls).containsExactly("acquired 0", "lost 0");
    }

    @Test
    void leavingMembershipGetsItsReleaseRequestsAndTheNextOneItsGrants() {
        Member member = startLeaveAndRejoin(false);

        member.grants().respond(createGrant("s/0", 10, true));
        assertThat(confirmCommands()).containsExactly(Command.BodyCase.RESIGN, Command.BodyCase.LEAVE_SHARD_SET);
        assertThat(confirmCommands()).containsExactly(JOIN_SHARD_SET);
        member.grants().respond(createGrant("s/0", 20, false));

        assertThat(calls).containsExactly("acquired 0", "handed off 0", "acquired 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preparationWaitsForTheGrantOfAClosingSessionWithoutDelayingItsHandoff(boolean isListenerShared) {
        Member closing = joinWithShard();
        var unused = closing.session().closeAsync();
        confirmCommands();

        requestPreparation(joinWithNewSession(selectListener(isListenerShared)), 0);
        assertThat(calls).containsExactly("acquired 0");
        assertThat(confirmCommands()).containsExactly(Command.BodyCase.REPORT_PREPARATIONS);

        closing.grants().respond(createGrant("s/0", 10, true));
        assertThat(calls).containsExactly("acquired 0", "handed off 0", "prepare 0");
    }

    @Test
    void preparationBehindALostGrantIsNotReported() {
        Member ended = joinWithShard();
        executor.deferNextTask();
        ended.grants().reject(FailureCode.SESSION_NOT_FOUND);

        requestPreparation(joinWithNewSession(new RecordingListener()), 0);
        assertThat(confirmCommands()).isEmpty();

        executor.runDeferredTask();
        assertThat(calls).containsExactly("acquired 0", "lost 0", "prepare 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grantWaitsForTheDiscardOfAnEndedSession(boolean isListenerShared) {
        Member ended = joinWithNewSession(sharedListener);
        requestPreparation(ended, 0);
        confirmCommands();
        executor.deferNextTask();
        ended.grants().reject(FailureCode.SESSION_NOT_FOUND);

        joinWithNewSession(selectListener(isListenerShared)).grants().respond(createGrant("s/0", 20, false));
        executor.runDeferredTask();

        assertThat(calls).containsExactly("prepare 0", "discard 0", "acquired 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grantEndsThePreparationOfASessionWhoseEndIsUnknown(boolean isListenerShared) {
        Member earlier = joinWithNewSession(sharedListener);
        requestPreparation(earlier, 0);
        confirmCommands();

        joinWithNewSession(selectListener(isListenerShared)).grants().respond(createGrant("s/0", 20, false));
        earlier.grants().reject(FailureCode.SESSION_NOT_FOUND);

        assertThat(calls).containsExactly("prepare 0", "discard 0", "acquired 0");
    }

    @Test
    void serialReleasePrecedesTheQueuedAcquisitionsOfTheNextSession() {
        options = options.withParallelCallbacks(false);
        Member earlier = joinWithShard();
        Member next = joinWithNewSession(sharedListener);
        executor.deferNextTask();
        next.grants().respond(createGrant("s/1", 20, false));
        next.grants().respond(createGrant("s/2", 20, false));

        earlier.grants().reject(FailureCode.SESSION_NOT_FOUND);
        executor.runDeferredTask();

        assertThat(calls).containsExactly("acquired 0", "acquired 1", "lost 0", "acquired 2");
    }

    @Test
    void serialReleaseStartsBesideARunningPreparation() {
        options = options.withParallelCallbacks(false);
        Member member = joinWithShard();
        executor.deferNextTask();
        requestPreparation(member, 1);

        member.grants().reject(FailureCode.SESSION_NOT_FOUND);
        loop.advanceMillis(TTL_MILLIS / 20 - 1);
        assertThat(calls).doesNotContain("lost 0");
        loop.advanceMillis(1);

        assertThat(calls).contains("lost 0");
    }

    @Test
    void closeResignsFromElectionsBeforeItsShardsAreReleased() {
        options = options.withPreparation(false);
        Member member = joinWithShard();
        CompletableFuture<Leadership> elected = member.session().campaignAsync("e", Utf8.encodeString("worker"));
        a.takeCommand(CAMPAIGN).respondWithRevision(11);
        member.grants().respond(createGrant("e", 12, false));
        assertThat(elected).isCompleted();
        executor.deferNextTask();
        member.grants().respond(createGrant("s/0", 10, true));

        var unused = member.session().closeAsync();

        assertThat(a.takeWrites())
                .extracting(write -> write.getCommand().getResign().getElection())
                .contains("e");
    }
}
