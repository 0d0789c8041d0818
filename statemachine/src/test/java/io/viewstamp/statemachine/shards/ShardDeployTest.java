package io.viewstamp.statemachine.shards;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts, restarts and outages of workers. */
class ShardDeployTest {
    private static final int LARGE_SHARD_COUNT = 4000;
    private static final int LARGE_WORKER_COUNT = 9000;

    private final TestFleet fleet = new TestFleet(12);

    @ParameterizedTest
    @ValueSource(ints = {300, 10_000, 90_000})
    void coldStartGrantsEachShardAtMostTwice(int rampMillis) {
        TestFleet large = new TestFleet(LARGE_SHARD_COUNT);
        for (int index = 0; index < LARGE_WORKER_COUNT; index++) {
            large.join(large.createPlainJoin("w" + index));
            if (index % 100 == 0) {
                large.runFor(rampMillis * 100L / LARGE_WORKER_COUNT);
            }
        }
        large.runFor(TestFleet.BATCH_MILLIS);
        assertThat(large.getOwners()).hasSize(LARGE_SHARD_COUNT);
        assertThat(Set.copyOf(large.getLoads())).containsOnly(0, 1);
        assertThat(large.grantCount).isLessThanOrEqualTo((rampMillis < 500 ? 1 : 2) * LARGE_SHARD_COUNT);
    }

    @Test
    void loneWorkerStartsWithinHalfASecond() {
        TestFleet large = new TestFleet(LARGE_SHARD_COUNT);
        large.join(large.createJoin("w0"));
        large.runFor(500);
        assertThat(large.getLoads()).containsExactly(LARGE_SHARD_COUNT);
        fleet.join(fleet.createJoin("w0"));
        fleet.runFor(120);
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void largeChangeTakesSeveralEntriesAndContinuesAfterAFailover() throws IOException {
        int shardCount = 2 * 4096 + 2;
        TestFleet large = new TestFleet(shardCount);
        TestFleet.Member first = large.start(1).getFirst();

        assertThat(first.grants.values().stream()
                        .collect(groupingBy(Grant::getToken, TreeMap::new, counting()))
                        .values())
                .map(Long::intValue)
                .containsExactly(1024, 1024, 1024, 1024, 1024, 1024, 1024, 1024, 2);

        large.join(large.createJoin("w1"));
        for (int count = 0; count < TestFleet.BATCH_MILLIS && large.grantCount == shardCount; count++) {
            large.runFor(1);
        }
        assertThat(large.grantCount).isEqualTo(shardCount + 1024);

        large.failOverToRestoredReplica();
        large.runFor(TestFleet.BATCH_MILLIS);
        assertThat(large.getLoads()).containsExactly(shardCount / 2, shardCount / 2);
        assertThat(large.grantCount).isEqualTo(shardCount + shardCount / 2);
    }

    enum Deploy {
        START_THEN_STOP(1),
        STOP_THEN_START(2),
        STOP_THEN_START_WITH_REJOIN_TIMEOUT(1);

        final int grantsPerShard;

        Deploy(int grantsPerShard) {
            this.grantsPerShard = grantsPerShard;
        }
    }

    @ParameterizedTest
    @EnumSource
    void rollingDeployEndsWithEveryShardOnItsInstance(Deploy deploy) {
        TestFleet large = new TestFleet(LARGE_SHARD_COUNT);
        long rejoinTimeoutMillis = deploy == Deploy.STOP_THEN_START_WITH_REJOIN_TIMEOUT ? 30_000 : 0;
        List<TestFleet.Member> predecessors =
                large.start(LARGE_WORKER_COUNT, id -> large.createJoin(id).setRejoinTimeoutMillis(rejoinTimeoutMillis));
        Map<Integer, String> owners = large.getOwners();
        int grantCount = large.countGrants(() -> predecessors.forEach(predecessor -> {
            if (deploy != Deploy.START_THEN_STOP) {
                predecessor.startLeaving();
                large.runReactions();
            }
            large.join(predecessor.request.toBuilder());
            large.runReactions();
            predecessor.close();
        }));
        assertThat(grantCount).isEqualTo(deploy.grantsPerShard * LARGE_SHARD_COUNT);
        assertThat(large.getOwners()).hasSize(LARGE_SHARD_COUNT).isEqualTo(owners);
    }

    @Test
    void successorIsGrantedEachShardOnlyAfterItsRelease() throws IOException {
        TestFleet.Member predecessor = fleet.start(3).getFirst();
        List<Integer> shards = predecessor.getShards();
        predecessor.ignoresReleaseRequests = true;
        TestFleet.Member successor = fleet.join(fleet.createJoin("w0"));
        assertThat(predecessor.replacedMemberId).isEqualTo(predecessor.membership.getMemberId());
        assertThat(predecessor.grants.values())
                .extracting(Grant::getReleaseReason)
                .containsOnly(ShardReleaseReason.SHARD_RELEASE_REASON_REPLACED);

        predecessor.replacedMemberId = 0;
        fleet.failOverToRestoredReplica();
        assertThat(predecessor.replacedMemberId).isEqualTo(predecessor.membership.getMemberId());
        fleet.runFor(120_000);
        assertThat(successor.getShards()).isEmpty();
        predecessor.resignShard(shards.getLast(), ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
        assertThat(successor.getShards()).containsExactly(shards.getLast());
        predecessor.crash();
        fleet.runFor(TestFleet.TTL_MILLIS + 100);
        assertThat(successor.getShards()).isEqualTo(shards);
        assertThat(successor.replacedMemberId).isZero();
    }

    @Test
    void memberWithoutShardsIsToldThatItWasReplaced() {
        TestFleet.Member predecessor = fleet.join(fleet.createJoin("w0"));
        fleet.join(fleet.createJoin("w0"));
        assertThat(predecessor.replacedMemberId).isPositive();
    }

    @Test
    void predecessorNeverDisplacesItsSuccessor() {
        TestFleet.Member predecessor = fleet.start(1).getFirst();
        TestFleet.Member successor = fleet.join(fleet.createJoin("w0"));
        // A retry of the first join, and a join with a new session after a partition.
        assertThat(predecessor.sendJoin().getWrite().getMembership()).isEqualTo(predecessor.membership);
        assertThat(fleet.getJoinFailure(createRejoin(predecessor)).getCode()).isEqualTo(FailureCode.ALREADY_EXISTS);
        fleet.runReactions();
        assertThat(successor.getShards()).hasSize(12);
        assertThat(successor.replacedMemberId).isZero();

        // Both lose their sessions, and the predecessor returns first.
        successor.close();
        assertThat(fleet.getJoinFailure(createRejoin(predecessor)).getCode()).isEqualTo(FailureCode.ALREADY_EXISTS);
        assertThat(fleet.join(createRejoin(successor)).getShards()).hasSize(12);
    }

    @Test
    void processDisplacesItsOwnFormerSession() {
        TestFleet.Member former = fleet.start(1).getFirst();
        TestFleet.Member current = fleet.join(createRejoin(former));
        former.close();
        assertThat(current.getShards()).hasSize(12);
    }

    private static JoinShardSetRequest.Builder createRejoin(TestFleet.Member member) {
        return member.request.toBuilder().setIncarnation(member.membership.getIncarnation());
    }

    @Test
    void leavingMemberHandsOverEachShardAsItIsReleased() {
        List<TestFleet.Member> members = fleet.start(2);
        TestFleet.Member leaving = members.getFirst();
        leaving.startLeaving();
        assertThat(leaving.getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.LEAVING);
        assertThat(leaving.grants.values())
                .extracting(Grant::getReleaseReason)
                .containsOnly(ShardReleaseReason.SHARD_RELEASE_REASON_LEAVING);
        leaving.resignShard(leaving.getShards().getFirst(), ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
        assertThat(fleet.getLoads()).containsExactly(5, 7);
    }

    @Test
    void reservationEndsAtTheRejoinTimeoutDespiteAViewChange() {
        TestFleet.Member stopped = fleet.start(3, id -> fleet.createJoin(id).setRejoinTimeoutMillis(8000))
                .getFirst();
        Map<Integer, String> owners = fleet.getOwners();
        stopped.close();
        fleet.runFor(4000);
        fleet.failOver();
        fleet.runFor(3980);
        assertThat(fleet.getLoads()).containsExactly(4, 4);
        assertThat(fleet.getTotals().getReservedShardCount()).isEqualTo(4);
        assertThat(fleet.getInfo().getAbsentWorkersList())
                .extracting(ShardSetInfo.Member::getInstanceId)
                .containsExactly("w0");
        fleet.runFor(20);
        assertThat(fleet.getLoads()).containsExactly(6, 6);
        fleet.join(fleet.createJoin("w0"));
        fleet.runReactions();
        assertThat(fleet.getOwners()).isEqualTo(owners);
    }

    @ParameterizedTest
    @CsvSource({"100, 7, true", "100, 7, false", "13, 30, true", "13, 30, false"})
    void workersGetTheirOwnShardsBackAfterLosingTheirSessions(int shardCount, int workerCount, boolean hasInstanceIds) {
        TestFleet workers = new TestFleet(shardCount);
        List<TestFleet.Member> members = new ArrayList<>(
                workers.start(workerCount, hasInstanceIds ? workers::createJoin : workers::createPlainJoin));
        Map<Integer, String> owners = workers.getOwners();
        Random random = new Random(shardCount);
        for (TestFleet.Member member : members) {
            member.crash();
            workers.runFor(random.nextInt(500));
        }
        workers.runFor(TestFleet.TTL_MILLIS + 100);
        assertThat(workers.getTotals().getUnownedShardCount()).isEqualTo(shardCount);
        Collections.shuffle(members, random);
        for (TestFleet.Member member : members) {
            workers.join(createRejoin(member));
            workers.runFor(random.nextInt(500));
        }
        workers.runFor(TestFleet.BATCH_MILLIS);
        assertThat(workers.getOwners()).isEqualTo(owners);
    }

    @ParameterizedTest
    @EnumSource(names = {"SHARD_RESIGN_REASON_DEADLINE_PASSED", "SHARD_RESIGN_REASON_UNSPECIFIED"})
    void shardsResignedInAnOutageAreGrantedToTheSameWorkers(ShardResignReason reason) {
        List<TestFleet.Member> members = fleet.start(20);
        Map<Integer, String> owners = fleet.getOwners();
        assertThat(fleet.countGrants(() -> members.forEach(
                        member -> member.getShards().forEach(shard -> member.resignShard(shard, reason)))))
                .isEqualTo(12);
        assertThat(fleet.getOwners()).isEqualTo(owners);
    }

    @Test
    void setIsDroppedOnceItsWorkersAreForgotten() {
        int emptyBytes = TestGroup.serializeSnapshot(fleet.group.primary.takeSnapshot()).length;
        fleet.start(3).forEach(TestFleet.Member::crash);
        fleet.runFor(WorkerTable.RETENTION_MILLIS);
        assertThat(fleet.group.primary.getInfo().getShardSetsList()).containsExactly(fleet.name);
        fleet.runFor(TestFleet.TTL_MILLIS + 100);
        assertThat(fleet.group.primary.getInfo().getShardSetsList()).isEmpty();
        // Only the counters have grown.
        assertThat(TestGroup.serializeSnapshot(fleet.group.primary.takeSnapshot()).length)
                .isLessThan(emptyBytes + 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void setsOfOneNamespaceSpreadEvenlyOverTheirWorkers(int joinIntervalMillis) {
        TestGroup group = TestGroup.createActive();
        assertThat(countShardsOfThirtyWorkers(index -> new TestFleet(group, "set" + index, 13), joinIntervalMillis))
                .containsOnly(2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void setsOfDifferentNamespacesChooseTheirWorkersIndependently(int joinIntervalMillis) {
        List<Integer> counts = new ArrayList<>();
        for (int run = 0; run < 20; run++) {
            long firstGroupId = run * 5L;
            counts.addAll(countShardsOfThirtyWorkers(
                    index -> {
                        TestFleet workers = new TestFleet(13);
                        workers.group.groupId = firstGroupId + index;
                        return workers;
                    },
                    joinIntervalMillis));
        }
        // Of 600 workers, independent choices are expected to leave 35 idle and to give 9 a shard of every set.
        assertThat(Collections.frequency(counts, 0)).isLessThan(55);
        assertThat(Collections.frequency(counts, 5)).isLessThan(20);
    }

    @Test
    void leastLoadedOfThirtyTwoWorkersGetsTheShardOfAnotherSet() {
        assertThat(listOwnersOfTwoSets(32)).doesNotHaveDuplicates();
    }

    @Test
    void leastLoadedOfOneHundredWorkersGetsTheShardOfAnotherSet() {
        assertThat(listOwnersOfTwoSets(100)).doesNotHaveDuplicates();
    }

    @Test
    void leastLoadedOfOneHundredWorkersGetsTheShardAfterSeparateJoins() {
        TestFleet first = new TestFleet(50);
        first.start(100);
        TestFleet second = new TestFleet(first.group, "second", 50);
        for (int index = 0; index < 100; index++) {
            second.join(second.createJoin("w" + index));
            // Each fleet renews only its own sessions.
            first.runFor(100);
            second.runFor(200);
        }

        assertThat(second.getOwners().values())
                .hasSize(50)
                .doesNotContainAnyElementsOf(first.getOwners().values());
    }

    /** Allocated bytes measure the work independently of the machine's load. */
    @Test
    void reassignmentOfOneShardDoesNotListAllTiedWorkers() {
        TestFleet first = new TestFleet(LARGE_WORKER_COUNT);
        first.start(LARGE_WORKER_COUNT);
        TestFleet second = new TestFleet(first.group, "second", 100);
        List<TestFleet.Member> owners = second.start(LARGE_WORKER_COUNT).stream()
                .filter(member -> !member.getShards().isEmpty())
                .toList();
        assertThat(owners).hasSize(100);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        owners.forEach(TestFleet.Member::close);
        long bytesPerClose = (threads.getCurrentThreadAllocatedBytes() - initialBytes) / owners.size();

        assertThat(second.getOwners()).hasSize(100);
        assertThat(bytesPerClose).isLessThan(16L * LARGE_WORKER_COUNT);
    }

    /** The two sets together have one shard per worker. */
    private static List<String> listOwnersOfTwoSets(int workerCount) {
        TestGroup group = TestGroup.createActive();
        List<String> owners = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            TestFleet workers = new TestFleet(group, name, workerCount / 2);
            workers.start(workerCount);
            owners.addAll(workers.getOwners().values());
        }
        assertThat(owners).hasSize(workerCount);
        return owners;
    }

    private static List<Integer> countShardsOfThirtyWorkers(IntFunction<TestFleet> factory, int joinIntervalMillis) {
        List<TestFleet> fleets = IntStream.range(0, 5).mapToObj(factory).toList();
        List<String> names =
                IntStream.range(0, 30).mapToObj(index -> "w" + index).toList();
        for (String name : names) {
            fleets.forEach(each -> each.join(each.createPlainJoin(name)));
            fleets.forEach(each -> each.runFor(joinIntervalMillis));
        }
        fleets.forEach(each -> each.runFor(500));
        List<String> owners = fleets.stream()
                .flatMap(each -> each.getOwners().values().stream())
                .toList();
        assertThat(owners).hasSize(65);
        return names.stream().map(name -> Collections.frequency(owners, name)).toList();
    }
}
