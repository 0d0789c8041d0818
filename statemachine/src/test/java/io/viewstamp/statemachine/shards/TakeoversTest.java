package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.TestFleet.BATCH_MILLIS;
import static io.viewstamp.statemachine.TestFleet.TTL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoversTest {
    private final TestFleet fleet = new TestFleet(30);

    private JoinShardSetRequest.Builder createProcessJoin(long processNumber) {
        return fleet.createPreparingJoin("pod")
                .setProcess(ProcessIdentity.newBuilder().setId(processNumber).setNumber(processNumber));
    }

    private Member startOwner(JoinShardSetRequest.Builder join) {
        Member owner = fleet.join(join);
        fleet.runFor(BATCH_MILLIS);
        return owner;
    }

    private Member startBrokenSuccessor(JoinShardSetRequest.Builder join) throws IOException {
        Member successor = fleet.join(join);
        successor.failsToPrepare = _ -> true;
        fleet.runFor(BATCH_MILLIS);
        fleet.failOverToRestoredReplica();
        return successor;
    }

    private void expireSession(Member member) {
        member.crash();
        fleet.runFor(2 * TTL_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void reinstatedPredecessorJoinsAgainAfterItsSessionExpires(int successorCount) throws IOException {
        Member predecessor = startOwner(createProcessJoin(1));
        for (int count = 0; count < successorCount; count++) {
            startBrokenSuccessor(createProcessJoin(2 + count)).close();
            fleet.runFor(BATCH_MILLIS);
        }

        expireSession(predecessor);

        assertThat(startOwner(createProcessJoin(1)).getShards()).hasSize(fleet.shardCount);
    }

    @Test
    void reinstatedPredecessorWithoutAnIdentityJoinsAgain() throws IOException {
        Member predecessor = startOwner(fleet.createJoin("pod").setStartMicros(1000));
        startBrokenSuccessor(createProcessJoin(2).setStartMicros(2000).setStartedElsewhere(true))
                .close();

        expireSession(predecessor);

        Member returned = startOwner(
                fleet.createJoin("pod").setStartMicros(1000).setIncarnation(predecessor.membership.getIncarnation()));
        assertThat(returned.getShards()).hasSize(fleet.shardCount);
    }

    @Test
    void successorThatReturnsReplacesTheReinstatedPredecessor() throws IOException {
        Member predecessor = startOwner(createProcessJoin(2));
        expireSession(startBrokenSuccessor(createProcessJoin(3)));
        assertThat(fleet.getJoinFailure(createProcessJoin(1)).getCode()).isEqualTo(FailureCode.INSTANCE_REPLACED);

        Member successor = fleet.join(createProcessJoin(3));
        fleet.runFor(2 * BATCH_MILLIS);
        assertThat(successor.getShards()).hasSize(fleet.shardCount);
        assertThat(predecessor.replacedMemberId).isEqualTo(predecessor.membership.getMemberId());

        successor.close();
        assertThat(fleet.getJoinFailure(createProcessJoin(2)).getCode()).isEqualTo(FailureCode.INSTANCE_REPLACED);
    }

    @ParameterizedTest
    @CsvSource({"120, 2, 2", "1500, 0, 1024"})
    void moveLimitBoundsATakeoverWithoutPreparations(int shardCount, int maxMoves, int expectedReleaseCount) {
        fleet.shardCount = shardCount;
        fleet.configure(0, maxMoves);
        Member predecessor = fleet.start(1).getFirst();
        predecessor.ignoresReleaseRequests = true;

        Member successor = fleet.join(fleet.createJoin("w0"));
        // Without a max_moves, a release counts for only a second.
        fleet.runFor(maxMoves == 0 ? 100 : BATCH_MILLIS);

        assertThat(predecessor.grants.values().stream().filter(Grant::getReleaseRequested))
                .as("running releases")
                .hasSize(expectedReleaseCount);
        assertThat(predecessor.replacedMemberId)
                .as("a client that learns of its replacement releases all shards")
                .isZero();

        predecessor.resumeReleases();
        fleet.runFor(BATCH_MILLIS);
        assertThat(successor.getShards()).hasSize(shardCount);
        assertThat(predecessor.replacedMemberId).isEqualTo(predecessor.membership.getMemberId());
    }
}
