package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
