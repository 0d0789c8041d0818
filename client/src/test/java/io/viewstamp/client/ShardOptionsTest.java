package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a member tells the set at feature level 2, and how it reacts to a takeover. */
class ShardOptionsTest extends ScriptedTest implements ShardListener {
    private static final ShardOptions OPTIONS = ShardOptions.defaults().withInstanceId("pod-1");
    private static final long MEMBER_ID = 5;
    private static final long INCARNATION = 77;
    private static final int FAILING_SHARD = 3;

    private final List<String> calls = new ArrayList<>();
    private final DeferringExecutor executor = new DeferringExecutor(loop);
    private final ViewstampClient worker =
            cluster.createBuilder().callbackExecutor(executor).build();
    private final Namespace workerNamespace = worker.getNamespace("default");
    private Session session;
    private Exchange grants;
    private CompletableFuture<ShardMembership> joined;

    @Override
    public void onAcquired(int shard, long token) {
        calls.add("acquired " + shard);
        if (shard == FAILING_SHARD) {
            throw new IllegalStateException("scripted failure");
        }
    }

    @Override
    public void onReleased(int shard, LossReason reason) {
        calls.add((reason.isHandoff() ? "handed off " : "lost ") + shard);
    }

    @Override
    public void onReplaced() {
        calls.add("replaced");
    }

    private Exchange sendJoin(ShardOptions options) {
        session = cluster.openSession(workerNamespace, 9000);
        joined = session.joinShardSetAsync("s", 4, "worker", options, this);
        grants = a.take(Request.BodyCase.WATCH_GRANTS);
        return a.takeCommand(JOIN_SHARD_SET);
    }

    private static void acceptJoin(Exchange join) {
        join.respond(CommandResult.newBuilder()
                .setMembership(
                        ShardMembershipInfo.newBuilder().setMemberId(MEMBER_ID).setIncarnation(INCARNATION)));
    }

    private void reportReplacement(long memberId) {
        grants.respond(Response.newBuilder()
                .setWatchGrants(GrantsUpdate.newBuilder()
                        .addReplacedMemberships(
                                ReplacedMembership.newBuilder().setShardSet("s").setMemberId(memberId))));
    }

    /** Confirms the pending commands, and returns the type of each or, for a resignation, its shard and reason. */
    private List<String> confirmCommands() {
        List<String> descriptions = new ArrayList<>();
        for (Exchange write : a.takeWrites()) {
            Command command = write.getCommand();
            descriptions.add(
                    command.hasResign()
                            ? command.getResign().getElection()
                                    + command.getResign().getReason().name().replace("SHARD_RESIGN_REASON_", " ")
                            : command.getBodyCase().name());
            write.respondWithRevision(11);
        }
        return descriptions;
    }

    @Test
    void closeResignsEachShardAsSoonAsItIsReleased() {
        acceptJoin(sendJoin(OPTIONS));
        grants.respond(createGrant("s/0", 10, false));
        grants.respond(createGrant("s/1", 10, false));
        executor.deferNextTask();
        CompletableFuture<Void> closed = session.closeAsync();
        assertThat(confirmCommands()).containsExactly("START_LEAVING_SHARD_SET", "s/1 UNSPECIFIED");
        grants.respond(createGrant("s/2", 11, false));
        grants.respond(createGrant("s/2", 11, true));
        assertThat(confirmCommands()).containsExactly("s/2 UNSPECIFIED");
        executor.runDeferredTask();
        assertThat(confirmCommands()).containsExactly("s/0 UNSPECIFIED", "CLOSE_SESSION");
        assertThat(closed).isCompleted();
        assertThat(calls).containsExactly("acquired 0", "acquired 1", "handed off 1", "handed off 0");
    }

    @Test
    void replacedMemberHandsOffItsShardsAndLeaves() {
        acceptJoin(sendJoin(OPTIONS));
        grants.respond(createGrant("s/0", 10, false));
        reportReplacement(MEMBER_ID - 1);
        assertThat(getValue(joined).isReplaced()).isFalse();
        reportReplacement(MEMBER_ID);
        reportReplacement(MEMBER_ID);
        assertThat(getValue(joined).isReplaced()).isTrue();
        assertThat(confirmCommands()).containsExactly("s/0 UNSPECIFIED", "LEAVE_SHARD_SET");
        assertThat(calls).containsExactly("acquired 0", "handed off 0", "replaced");
    }

    @Test
    void replacementMayPrecedeTheResultOfTheJoin() {
        Exchange join = sendJoin(OPTIONS);
        grants.respond(createGrant("s/0", 10, false));
        reportReplacement(MEMBER_ID);
        acceptJoin(join);
        assertThat(confirmCommands()).containsExactly("LEAVE_SHARD_SET");
        assertThat(calls).containsExactly("replaced");
    }

    @Test
    void onlyTheFirstJoinOfAClientDisplacesAHolder() {
        Exchange first = sendJoin(OPTIONS);
        assertThat(first.getCommand().getJoinShardSet().getIncarnation()).isZero();
        first.reject(FailureCode.SESSION_NOT_FOUND);
        Exchange second = sendJoin(OPTIONS);
        assertThat(second.getCommand().getJoinShardSet().getIncarnation())
                .isEqualTo(first.getCommand().getJoinShardSet().getSession().getGeneration());
        acceptJoin(second);
        grants.reject(FailureCode.SESSION_NOT_FOUND);
        Exchange third = sendJoin(OPTIONS);
        assertThat(third.getCommand().getJoinShardSet().getIncarnation()).isEqualTo(INCARNATION);
        third.reject(Failure.newBuilder().setCode(FailureCode.ALREADY_EXISTS).setMessage("instance_id=pod-1"));
        assertThat(getValue(joined).isReplaced()).isTrue();
        assertThat(calls).containsExactly("replaced");
    }

    @Test
    void resignationsStateTheirReason() {
        acceptJoin(sendJoin(OPTIONS));
        grants.respond(createGrant("s/" + FAILING_SHARD, 10, false));
        assertThat(confirmCommands()).containsExactly("s/3 ACQUIRE_FAILED");
        grants.respond(createGrant("s/0", 10, false));
        CompletableFuture<Void> resigned =
                getValue(joined).getOwnership(0).orElseThrow().resignAsync();
        assertThat(confirmCommands()).containsExactly("s/0 DECLINED");
        assertThat(resigned).isCompleted();
        grants.respond(createGrant("s/1", 10, false));
        loop.pauseMillis(8500);
        assertThat(confirmCommands()).containsExactly("s/1 DEADLINE_PASSED");
        assertThat(calls).endsWith("lost 1");
    }

    @Test
    void memberIsStuckUntilEveryOverdueCallbackHasReturned() {
        acceptJoin(sendJoin(OPTIONS.withReleaseTimeout(Duration.ofSeconds(1))));
        for (String election : List.of("s/0", "s/1")) {
            grants.respond(createGrant(election, 10, false));
            executor.deferNextTask();
            grants.respond(createGrant(election, 10, true));
        }
        loop.advanceMillis(1000);
        assertThat(confirmCommands()).containsExactly("s/0 RELEASE_TIMED_OUT", "s/1 RELEASE_TIMED_OUT");
        executor.runDeferredTask();
        assertThat(confirmCommands()).isEmpty();
        executor.runDeferredTask();
        assertThat(confirmCommands()).containsExactly("CLEAR_STUCK_MEMBER");
    }

    @Test
    void addedShardsGoOnlyToAListenerThatAcceptsThem() {
        acceptJoin(sendJoin(OPTIONS.withResizeAccepted(false)));
        grants.respond(createGrant("s/4", 10, false));
        acceptJoin(sendJoin(OPTIONS));
        grants.respond(createGrant("s/5", 10, false));
        assertThat(calls).containsExactly("acquired 5");
    }

    @Test
    void joinIsUndoneIfTheNodeIgnoredItsOptions() {
        Exchange join = sendJoin(ShardOptions.defaults().withMaxShards(1));
        grants.respond(createGrant("s/0", 10, false));
        join.respondWithRevision(10);
        assertThat(getError(joined)).hasMessageContaining("feature level 2");
        assertThat(confirmCommands()).containsExactly("LEAVE_SHARD_SET");
        assertThat(calls).isEmpty();
    }

    @Test
    void invalidOptionsAreNamed() {
        assertThatThrownBy(() -> OPTIONS.withWeight(0)).hasMessageContaining("weight=0");
        assertThatThrownBy(() -> OPTIONS.withMaxShards(-1)).hasMessageContaining("maxShards=-1");
        assertThatThrownBy(() -> OPTIONS.withInstanceId("")).hasMessageContaining("instanceId");
        assertThatThrownBy(() -> OPTIONS.withReleaseTimeout(Duration.ZERO)).hasMessageContaining("releaseTimeout");
        assertThatThrownBy(() -> OPTIONS.withRejoinTimeout(Duration.ofDays(2))).hasMessageContaining("rejoinTimeout");
        assertThatThrownBy(() -> sendJoin(ShardOptions.defaults().withRejoinTimeout(Duration.ofSeconds(1))))
                .hasMessageContaining("needs an instanceId");
        assertThat(a.takeWrites()).isEmpty();
    }

    @Test
    void joinOfASecondSetIsNotTheFirstJoinOfTheClient() {
        Exchange first = sendJoin(OPTIONS);
        CompletableFuture<ShardMembership> second = session.joinShardSetAsync("t", 4, "worker", OPTIONS, this);
        loop.runDueTasks();
        acceptJoin(first);

        assertThat(a.takeCommand(JOIN_SHARD_SET).getCommand().getJoinShardSet().getIncarnation())
                .isEqualTo(INCARNATION);
        assertThat(second).isNotDone();
    }

    @Test
    void joinOfAnotherSetAfterALeaveIsAFirstJoin() {
        acceptJoin(sendJoin(OPTIONS));
        CompletableFuture<Void> left = getValue(joined).leaveAsync();
        confirmCommands();
        assertThat(left).isCompleted();

        assertThat(session.joinShardSetAsync("t", 4, "worker", OPTIONS, this)).isNotDone();
        assertThat(a.takeCommand(JOIN_SHARD_SET).getCommand().getJoinShardSet().getIncarnation())
                .isZero();
    }

    enum JoinFailure {
        REFUSED,
        TIMED_OUT_THEN_REFUSED,
        TIMED_OUT_THEN_ACCEPTED,
        CANCELLED_THEN_ACCEPTED
    }

    private void failJoin(String shardSet, JoinFailure failure) {
        CompletableFuture<ShardMembership> failed = session.joinShardSetAsync(shardSet, 4, "worker", OPTIONS, this);
        Exchange join = a.takeCommand(JOIN_SHARD_SET);
        if (failure == JoinFailure.CANCELLED_THEN_ACCEPTED) {
            failed.cancel(false);
        } else if (failure != JoinFailure.REFUSED) {
            failed.completeExceptionally(new TimeoutException());
        }
        loop.runDueTasks();
        if (failure == JoinFailure.REFUSED || failure == JoinFailure.TIMED_OUT_THEN_REFUSED) {
            join.reject(FailureCode.INVALID_ARGUMENT);
        } else {
            acceptJoin(join);
            assertThat(confirmCommands()).containsExactly("LEAVE_SHARD_SET");
        }
        assertThat(failed).isCompletedExceptionally();
    }

    private JoinShardSetRequest sendJoinOfNewSet(Session joiningSession) {
        assertThat(joiningSession.joinShardSetAsync("new", 4, "worker", OPTIONS, this))
                .isNotDone();
        return a.takeCommand(JOIN_SHARD_SET).getCommand().getJoinShardSet();
    }

    @ParameterizedTest
    @EnumSource
    void joinAfterFailedJoinsIsNotAFirstJoin(JoinFailure failure) {
        acceptJoin(sendJoin(OPTIONS));
        failJoin("t", failure);
        failJoin("u", failure);

        assertThat(sendJoinOfNewSet(session).getIncarnation()).isEqualTo(INCARNATION);
    }

    @ParameterizedTest
    @EnumSource
    void joinInAnotherNamespaceAfterAFailedJoinIsNotAFirstJoin(JoinFailure failure) {
        acceptJoin(sendJoin(OPTIONS));
        failJoin("t", failure);
        cluster.route = ScriptedCluster.createRoute(2, 0).toBuilder()
                .setNamespace("other")
                .build();
        Session other = cluster.openSession(worker.getNamespace("other"), 9000);

        assertThat(sendJoinOfNewSet(other).getStartedElsewhere()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void joinAfterAFailedJoinAndALeaveIsAFirstJoin(JoinFailure failure) {
        acceptJoin(sendJoin(OPTIONS));
        failJoin("t", failure);
        CompletableFuture<Void> left = getValue(joined).leaveAsync();
        confirmCommands();
        assertThat(left).isCompleted();

        assertThat(sendJoinOfNewSet(session).getIncarnation()).isZero();
    }

    @Test
    void joinAfterARefusedFirstJoinIsAFirstJoin() {
        sendJoin(OPTIONS).reject(FailureCode.INVALID_ARGUMENT);

        assertThat(sendJoinOfNewSet(session).getIncarnation()).isZero();
    }

    @Test
    void repetitionOfARefusedFirstJoinIsAFirstJoin() {
        sendJoin(OPTIONS).reject(FailureCode.INVALID_ARGUMENT);

        assertThat(sendJoin(OPTIONS).getCommand().getJoinShardSet().getIncarnation())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"s, false", "s, true", "new, false", "new, true"})
    void joinInAnotherNamespacePrecludesAFirstJoinAfterARefusal(String shardSet, boolean isRefusalLate) {
        Exchange refused = sendJoin(OPTIONS);
        var defaultRoute = cluster.route;
        cluster.route = ScriptedCluster.createRoute(2, 0).toBuilder()
                .setNamespace("other")
                .build();
        Session other = cluster.openSession(worker.getNamespace("other"), 9000);
        CompletableFuture<ShardMembership> deferred = other.joinShardSetAsync("t", 4, "worker", OPTIONS, this);
        loop.runDueTasks();
        if (!isRefusalLate) {
            refused.reject(FailureCode.INVALID_ARGUMENT);
        }
        loop.advanceMillis(2000);
        List<Exchange> writes = a.takeWrites();
        acceptJoin(writes.get(writes.size() - 1));
        assertThat(deferred).isCompleted();
        if (isRefusalLate) {
            refused.reject(FailureCode.INVALID_ARGUMENT);
        }
        assertThat(joined).isCompletedExceptionally();
        cluster.route = defaultRoute;
        // Discards the hedged attempts of the earlier joins.
        cluster.takeFromAllNodes(Request.BodyCase.WRITE);

        assertThat(session.joinShardSetAsync(shardSet, 4, "worker", OPTIONS, this))
                .isNotDone();
        assertNextJoinIsOrderedByTimeOf(refused);
    }

    @Test
    void repetitionOfAFirstJoinWhoseSessionHadEndedIsOrderedByItsTime() {
        Exchange refused = sendJoin(OPTIONS);
        refused.reject(FailureCode.SESSION_NOT_FOUND);
        loop.advanceMillis(100);
        session = cluster.openSession(workerNamespace, 9000);

        assertThat(session.joinShardSetAsync("s", 4, "worker", OPTIONS, this)).isNotDone();
        assertNextJoinIsOrderedByTimeOf(refused);
    }

    private void assertNextJoinIsOrderedByTimeOf(Exchange firstJoin) {
        JoinShardSetRequest request =
                cluster.takeCommandFromAnyNode(JOIN_SHARD_SET).getCommand().getJoinShardSet();
        assertThat(request.getStartedElsewhere()).as("started_elsewhere").isTrue();
        assertThat(request.getStartMicros())
                .isEqualTo(firstJoin.getCommand().getJoinShardSet().getStartMicros());
        if (request.getShardSet().equals("s")) {
            assertThat(request.getIncarnation())
                    .as("incarnation, which decides below feature level 3")
                    .isPositive();
        }
    }

    @Test
    void repetitionOfARefusedRejoinIsNotAFirstJoin() {
        acceptJoin(sendJoin(OPTIONS));
        grants.reject(FailureCode.SESSION_NOT_FOUND);
        sendJoin(OPTIONS).reject(FailureCode.INVALID_ARGUMENT);

        assertThat(sendJoin(OPTIONS).getCommand().getJoinShardSet().getIncarnation())
                .isEqualTo(INCARNATION);
    }

    @Test
    void replacedClientDisplacesNobodyAfterARefusedJoinInAnotherNamespace() {
        acceptJoin(sendJoin(OPTIONS));
        reportReplacement(MEMBER_ID);
        confirmCommands();
        cluster.route = ScriptedCluster.createRoute(2, 0).toBuilder()
                .setNamespace("other")
                .build();
        session = cluster.openSession(worker.getNamespace("other"), 9000);
        failJoin("t", JoinFailure.REFUSED);

        assertThat(sendJoinOfNewSet(session).getIncarnation()).isOne();
    }

    @Test
    void replacedClientDisplacesNobodyInAnotherNamespace() {
        acceptJoin(sendJoin(OPTIONS));
        reportReplacement(MEMBER_ID);
        confirmCommands();
        cluster.route = ScriptedCluster.createRoute(2, 0).toBuilder()
                .setNamespace("other")
                .build();
        Session other = cluster.openSession(worker.getNamespace("other"), 9000);

        assertThat(other.joinShardSetAsync("s", 4, "worker", OPTIONS, this)).isNotDone();
        assertThat(a.takeCommand(JOIN_SHARD_SET).getCommand().getJoinShardSet().getIncarnation())
                .isOne();
    }
}
