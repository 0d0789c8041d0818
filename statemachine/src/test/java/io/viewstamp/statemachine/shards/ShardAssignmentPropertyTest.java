package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.ShardAssertions.assertBalanced;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the assignment on seeded random fleets, against definitions that compare every pair of workers. */
class ShardAssignmentPropertyTest {
    private static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("viewstamp.seedCount", 40));
    }

    private static JoinShardSetRequest.Builder drawJoin(TestFleet fleet, String instanceId, SplittableRandom random) {
        JoinShardSetRequest.Builder join = fleet.createJoin(instanceId);
        if (random.nextBoolean()) {
            join.setWeight(random.nextInt(1, 8));
        }
        return random.nextInt(4) == 0 ? join.setMaxShards(random.nextInt(1, 12)) : join;
    }

    private static TestFleet.Member drawMember(TestFleet fleet, SplittableRandom random) {
        return List.copyOf(fleet.members).get(random.nextInt(fleet.members.size()));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void joinOrLeaveMovesOnlyTheShardsOfThatWorker(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestFleet fleet = new TestFleet(random.nextInt(1, seed % 2 == 0 ? 10 : 200));
        for (int step = 0; step < 40; step++) {
            int initialGrantCount = fleet.grantCount;
            if (fleet.members.size() < 2 || random.nextInt(3) > 0) {
                TestFleet.Member member = fleet.join(drawJoin(fleet, "w" + step, random));
                fleet.runFor(300);
                assertThat(fleet.grantCount - initialGrantCount).isEqualTo(member.grants.size());
            } else {
                TestFleet.Member member = drawMember(fleet, random);
                Map<Integer, String> otherOwners = fleet.getOwners();
                otherOwners.keySet().removeAll(member.grants.keySet());
                member.close();
                fleet.runFor(300);
                assertThat(fleet.getOwners()).containsAllEntriesOf(otherOwners);
                assertThat(fleet.grantCount - initialGrantCount)
                        .isEqualTo(fleet.getOwners().size() - otherOwners.size());
            }
            assertBalanced(fleet.getInfo());
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void anySequenceOfEventsConvergesOnEqualReplicas(int seed) throws IOException {
        if (seed % 2 == 0) {
            runRandomEvents(seed, FeatureLevel.CURRENT, FeatureLevel.CURRENT, true);
        } else {
            runRandomEvents(seed, FeatureLevel.MIN_SUPPORTED, FeatureLevel.SHARD_DECISIONS, true);
        }
    }

    /** The workers keep their count across resizes, because members that joined below level 5 exclude any other. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void anySequenceOfEventsConvergesAcrossAnUpgradeToTheCurrentLevel(int seed) throws IOException {
        int startLevel = seed % 2 == 0 ? FeatureLevel.PREVIOUS : FeatureLevel.MIN_SUPPORTED;
        runRandomEvents(seed, startLevel, FeatureLevel.CURRENT, false);
    }

    private static void runRandomEvents(int seed, int startLevel, int endLevel, boolean mixesCounts)
            throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        TestGroup group = TestGroup.createActiveAtLevel(startLevel);
        int upgradeStep = random.nextInt(600);
        List<TestFleet> fleets =
                List.of(new TestFleet(group, "a", random.nextInt(1, 40)), new TestFleet(group, "b", 3));
        for (int step = 0; step < 400; step++) {
            if (step == upgradeStep) {
                group.supportedFeatureLevel = endLevel;
            }
            TestFleet fleet = fleets.get(random.nextInt(4) / 3);
            switch (fleet.members.isEmpty() ? 0 : random.nextInt(12)) {
                case 0, 1 -> joinRandomWorker(fleet, random, mixesCounts);
                case 2, 3, 4, 5 -> runMemberEvent(drawMember(fleet, random), fleet, random);
                case 6, 7 -> runOperatorCommand(fleet, random);
                case 8, 9 -> fleets.forEach(each -> each.runFor(random.nextInt(1, 2000)));
                case 10 -> {
                    // The restored replica then executes the same entries as the one that has built its state itself.
                    group.restoreBackup();
                }
                default -> {
                    group.changeView(true, 0);
                    fleets.forEach(each -> each.members.forEach(TestFleet.Member::openGrantStream));
                }
            }
            fleet.members.forEach(ShardAssignmentPropertyTest::assertWithinCapacity);
        }
        for (TestFleet fleet : fleets) {
            for (TestFleet.Member member : fleet.members) {
                member.failsToAcquire = _ -> false;
                member.resumeReleases();
                member.clearStuckState();
            }
            // A change of the workers ends the exemption of the shards that were moved without a pin.
            if (!fleet.members.isEmpty()) {
                fleet.join(fleet.createJoin("last").setHashesNoKeys(true)).close();
            }
        }
        // The longest backoff and its probation take 128 s.
        IntStream.range(0, 20).forEach(_ -> fleets.forEach(fleet -> fleet.runFor(4000)));
        for (TestFleet fleet : fleets) {
            assertBalanced(fleet.getInfo());
            assertThat(fleet.countGrants(() -> {})).isZero();
        }
        group.restoreBackup();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void onlyOtherPinsKeepAPinnedShardFromItsActiveWorker(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        TestFleet fleet = new TestFleet(6);
        fleet.start(1, _ -> fleet.createJoin("permanent"));
        TestFleet.Member member = fleet.start(1).getFirst();
        for (int step = 0; step < 200; step++) {
            String worker = random.nextInt(4) == 0 ? "permanent" : "w0";
            int shard = random.nextInt(fleet.shardCount);
            switch (random.nextInt(10)) {
                case 0, 1 ->
                    member = fleet.join(fleet.createJoin("w0")
                            .setMaxShards(random.nextInt(1, 6))
                            .setRejoinTimeoutMillis(random.nextInt(2) * 3000L));
                case 2 -> {
                    if (fleet.members.contains(member)) {
                        runMemberEvent(member, fleet, random);
                    }
                }
                case 3 -> fleet.runFor(random.nextInt(1, 2000));
                default -> {
                    var _ = fleet.tryManage(
                            switch (random.nextInt(12)) {
                                case 0 -> request -> request.setResize(random.nextInt(2, 8));
                                case 1, 2 -> request -> request.setUnpin(shard);
                                default -> TestFleet.createMove(shard, worker, random.nextBoolean());
                            });
                }
            }
            assertPinsHavePrecedence(fleet.getInfo());
        }
        fleet.group.restoreBackup();
    }

    /** Requires that every member accepts every index. */
    private static void assertPinsHavePrecedence(ShardSetInfo info) {
        IntStream.range(0, info.getMembersCount()).forEach(memberIndex -> {
            ShardSetInfo.Member member = info.getMembers(memberIndex);
            List<ShardSetInfo.Shard> pinnedShards = info.getShardsList().stream()
                    .filter(shard -> shard.hasPinnedWorkerIndex() && shard.getPinnedWorkerIndex() == memberIndex)
                    .toList();
            int maxShards = member.getMaxShards() == 0 ? Integer.MAX_VALUE : member.getMaxShards();
            if (member.getState() == ShardSetInfo.Member.State.ACTIVE) {
                assertThat(pinnedShards)
                        .filteredOn(shard ->
                                shard.hasAssignedWorkerIndex() && shard.getAssignedWorkerIndex() == memberIndex)
                        .hasSize(Math.min(pinnedShards.size(), maxShards));
            }
        });
    }

    private static void joinRandomWorker(TestFleet fleet, SplittableRandom random, boolean mixesCounts) {
        if (mixesCounts && (fleet.members.isEmpty() || random.nextBoolean())) {
            int currentCount = fleet.getInfo().getShardCount();
            fleet.shardCount = currentCount == 0 ? fleet.shardCount : currentCount;
        }
        String name = "w" + random.nextInt(8);
        JoinShardSetRequest.Builder join = random.nextInt(4) == 0
                ? fleet.createPlainJoin(name)
                : drawJoin(fleet, name, random)
                        .setRejoinTimeoutMillis(random.nextInt(2) * 3000L)
                        .setReleaseTimeoutMillis(100);
        fleet.join(join.setHashesNoKeys(true));
    }

    private static void runMemberEvent(TestFleet.Member member, TestFleet fleet, SplittableRandom random) {
        switch (random.nextInt(14)) {
            case 0 -> member.close();
            case 1 -> member.leaveAfterFailure();
            case 2 -> member.crash();
            case 3 -> member.startLeaving();
            case 4 -> member.ignoresReleaseRequests = true;
            case 5 -> member.resumeReleases();
            case 6, 7 -> member.clearStuckState();
            case 8 -> {
                int divisor = random.nextInt(1, 5);
                member.failsToAcquire = shard -> shard % divisor == 0;
            }
            case 9 -> {
                member.crash();
                fleet.manage(request -> request.setEvict(Long.toString(member.sessionId)));
            }
            default ->
                member.getShards().stream()
                        .skip(random.nextInt(2))
                        .limit(2)
                        .forEach(shard -> member.resignShard(shard, ShardResignReason.forNumber(random.nextInt(5))));
        }
    }

    private static void runOperatorCommand(TestFleet fleet, SplittableRandom random) {
        var _ = fleet.tryManage(TestFleet.drawOperatorAction(random, fleet.shardCount));
    }

    private static void assertWithinCapacity(TestFleet.Member member) {
        Worker.Capacity capacity = Worker.Capacity.of(member.request);
        assertThat(member.getShards())
                .hasSizeLessThanOrEqualTo(capacity.maxShards())
                .allMatch(shard -> shard < capacity.acceptedShardCount());
    }
}
