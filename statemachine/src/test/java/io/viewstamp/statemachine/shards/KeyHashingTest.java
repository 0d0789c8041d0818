package io.viewstamp.statemachine.shards;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers that hash keys with two counts at once would give one key two owners. */
class KeyHashingTest {
    private final TestFleet fleet = new TestFleet(8);

    private JoinShardSetRequest.Builder createHashingJoin(String instanceId) {
        return fleet.createJoin(instanceId).setHashesKeys(true);
    }

    private Failure tryResize(int shardCount) {
        return fleet.tryManage(request -> request.setResize(shardCount));
    }

    @Test
    void deployWithAnotherCountIsRefusedAlsoAfterARestore() throws IOException {
        fleet.start(2, this::createHashingJoin);
        fleet.failOverToRestoredReplica();

        Failure resizeFailure = tryResize(16);
        assertThat(resizeFailure.getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
        assertThat(resizeFailure.getMessage()).contains("shard_count=8", "shard_count=16");
        assertThat(fleet.getJoinFailure(createHashingJoin("w0").setShardCount(16))
                        .getCode())
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(fleet.countGrants(() -> {})).isZero();
        assertThat(fleet.getInfo().getHashesKeys()).isTrue();
    }

    @Test
    void countChangesOnlyAfterTheLastGrantAndThenRefusesTheFormerOne() {
        fleet.start(1, name -> createHashingJoin(name).setRejoinTimeoutMillis(60_000))
                .forEach(Member::close);
        fleet.manage(request -> request.setResize(16));

        assertThat(fleet.getJoinFailure(createHashingJoin("old")).getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        fleet.shardCount = 16;
        fleet.start(1, this::createHashingJoin);
        assertThat(fleet.getLoads()).containsExactly(16);
        assertThat(fleet.getJoinFailure(fleet.createJoin("old").setShardCount(8))
                        .getCode())
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void grantsOfAnEvictedWorkerKeepTheCountUntilItsDeadline() {
        fleet.start(1, this::createHashingJoin).forEach(Member::crash);
        fleet.manage(request -> request.setEvict("w0"));

        assertThat(tryResize(16).getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
        assertThat(fleet.getJoinFailure(createHashingJoin("new").setShardCount(16))
                        .getCode())
                .isEqualTo(FailureCode.INVALID_ARGUMENT);

        fleet.runFor(TestFleet.TTL_MILLIS + 100);
        fleet.shardCount = 16;
        fleet.start(1, this::createHashingJoin);
        assertThat(fleet.getLoads()).containsExactly(16);
    }

    @Test
    void resizedSetStartsHashingOnlyOnceAllMembersHaveItsCount() {
        List<Member> former = fleet.start(1);
        fleet.manage(request -> request.setResize(16));

        assertThat(fleet.getJoinFailure(createHashingJoin("a")).getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        fleet.shardCount = 16;
        fleet.join(fleet.createJoin("b"));
        assertThat(fleet.getJoinFailure(createHashingJoin("a")).getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);

        former.forEach(Member::close);
        fleet.join(createHashingJoin("a"));
        assertThat(tryResize(8).getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void hashingEndsOnlyWithAJoinIntoASetWithoutMembers() {
        Member hashing = fleet.join(createHashingJoin("a"));
        Member other = fleet.join(fleet.createJoin("b"));
        assertThat(fleet.getInfo().getHashesKeys()).isTrue();

        hashing.close();
        other.close();
        fleet.start(1);
        fleet.manage(request -> request.setResize(16));
        assertThat(fleet.getInfo().getHashesKeys()).isFalse();
    }

    @Test
    void earlierFeatureLevelRefusesTheJoin() {
        TestFleet earlier = new TestFleet(TestGroup.createActiveAtLevel(FeatureLevel.MIN_SUPPORTED), "loads", 8);

        assertThat(earlier.getJoinFailure(createHashingJoin("a")).getMessage()).contains("level");
    }
}
