package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static io.viewstamp.protocol.Command.BodyCase.LEAVE_SHARD_SET;
import static io.viewstamp.protocol.Command.BodyCase.RESIGN;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardSetTest extends ScriptedTest implements ShardListener {
    private final List<String> calls = new ArrayList<>();
    private final Queue<Runnable> blockedCallbacks = new ArrayDeque<>();
    private boolean blocksCallbacks;
    private Session session;
    private ShardMembership membership;
    private Exchange grants;

    @Override
    public void onAcquired(int shard, long token) {
        calls.add("acquired " + shard + " " + token);
    }

    @Override
    public void onReleased(int shard) {
        calls.add("released " + shard);
    }

    @BeforeEach
    void acquireShard() {
        Executor executor = task -> {
            if (blocksCallbacks) {
                blockedCallbacks.add(task);
            } else {
                task.run();
            }
        };
        session = cluster.openSession(
                cluster.createBuilder().callbackExecutor(executor).build().getNamespace("default"), 9000);
        CompletableFuture<ShardMembership> joined = session.joinShardSetAsync("s", 4, "worker", this);
        grants = a.take(Request.BodyCase.WATCH_GRANTS);
        grants.respond(createGrant("s/2", 10, false));
        a.takeCommand(JOIN_SHARD_SET).respondWithRevision(10);
        membership = getValue(joined);
        assertThat(membership.getOwnedShards()).containsExactly(2);
        assertThat(membership.getOwnership(2))
                .map(Leadership::getFencingToken)
                .contains(FencingToken.forShard("s", 2, 10));
    }

    private void runBlockedCallbacks() {
        blocksCallbacks = false;
        while (!blockedCallbacks.isEmpty()) {
            blockedCallbacks.remove().run();
        }
    }

    @Test
    void shardIsResignedOnlyAfterTheCallbackHasReturned() {
        blocksCallbacks = true;
        grants.respond(createGrant("s/2", 10, true));
        assertThat(membership.isOwner(2)).isFalse();
        assertThat(a.takeWrites()).isEmpty();
        runBlockedCallbacks();
        assertThat(a.takeCommand(RESIGN).getCommand().getResign().getToken()).isEqualTo(10);
        assertThat(calls).containsExactly("acquired 2 10", "released 2");
    }

    @Test
    void repeatedGrantsAfterAFailoverChangeNothing() {
        grants.respond(createGrant("s/3", 11, false));
        grants.respond(createGrant("s/3", 11, true));
        failOverToB();
        Exchange reopened = b.take(Request.BodyCase.WATCH_GRANTS);
        reopened.respond(createGrant("s/2", 10, false));
        reopened.respond(createGrant("s/3", 11, false));
        assertThat(calls).containsExactly("acquired 2 10", "acquired 3 11", "released 3");
    }

    @Test
    void grantThatIsAlreadyToBeReleasedIsNeverStarted() {
        grants.respond(createGrant("s/1", 11, true));
        assertThat(a.takeCommand(RESIGN).getCommand().getResign().getElection()).isEqualTo("s/1");
        assertThat(calls).containsExactly("acquired 2 10");
    }

    @Test
    void shardLostAtTheDeadlineReturnsOnlyWithANewToken() {
        cluster.renewsSessions = false;
        loop.advanceMillis(8100);
        assertThat(calls).containsExactly("acquired 2 10", "released 2");
        assertThat(a.connectCount).isOne();
        assertThat(a.takeWrites()).isEmpty();
        a.takeAll(Request.BodyCase.RENEW_SESSIONS).forEach(renewal -> renewal.respond(createRenewal(9000)));
        grants.respond(createGrant("s/2", 10, false));
        assertThat(calls).containsExactly("acquired 2 10", "released 2");
        a.takeCommand(RESIGN).respondWithRevision(11);
        grants.respond(createGrant("s/2", 11, false));
        assertThat(calls).containsExactly("acquired 2 10", "released 2", "acquired 2 11");
    }

    @Test
    void newMembershipIgnoresGrantsOfTheOldOne() {
        CompletableFuture<Void> left = membership.leaveAsync();
        CompletableFuture<ShardMembership> rejoined = session.joinShardSetAsync("s", 4, "worker", this);
        a.takeCommand(LEAVE_SHARD_SET).respondWithRevision(12);
        assertThat(left).isCompleted();
        a.takeCommand(JOIN_SHARD_SET).respondWithRevision(13);
        grants.respond(createGrant("s/0", 11, false));
        grants.respond(createGrant("s/1", 13, false));
        assertThat(getValue(rejoined).getOwnedShards()).containsExactly(1);
    }

    @Test
    void sessionIsClosedOnlyAfterItsShardsAreReleased() {
        blocksCallbacks = true;
        CompletableFuture<Void> closed = session.closeAsync();
        assertThat(a.takeWrites()).isEmpty();
        runBlockedCallbacks();
        a.takeCommand(Command.BodyCase.CLOSE_SESSION).respondWithRevision(11);
        assertThat(closed).isCompleted();
        assertThat(calls).containsExactly("acquired 2 10", "released 2");
    }

    @Test
    void joinThatIsRefusedAfterAnUnknownOutcomeIsUndone() {
        CompletableFuture<ShardMembership> join = session.joinShardSetAsync("other", 4, "worker", this);
        refuseAfterUnknownOutcome(JOIN_SHARD_SET);
        assertThat(join).isCompletedExceptionally();
        assertThat(b.takeCommand(LEAVE_SHARD_SET)
                        .getCommand()
                        .getLeaveShardSet()
                        .getShardSet())
                .isEqualTo("other");
    }
}
