package io.viewstamp.statemachine.planner;

import static io.viewstamp.statemachine.ShardAssertions.assertStandbysComplete;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** Workers with random options and faults. {@link PlannerInvariants} checks the set after each event and each interval. */
final class RandomFleet {
    private static final int WORKER_COUNT = 6;
    private static final long REJOIN_TIMEOUT_MILLIS = 20_000;
    private static final long CHECK_INTERVAL_MILLIS = 250;

    /** Outlasts the longest backoff with its probation. */
    private static final long QUIET_MILLIS = 140_000;

    private static final int MAX_QUIET_PERIOD_COUNT = 8;

    private final SplittableRandom random;
    private final LoadedFleet loaded;
    private final TestFleet fleet;
    private final PlannerInvariants invariants = new PlannerInvariants();
    private final List<Member> leavingMembers = new ArrayList<>();

    /** Each option is used by no worker, by about half, or by all. */
    private final int maximumPercent;

    private final int preparationPercent;
    private final int rejoinTimeoutPercent;
    private final boolean reportsLoads;
    private long nextReportMillis;

    RandomFleet(long seed) {
        random = new SplittableRandom(seed);
        loaded = new LoadedFleet(random.nextInt(4, 31));
        fleet = loaded.fleet;
        maximumPercent = 50 * random.nextInt(3);
        preparationPercent = random.nextInt(4) == 0 ? 50 * random.nextInt(2) : 100;
        rejoinTimeoutPercent = 50 * random.nextInt(3);
        reportsLoads = random.nextInt(4) == 0;
        double[] loads = LoadedFleet.createZipfLoads(40, random.nextDouble(), seed);
        loaded.loads = index -> loads[index];
        fleet.grantListener =
                (member, shard) -> invariants.recordGrant(shard, member.sessionId, member.isPrepared(shard));
        configureSet();
        for (int count = random.nextInt(1, WORKER_COUNT); count > 0; count--) {
            joinWorker();
        }
        checkState();
    }

    void runRandomStep() throws IOException {
        List<Member> members = List.copyOf(fleet.members);
        Member member = members.get(random.nextInt(members.size()));
        // The set stays listed only while it has a member.
        boolean mayStop = members.size() > 1;
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> joinWorker();
            case 4, 5 -> {
                if (mayStop) {
                    member.close();
                }
            }
            case 6 -> {
                if (mayStop) {
                    member.crash();
                }
            }
            case 7 -> {
                member.startLeaving();
                leavingMembers.add(member);
            }
            case 8, 9 -> sendOperatorCommand();
            case 10 -> configureSet();
            case 11 ->
                member.getShards().stream().findFirst().ifPresent(shard -> {
                    invariants.recordResignation(shard, fleet.group.nowMillis);
                    member.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_DECLINED);
                });
            case 12 -> drawFault(member);
            case 13 -> repairMember(member);
            case 14 -> {
                fleet.failOverToRestoredReplica();
                // The first tick starts the planner.
                fleet.runFor(1);
                invariants.recordViewChange(fleet.group.nowMillis);
            }
            case 15 -> fleet.warmUpMillis = random.nextInt(4) * 2500L;
            default -> runFor(random.nextInt(1, 16) * CHECK_INTERVAL_MILLIS);
        }
        checkState();
    }

    private boolean drawBoolean(int percent) {
        return random.nextInt(100) < percent;
    }

    private void joinWorker() {
        joinWorker("w" + random.nextInt(WORKER_COUNT));
    }

    private void joinWorker(String name) {
        JoinShardSetRequest.Builder join = fleet.createJoin(name)
                .setWeight(drawBoolean(70) ? 1 : random.nextInt(2, 4))
                .setAcceptsResize(drawBoolean(85))
                .setPrepares(drawBoolean(preparationPercent))
                .setPreparationTimeoutMillis(random.nextInt(2) * 10_000L)
                .setZone("z" + random.nextInt(3))
                .setVersion(drawBoolean(85) ? "1" : "2")
                .setRejoinTimeoutMillis(drawBoolean(rejoinTimeoutPercent) ? REJOIN_TIMEOUT_MILLIS : 0);
        if (drawBoolean(maximumPercent)) {
            join.setMaxShards(random.nextInt(1, fleet.shardCount / 2 + 2));
        }
        if (join.getRejoinTimeoutMillis() == 0 && drawBoolean(15)) {
            join.clearInstanceId();
        }
        Member member = fleet.join(join);
        if (drawBoolean(15)) {
            drawFault(member);
        }
    }

    private void configureSet() {
        fleet.configure(random.nextInt(3), random.nextInt(2) * random.nextInt(1, 6));
    }

    private void sendOperatorCommand() {
        UnaryOperator<ManageShardSetRequest.Builder> action = TestFleet.drawOperatorAction(random, fleet.shardCount);
        ManageShardSetRequest.Builder request = action.apply(ManageShardSetRequest.newBuilder());
        if (request.hasMove()) {
            invariants.movedIndexes.set(request.getMove().getShard());
        }
        fleet.tryManage(action);
    }

    private void drawFault(Member member) {
        int divisor = random.nextInt(1, 4);
        switch (random.nextInt(4)) {
            case 0 -> member.failsToPrepare = shard -> shard % divisor == 0;
            case 1 -> member.ignoresPreparations = true;
            case 2 -> member.ignoresReleaseRequests = true;
            default ->
                member.failsToAcquire = shard -> {
                    if (shard % (3 * divisor) == 0) {
                        invariants.recordResignation(shard, fleet.group.nowMillis);
                        return true;
                    }
                    return false;
                };
        }
    }

    private static void repairMember(Member member) {
        member.failsToPrepare = _ -> false;
        member.failsToAcquire = _ -> false;
        member.ignoresPreparations = false;
        member.resumeReleases();
    }

    /** Checks before the members react too, because their releases would hide the moves in flight. */
    private void checkState() {
        fleet.group.runUntilIdle();
        invariants.checkState(fleet.getInfo(), fleet.group.nowMillis);
    }

    private void runFor(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += CHECK_INTERVAL_MILLIS) {
            if (reportsLoads && fleet.group.nowMillis >= nextReportMillis) {
                nextReportMillis = fleet.group.nowMillis + LoadedFleet.RENEWAL_INTERVAL_MILLIS;
                fleet.members.forEach(loaded::reportLoads);
            }
            fleet.runFor(CHECK_INTERVAL_MILLIS);
            checkState();
        }
    }

    /** Ends all faults and leaves. The join of a new worker ends the effect of moves without a pin. */
    void endFaults() {
        joinWorker("added" + fleet.group.nowMillis);
        invariants.movedIndexes.clear();
        List.copyOf(fleet.members).forEach(RandomFleet::repairMember);
        checkState();
        for (Member member : List.copyOf(fleet.members)) {
            if (leavingMembers.contains(member) || member.replacedMemberId != 0) {
                member.close();
                checkState();
            }
        }
    }

    /** Checks that the moves end. */
    void runUntilSettled() {
        int eventCount = -1;
        for (int count = 0; eventCount != fleet.grantCount + fleet.preparationCount; count++) {
            assertThat(count).as("the periods with a grant or preparation").isLessThan(MAX_QUIET_PERIOD_COUNT);
            eventCount = fleet.grantCount + fleet.preparationCount;
            runFor(QUIET_MILLIS);
        }
        if (!hasPredecessor()) {
            assertStandbysComplete(fleet.getInfo());
        }
    }

    /** In a settled set, a predecessor remains only with shards for which no worker has capacity. */
    private boolean hasPredecessor() {
        return fleet.getInfo().getMembersList().stream()
                .anyMatch(member -> member.getState() == ShardSetInfo.Member.State.REPLACED);
    }

    /** Kills and restarts a worker of the settled set, and checks that it gets its own shards back. */
    void restartWorker() {
        List<Member> members = fleet.members.stream()
                .filter(member -> !member.request.getInstanceId().isEmpty()
                        && member.getMemberInfo().getState() == ShardSetInfo.Member.State.ACTIVE)
                .toList();
        // The kill would reinstate a predecessor.
        if (members.isEmpty() || hasPredecessor()) {
            return;
        }
        Member predecessor = members.get(random.nextInt(members.size()));
        List<Integer> shards = predecessor.getShards();
        fleet.warmUpMillis = random.nextInt(4) * 2500L;
        int initialGrantCount = fleet.grantCount;
        ShardSetInfo before = fleet.getInfo();

        predecessor.crash();
        runFor(random.nextInt(15) * 1000L);
        Member successor = fleet.join(predecessor.request.toBuilder());
        runFor(TestFleet.TTL_MILLIS + CHECK_INTERVAL_MILLIS);

        if (successor.request.getRejoinTimeoutMillis() > 0) {
            String difference = PlannerInvariants.formatDifference(before, fleet.getInfo());
            assertThat(successor.getShards())
                    .as("the reserved shards%s", difference)
                    .isEqualTo(shards);
            // A reservation changes the other workers' shares of the load.
            assertThat(reportsLoads || fleet.grantCount - initialGrantCount == shards.size())
                    .as("each shard has one grant%s", difference)
                    .isTrue();
        }
        runUntilSettled();
        if (!reportsLoads) {
            // Balancing may break a tie in another way than before.
            assertThat(shards.stream().filter(shard -> !successor.grants.containsKey(shard)))
                    .as("the missing shards%s", PlannerInvariants.formatDifference(before, fleet.getInfo()))
                    .hasSizeLessThanOrEqualTo(1);
        }
    }
}
