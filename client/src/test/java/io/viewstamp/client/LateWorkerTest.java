package io.viewstamp.client;

import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static io.viewstamp.protocol.Request.BodyCase.WATCH_GRANTS;
import static io.viewstamp.protocol.Request.BodyCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.client.internal.session.TestRenewals;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.ShardResignReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a worker sends after its deadline. The TTL is 9 s, so an acknowledgement is timely within 5.1 s. */
class LateWorkerTest extends ScriptedTest implements ShardListener {
    private static final long TTL_MILLIS = 9000;
    private static final long TOKEN = 10;

    private final List<String> calls = new ArrayList<>();
    private final Session session = cluster.openSession(namespace, TTL_MILLIS);
    private final CompletableFuture<ShardMembership> joined = session.joinShardSetAsync("s", 8192, "worker", this);
    private final Exchange grants = a.take(WATCH_GRANTS);
    private boolean acceptsResignShards = true;

    @Override
    public void onAcquired(int shard, long token) {
        calls.add("acquired " + shard + " " + token);
    }

    @Override
    public void onReleased(int shard) {
        calls.add("released " + shard);
    }

    @BeforeEach
    void acceptJoin() {
        a.takeCommand(JOIN_SHARD_SET)
                .respond(CommandResult.newBuilder()
                        .setMembership(ShardMembershipInfo.newBuilder().setMemberId(5)));
    }

    private void sendGrants(long token, boolean isReleaseRequested, int... shards) {
        GrantsUpdate.Builder update = GrantsUpdate.newBuilder().setAcceptsResignShards(acceptsResignShards);
        for (int shard : shards) {
            update.addGrants(Grant.newBuilder()
                    .setElection("s/" + shard)
                    .setToken(token)
                    .setReleaseRequested(isReleaseRequested));
        }
        grants.respond(Response.newBuilder().setWatchGrants(update));
    }

    private void passDeadline() {
        calls.clear();
        cluster.renewsSessions = false;
        loop.advanceMillis(TTL_MILLIS);
    }

    /** Acknowledges a renewal that is sent now, after {@code delayMillis}. */
    private void acknowledgeRenewal(long delayMillis) {
        loop.advanceMillis(delayMillis);
        TestRenewals.acknowledgeRenewal(session, Duration.ofMillis(delayMillis));
        loop.advanceMillis(0);
    }

    /** Confirms the pending commands, and returns each with its resignations as shard, token and reason. */
    private List<String> confirmCommands() {
        List<String> descriptions = new ArrayList<>();
        for (Exchange write : cluster.takeFromAllNodes(WRITE)) {
            descriptions.add(describeCommand(write.getCommand()));
            write.respondWithRevision(11);
        }
        return descriptions;
    }

    private static String describeCommand(Command command) {
        ResignShardsRequest request = command.getResignShards();
        return switch (command.getBodyCase()) {
            case RESIGN ->
                command.getResign().getElection() + " "
                        + formatReason(command.getResign().getReason());
            case RESIGN_SHARDS ->
                IntStream.range(0, request.getShardsCount())
                        .mapToObj(index -> request.getShards(index) + " " + request.getTokens(index) + " "
                                + formatReason(request.getReasons(index)))
                        .toList()
                        .toString();
            default -> command.getBodyCase().name();
        };
    }

    private static String formatReason(ShardResignReason reason) {
        return reason.name().replace("SHARD_RESIGN_REASON_", "");
    }

    @Test
    void lostShardsAreResignedInOneCommandAfterATimelyRenewal() {
        sendGrants(TOKEN, false, 0, 1);
        passDeadline();
        assertThat(calls).containsExactly("released 0", "released 1");
        assertThat(confirmCommands()).isEmpty();

        acknowledgeRenewal(5500);
        assertThat(((DefaultSession) session).canLead()).isTrue();
        assertThat(confirmCommands()).isEmpty();

        acknowledgeRenewal(10);
        assertThat(confirmCommands()).containsExactly("[0 10 DEADLINE_PASSED, 1 10 DEADLINE_PASSED]");
        sendGrants(11, false, 0, 1);
        assertThat(calls).containsExactly("released 0", "released 1", "acquired 0 11", "acquired 1 11");
    }

    @Test
    void groupBelowLevelFiveGetsSingleResignationsAfterATimelyRenewal() {
        acceptsResignShards = false;
        sendGrants(TOKEN, false, 0, 1);
        passDeadline();
        assertThat(confirmCommands()).isEmpty();

        acknowledgeRenewal(10);

        assertThat(confirmCommands()).containsExactly("s/0 DEADLINE_PASSED", "s/1 DEADLINE_PASSED");
    }

    @Test
    void lateWorkerAnswersReleaseRequestsAtOnce() {
        sendGrants(TOKEN, false, 0, 1);
        passDeadline();
        sendGrants(11, false, 2);

        sendGrants(TOKEN, true, 0);
        sendGrants(11, true, 2);

        assertThat(confirmCommands()).containsExactly("[0 10 DEADLINE_PASSED]", "[2 11 UNSPECIFIED]");
    }

    @Test
    void grantWaitsForATimelyRenewalAndIsNoFailure() {
        sendGrants(TOKEN, false);
        passDeadline();
        sendGrants(TOKEN, false, 0);
        loop.advanceMillis(3 * TTL_MILLIS);
        acknowledgeRenewal(5500);
        assertThat(calls).isEmpty();

        acknowledgeRenewal(10);

        assertThat(calls).containsExactly("acquired 0 10");
        assertThat(confirmCommands()).isEmpty();
    }

    @Test
    void workerThatStaysLateGivesUpItsShardsUntilARenewalIsTimely() {
        sendGrants(TOKEN, false, 0);
        passDeadline();
        sendGrants(11, false, 1);
        acknowledgeRenewal(5500);
        acknowledgeRenewal(5500);
        assertThat(confirmCommands()).isEmpty();

        acknowledgeRenewal(5500);
        acknowledgeRenewal(5500);
        assertThat(confirmCommands()).containsExactly("[0 10 RELEASE_TIMED_OUT, 1 11 RELEASE_TIMED_OUT]");
        assertThat(confirmCommands()).isEmpty();

        acknowledgeRenewal(10);
        assertThat(confirmCommands()).containsExactly("CLEAR_STUCK_MEMBER");
        assertThat(calls).containsExactly("released 0");
    }

    @Test
    void outageBetweenTwoLateAcknowledgementsGivesUpNothing() {
        sendGrants(TOKEN, false, 0);
        passDeadline();
        acknowledgeRenewal(5500);
        loop.advanceMillis(2 * Limits.MAX_LATE_MILLIS);
        acknowledgeRenewal(5500);

        assertThat(confirmCommands()).isEmpty();
    }

    @Test
    void lateWorkerLeavesWithoutARenewal() {
        sendGrants(TOKEN, false, 0);
        passDeadline();

        CompletableFuture<Void> left = joined.join().leaveAsync();

        assertThat(confirmCommands()).contains("LEAVE_SHARD_SET");
        assertThat(left).isCompleted();
    }

    @Test
    void handoffsShareCommandsOfABoundedSizeAndNumber() {
        int[] shards = IntStream.range(0, 5 * Limits.MAX_RESIGNED_SHARDS).toArray();
        sendGrants(TOKEN, false, shards);
        sendGrants(TOKEN, true, shards);

        List<Integer> resignedShards = new ArrayList<>();
        int commandCount = 0;
        for (List<Exchange> writes = a.takeWrites(); !writes.isEmpty(); writes = a.takeWrites()) {
            assertThat(writes).hasSizeLessThanOrEqualTo(2);
            for (Exchange write : writes) {
                List<Integer> batch = write.getCommand().getResignShards().getShardsList();
                assertThat(batch).hasSizeBetween(1, Limits.MAX_RESIGNED_SHARDS);
                resignedShards.addAll(batch);
                commandCount++;
                write.respondWithRevision(11);
            }
        }

        assertThat(resignedShards)
                .containsExactlyElementsOf(IntStream.of(shards).boxed().toList());
        assertThat(commandCount).isLessThanOrEqualTo(7);
    }
}
