package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.ShardSetInfo;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the joins of one client say about its process, and how it reacts to a set's verdict. */
class ProcessIdentityTest extends ScriptedTest implements ShardListener {
    private static final long INCARNATION = 77;
    private static final long PREDECESSOR_ID = 1234;

    private Session session = cluster.openSession(namespace, 9000);
    private CompletableFuture<ShardMembership> joined;
    private int replacementCount;

    enum Outcome {
        ACCEPTED,
        CANCELLED,
        REFUSED,
        SESSION_ENDED,
        REPLACED
    }

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}

    @Override
    public void onReplaced() {
        replacementCount++;
    }

    private void startJoin(String shardSet) {
        joined = session.joinShardSetAsync(
                shardSet, 4, "worker", ShardOptions.defaults().withInstanceId("pod"), this);
    }

    private Exchange sendJoin(String shardSet) {
        startJoin(shardSet);
        return a.takeCommand(JOIN_SHARD_SET);
    }

    private static JoinShardSetRequest getRequest(Exchange join) {
        return join.getCommand().getJoinShardSet();
    }

    private static void acceptJoin(Exchange join) {
        join.respond(CommandResult.newBuilder()
                .setMembership(ShardMembershipInfo.newBuilder()
                        .setIncarnation(INCARNATION)
                        .setPredecessorId(PREDECESSOR_ID)));
    }

    private void openSessionInOtherNamespace() {
        cluster.route = ScriptedCluster.createRoute(2, 0).toBuilder()
                .setNamespace("other")
                .build();
        session = cluster.openSession(client.getNamespace("other"), 9000);
    }

    @ParameterizedTest
    @EnumSource
    void laterJoinsKeepTheIdentityOfTheFirst(Outcome outcome) {
        Exchange first = sendJoin("s");
        switch (outcome) {
            case ACCEPTED -> acceptJoin(first);
            case CANCELLED -> {
                joined.cancel(false);
                acceptJoin(first);
            }
            case REFUSED -> first.reject(FailureCode.INVALID_ARGUMENT);
            case SESSION_ENDED -> first.reject(FailureCode.SESSION_NOT_FOUND);
            case REPLACED -> first.reject(FailureCode.INSTANCE_REPLACED);
        }
        a.takeWrites().forEach(leave -> leave.respondWithRevision(11));
        session = cluster.openSession(namespace, 9000);

        JoinShardSetRequest second = getRequest(sendJoin("t"));

        assertThat(second.getProcess().toBuilder().clearPredecessorId().build())
                .isEqualTo(getRequest(first).getProcess());
        assertThat(second.getProcess().getNumber()).isOne();
        assertThat(getRequest(first).getIncarnation()).isZero();
        assertThat(second.getIncarnation() != 0 || second.getStartedElsewhere())
                .as("a node of 0.3.0 would not take it for a first join")
                .isTrue();
        assertThat(second.getStartMicros()).isEqualTo(getRequest(first).getStartMicros());
    }

    @Test
    void joinDuringTheFirstJoinHasItsIdentityAndIsNoFirstJoin() {
        JoinShardSetRequest first = getRequest(sendJoin("s"));

        JoinShardSetRequest second = getRequest(sendJoin("t"));

        assertThat(second.getProcess()).isEqualTo(first.getProcess());
        assertThat(second.getStartedElsewhere()).isTrue();
        assertThat(second.getStartMicros()).isEqualTo(first.getStartMicros());
    }

    @Test
    void leaveOfAReplacedMemberStartsNoNewProcess() {
        acceptJoin(sendJoin("s"));
        a.take(Request.BodyCase.WATCH_GRANTS)
                .respond(Response.newBuilder()
                        .setWatchGrants(GrantsUpdate.newBuilder()
                                .addReplacedMemberships(
                                        ReplacedMembership.newBuilder().setShardSet("s"))));
        leaveSet(getValue(joined));
        assertThat(replacementCount).isOne();
        openSessionInOtherNamespace();

        JoinShardSetRequest request = getRequest(sendJoin("new"));

        assertThat(request.getProcess().getNumber()).isOne();
        assertThat(request.getStartedElsewhere()).isTrue();
    }

    @Test
    void clientThatHasLeftAllItsSetsIsANewProcessOnlyInANewSet() {
        acceptJoin(sendJoin("s"));
        ShardMembership first = getValue(joined);
        acceptJoin(sendJoin("t"));
        leaveSet(getValue(joined));
        Exchange beforeLastLeave = sendJoin("u");
        acceptJoin(beforeLastLeave);
        leaveSet(getValue(joined));
        leaveSet(first);

        Exchange newSet = sendJoin("new");
        acceptJoin(newSet);
        leaveSet(getValue(joined));

        assertThat(getRequest(beforeLastLeave).getProcess().getNumber()).isOne();
        assertThat(getRequest(newSet).getProcess().getNumber()).isEqualTo(2);
        assertThat(getRequest(sendJoin("s")).getProcess().getNumber()).isOne();
    }

    @Test
    void leaveAfterTheEndOfTheSessionStartsNoNewProcess() {
        acceptJoin(sendJoin("s"));
        a.take(Request.BodyCase.WATCH_GRANTS).reject(FailureCode.SESSION_NOT_FOUND);
        leaveSet(getValue(joined));
        session = cluster.openSession(namespace, 9000);

        assertThat(getRequest(sendJoin("new")).getProcess().getNumber()).isOne();
    }

    private void leaveSet(ShardMembership membership) {
        CompletableFuture<Void> left = membership.leaveAsync();
        a.takeWrites().forEach(leave -> leave.respondWithRevision(11));
        assertThat(left).isCompleted();
    }

    @Test
    void joinInAnotherNamespaceNamesThePredecessorButNoGeneration() {
        Exchange first = sendJoin("s");
        acceptJoin(first);
        openSessionInOtherNamespace();

        JoinShardSetRequest second = getRequest(sendJoin("s"));

        ProcessIdentity identity = getRequest(first).getProcess();
        assertThat(identity.getStartGeneration())
                .isEqualTo(getRequest(first).getSession().getGeneration())
                .isPositive();
        assertThat(getRequest(first).getStartedElsewhere()).isFalse();
        assertThat(second.getProcess())
                .isEqualTo(identity.toBuilder()
                        .clearStartGeneration()
                        .setPredecessorId(PREDECESSOR_ID)
                        .build());
        assertThat(second.getStartedElsewhere()).isTrue();
        assertThat(second.getIncarnation()).isZero();
    }

    @Test
    void processThatGetsNoNumberInOneSecondNeverHasOne() {
        cluster.hasCatalog = false;
        startJoin("s");
        Exchange allocation = a.take(Request.BodyCase.ADMIN);
        loop.advanceMillis(999);
        assertThat(a.takeWrites()).isEmpty();
        loop.advanceMillis(1);
        Exchange first = a.takeCommand(JOIN_SHARD_SET);
        acceptJoin(first);
        cluster.hasCatalog = true;

        assertThat(allocation.request().getAdmin().getAllocateProcessNumber().getNamespace())
                .isEqualTo(namespace.getName());
        assertThat(getRequest(first).getProcess().getNumber()).isZero();
        assertThat(getRequest(sendJoin("t")).getProcess().getNumber()).isZero();
    }

    @Test
    void nodeThatKnowsNoNumbersDelaysNoJoin() {
        cluster.hasCatalog = false;
        startJoin("s");
        a.take(Request.BodyCase.ADMIN).reject(FailureCode.INVALID_ARGUMENT);

        assertThat(getRequest(a.takeCommand(JOIN_SHARD_SET)).getProcess().getNumber())
                .isZero();
    }

    @Test
    void joinIsRepeatedWhileTheInstanceIdIsInUse() {
        sendJoin("s").reject(FailureCode.INSTANCE_IN_USE);
        assertThat(joined).isNotDone();
        loop.advanceMillis(250);
        acceptJoin(a.takeCommand(JOIN_SHARD_SET));

        assertThat(getValue(joined).isReplaced()).isFalse();
    }

    @Test
    void cancelledJoinIsNotRepeated() {
        sendJoin("s").reject(FailureCode.INSTANCE_IN_USE);
        joined.cancel(false);
        loop.advanceMillis(1000);

        assertThat(a.takeWrites()).isEmpty();
    }

    @Test
    void failureCodeReportsTheReplacement() {
        sendJoin("s").reject(FailureCode.INSTANCE_REPLACED);

        assertThat(getValue(joined).isReplaced()).isTrue();
        assertThat(replacementCount).isOne();
    }

    @Test
    void alreadyExistsIsAReplacementOnlyInASetThatHasBeenCreated() {
        acceptJoin(sendJoin("s"));
        session = cluster.openSession(namespace, 9000);
        sendJoin("t").reject(FailureCode.ALREADY_EXISTS);
        a.take(Request.BodyCase.GET_SHARD_SET).reject(FailureCode.NOT_FOUND);
        assertThat(((ViewstampException) getError(joined)).getCode()).isEqualTo(FailureCode.ALREADY_EXISTS);
        assertThat(replacementCount).isZero();

        sendJoin("u").reject(FailureCode.ALREADY_EXISTS);
        a.take(Request.BodyCase.GET_SHARD_SET)
                .respond(Response.newBuilder().setGetShardSet(ShardSetInfo.getDefaultInstance()));
        assertThat(getValue(joined).isReplaced()).isTrue();

        Exchange rejoin = sendJoin("s");
        rejoin.reject(FailureCode.ALREADY_EXISTS);

        assertThat(getRequest(rejoin).getIncarnation()).isEqualTo(INCARNATION);
        assertThat(getValue(joined).isReplaced()).isTrue();
        assertThat(replacementCount).isEqualTo(2);
    }
}
