package io.viewstamp.statemachine.shards;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that hash keys with two counts at once would give one key two owners. */
class KeyHashingTest {
    private final TestFleet fleet = new TestFleet(8);

    private JoinShardSetRequest.Builder createHashingJoin(String instanceId) {
        return fleet.createJoin(instanceId).setHashesKeys(true);
    }

    private JoinShardSetRequest.Builder createPartitionJoin(String instanceId) {
        return fleet.createJoin(instanceId).setHashesNoKeys(true);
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
        List<Member> former = fleet.start(1, this::createPartitionJoin);
        fleet.manage(request -> request.setResize(16));

        assertThat(fleet.getJoinFailure(createHashingJoin("a")).getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        fleet.shardCount = 16;
        fleet.join(createPartitionJoin("b"));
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

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void anotherCountIsRefusedUnlessAllWorkersHashNoKeys(boolean isFirstDeclared, boolean isSecondDeclared)
            throws IOException {
        Member first = fleet.join(fleet.createJoin("a").setHashesNoKeys(isFirstDeclared));
        fleet.manage(request -> request.setResize(16));
        fleet.failOverToRestoredReplica();
        fleet.shardCount = 16;

        for (String instanceId : List.of("a", "b")) {
            Failure failure = fleet.getJoinFailure(fleet.createJoin(instanceId).setHashesNoKeys(isSecondDeclared));
            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
            assertThat(failure.getMessage()).contains("shard_count=8", "shard_count=16", "no key hashing");
        }
        fleet.join(fleet.createJoin("c").setShardCount(8)).close();

        first.close();
        fleet.join(fleet.createJoin("b").setHashesNoKeys(isSecondDeclared));
        assertThat(fleet.getJoinFailure(fleet.createJoin("a").setShardCount(8)).getCode())
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void workersThatHashNoKeysHaveDifferentCounts() throws IOException {
        fleet.start(1, this::createPartitionJoin);
        fleet.manage(request -> request.setResize(16));
        fleet.failOverToRestoredReplica();
        fleet.shardCount = 16;
        fleet.join(createPartitionJoin("b"));
        fleet.runFor(TestFleet.BATCH_MILLIS);

        assertThat(fleet.getLoads()).containsExactly(8, 8);
        assertThat(fleet.getJoinFailure(fleet.createJoin("c")).getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void evictedWorkerExcludesAnotherCountUntilItsDeadline() throws IOException {
        fleet.start(1).forEach(Member::crash);
        fleet.manage(request -> request.setResize(16));
        fleet.manage(request -> request.setEvict("w0"));
        fleet.failOverToRestoredReplica();
        fleet.shardCount = 16;

        assertThat(fleet.getJoinFailure(fleet.createJoin("new")).getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);

        fleet.runFor(2 * TestFleet.TTL_MILLIS);
        fleet.start(1);
        assertThat(fleet.getLoads()).containsExactly(16);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.MIN_SUPPORTED, FeatureLevel.PREVIOUS})
    void workerThatJoinedBeforeTheUpgradeExcludesAnotherCount(int level) {
        TestFleet earlier = new TestFleet(TestGroup.createActiveAtLevel(level), "loads", 8);
        earlier.start(1);
        upgradeGroup(earlier);
        earlier.manage(request -> request.setResize(16));

        assertThat(earlier.getJoinFailure(earlier.createJoin("b").setShardCount(16))
                        .getCode())
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void countsThatWereMixedBeforeTheUpgradeAreAcceptedUntilTheirLastWorkerLeaves() {
        TestFleet earlier = new TestFleet(TestGroup.createActiveAtLevel(FeatureLevel.PREVIOUS), "loads", 8);
        Member first = earlier.join(earlier.createJoin("a"));
        earlier.manage(request -> request.setResize(16));
        earlier.join(earlier.createJoin("b").setShardCount(16));
        upgradeGroup(earlier);

        earlier.join(earlier.createJoin("c").setShardCount(16));
        earlier.join(earlier.createJoin("d")).close();
        first.close();
        assertThat(earlier.getJoinFailure(earlier.createJoin("a")).getCode())
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    @ExpectedFailure("Below feature level 5, workers that may hash keys can join with different shard counts")
    void workerExcludesAnotherCountBeforeTheUpgrade() {
        TestFleet earlier = new TestFleet(TestGroup.createActiveAtLevel(FeatureLevel.PREVIOUS), "loads", 8);
        earlier.start(1);
        earlier.manage(request -> request.setResize(16));

        assertThat(earlier.getJoinFailure(earlier.createJoin("b").setShardCount(16))
                        .getCode())
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    private static void upgradeGroup(TestFleet earlier) {
        earlier.group.supportedFeatureLevel = FeatureLevel.CURRENT;
        earlier.runFor(TestFleet.BATCH_MILLIS);
        assertThat(earlier.group.backup.getInfo().getFeatureLevel()).isEqualTo(FeatureLevel.CURRENT);
    }

    @Test
    void earlierFeatureLevelRefusesTheJoin() {
        TestFleet earlier = new TestFleet(TestGroup.createActiveAtLevel(FeatureLevel.MIN_SUPPORTED), "loads", 8);

        assertThat(earlier.getJoinFailure(createHashingJoin("a")).getMessage()).contains("level");
    }
}
