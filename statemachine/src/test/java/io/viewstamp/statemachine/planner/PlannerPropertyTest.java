package io.viewstamp.statemachine.planner;

import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static io.viewstamp.statemachine.ShardAssertions.assertBalanced;
import static io.viewstamp.statemachine.ShardAssertions.assertStandbysComplete;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the planner against requests that overtake its decisions, a full log, and view changes that lose decisions. The
 * properties {@code viewstamp.firstSeed} and {@code viewstamp.seedCount} select other seeds.
 */
class PlannerPropertyTest {
    private static final int SESSION_COUNT = 8;

    private final TestFleet fleet = new TestFleet(24);
    private final TestGroup group = fleet.group;
    private final List<Long> sessionIds = IntStream.range(0, SESSION_COUNT + 1)
            .mapToObj(_ -> group.openSession(60_000))
            .toList();

    /** The latest grant of each index. */
    private final Map<Integer, ShardSetInfo.Shard> grants = new HashMap<>();

    /** Some members prepare, and have zones and versions; the set's settings change. */
    private boolean usesPreparations;

    private static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("viewstamp.firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("viewstamp.seedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void anyInterleavingWithPreparationsEndsWithAllStandbys(int seed) throws IOException {
        usesPreparations = true;
        anyInterleavingEndsBalancedAndIdle(seed);
        assertStandbysComplete(readInfo());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void anyInterleavingEndsBalancedAndIdle(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 1500; step++) {
            runRandomStep(random);
        }
        group.isLogFull = false;
        // A change of the workers ends the effect of moves without a pin.
        long lastSessionId = sessionIds.getLast();
        group.execute(
                Command.newBuilder().setJoinShardSet(fleet.createJoin("last").setSession(toSessionRef(lastSessionId))));
        // The longest backoff and its probation take 128 s. A limit of one move allows a handoff every 2 s.
        IntStream.range(0, usesPreparations ? 28 : 14).forEach(_ -> runWithoutFaults());

        ShardSetInfo info = readInfo();
        assertBalanced(info);
        group.restoreBackup();
        group.changeView(true, 0);
        runWithoutFaults();
        assertThat(readInfo().getShardsList()).as("after a view change").isEqualTo(info.getShardsList());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void invariantsHoldAfterEachStep(int seed) throws IOException {
        RandomFleet randomFleet = new RandomFleet(seed);
        for (int step = 0; step < 150; step++) {
            randomFleet.runRandomStep();
        }
        randomFleet.endFaults();
        randomFleet.runUntilSettled();
        randomFleet.restartWorker();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void cachedSummaryEqualsThatOfARestoredCopy(int seed) throws IOException {
        usesPreparations = true;
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 1500; step++) {
            runRandomStep(random);
            group.restoreBackup();
            assertThat(fleet.getTotals())
                    .as("step=%d", step)
                    .isEqualTo(group.backup.getInfo().getShardTotals());
        }
    }

    @Test
    void readsOfAnUnchangedSetShareOneScan() {
        fleet.start(2);
        Request.Builder list = Request.newBuilder().setListShardSets(Empty.getDefaultInstance());
        ShardSetSummary summary = group.call(list).getListShardSets().getShardSets(0);

        group.openSession(60_000);

        assertThat(group.call(list).getListShardSets().getShardSets(0)).isSameAs(summary);
    }

    private void runWithoutFaults() {
        sessionIds.forEach(sessionId -> assertThat(group.tryRenew(sessionId)).isTrue());
        for (int count = 0; count < 10; count++) {
            group.advanceTime(1000);
            ShardSetInfo info = readInfo();
            IntStream.range(0, info.getShardsCount())
                    .filter(index -> info.getShards(index).getReleaseRequested())
                    .forEach(index -> sendResign(info, index, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED));
            sendReports(() -> true, () -> false);
            group.runUntilIdle();
        }
    }

    private void runRandomStep(SplittableRandom random) throws IOException {
        switch (random.nextInt(usesPreparations ? 23 : 20)) {
            case 20, 21, 22 -> sendReports(() -> random.nextInt(3) == 0, () -> random.nextInt(30) == 0);
            case 0, 1, 2, 3, 4, 5, 6, 7 -> {
                for (int count = random.nextInt(1, 4); count > 0 && group.getUncommittedCount() > 0; count--) {
                    group.applyNextEntry();
                }
            }
            case 8, 9, 10, 11 -> group.runDeferredActions();
            case 12 -> group.runTicks(random.nextInt(1, 300), () -> {});
            case 13, 14 -> sendMemberCommand(random);
            case 15 -> sendOperatorCommand(random);
            case 16, 17, 18 -> sendResigns(random);
            default -> {
                group.isLogFull = random.nextInt(5) == 0;
                if (random.nextInt(8) == 0) {
                    group.restoreBackup();
                    group.changeView(random.nextBoolean(), 0);
                }
            }
        }
    }

    private void sendMemberCommand(SplittableRandom random) {
        long sessionId = sessionIds.get(random.nextInt(SESSION_COUNT));
        if (random.nextInt(3) == 0) {
            if (random.nextBoolean()) {
                group.send(write(Command.newBuilder()
                        .setStartLeavingShardSet(
                                leaveShardSet(fleet.name, sessionId).getLeaveShardSet())));
            } else {
                group.send(write(leaveShardSet(fleet.name, sessionId)));
            }
            return;
        }
        JoinShardSetRequest.Builder join = fleet.createJoin("w" + random.nextInt(SESSION_COUNT))
                .setSession(toSessionRef(sessionId))
                .setWeight(random.nextInt(1, 4))
                .setAcceptsResize(random.nextInt(4) > 0)
                .setRejoinTimeoutMillis(random.nextInt(2) * 1000L);
        if (random.nextInt(4) == 0) {
            join.setMaxShards(random.nextInt(1, 6));
        }
        if (usesPreparations) {
            join.setPrepares(random.nextInt(5) > 0)
                    .setPreparationTimeoutMillis(random.nextInt(2) * 2500L)
                    .setZone("z" + random.nextInt(3))
                    .setVersion(random.nextInt(8) == 0 ? "2" : "1");
        }
        group.send(write(Command.newBuilder().setJoinShardSet(join)));
    }

    private void sendReports(BooleanSupplier isReported, BooleanSupplier hasFailed) {
        for (long sessionId : usesPreparations ? sessionIds : List.<Long>of()) {
            ReportPreparationsRequest.Builder report = ReportPreparationsRequest.newBuilder()
                    .setShardSet(fleet.name)
                    .setSession(toSessionRef(sessionId));
            TestCaller caller = group.send(watchGrants(sessionId));
            group.runConfirmations();
            for (PreparationList list :
                    caller.responses.getFirst().getWatchGrants().getPreparationsList()) {
                IntStream.range(0, list.getShardsCount())
                        .filter(_ -> isReported.getAsBoolean())
                        .forEach(position -> report.addResultsBuilder()
                                .setShard(list.getShards(position))
                                .setId(list.getIds(position))
                                .setFailed(hasFailed.getAsBoolean()));
            }
            if (report.getResultsCount() > 0) {
                group.send(write(Command.newBuilder().setReportPreparations(report)));
            }
        }
    }

    private void sendOperatorCommand(SplittableRandom random) {
        if (usesPreparations && random.nextInt(5) == 0) {
            ShardSetSettings.Builder settings = ShardSetSettings.newBuilder()
                    .setStandbyCount(random.nextInt(3))
                    .setMaxMoves(random.nextInt(2) * random.nextInt(1, 6));
            group.send(write(fleet.createCommand(request -> request.setConfigure(settings))));
            return;
        }
        group.send(write(fleet.createCommand(TestFleet.drawOperatorAction(random, fleet.shardCount))));
    }

    private void sendResigns(SplittableRandom random) {
        ShardSetInfo info = readInfo();
        List<ShardResignReason> reasons = List.of(
                ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED,
                ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED,
                ShardResignReason.SHARD_RESIGN_REASON_DECLINED);
        for (int index = 0; index < info.getShardsCount(); index++) {
            if (info.getShards(index).getReleaseRequested() && random.nextInt(3) == 0) {
                sendResign(info, index, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
            } else if (info.getShards(index).getToken() != 0 && random.nextInt(100) == 0) {
                sendResign(info, index, reasons.get(random.nextInt(reasons.size())));
            }
        }
    }

    private void sendResign(ShardSetInfo info, int index, ShardResignReason reason) {
        ShardSetInfo.Shard shard = info.getShards(index);
        Command.Builder command = resign(fleet.name + "/" + index, shard.getSessionId(), shard.getToken());
        command.getResignBuilder().setReason(reason);
        group.send(write(command));
    }

    /** Reads the set without a commit, and checks its tokens and maximums. */
    private ShardSetInfo readInfo() {
        TestCaller caller = group.send(Request.newBuilder()
                .setGetShardSet(GetShardSetRequest.newBuilder().setShardSet(fleet.name)));
        group.runConfirmations();
        ShardSetInfo info = caller.getOnlyResponse().getGetShardSet();
        for (int index = 0; index < info.getShardsCount(); index++) {
            ShardSetInfo.Shard shard = info.getShards(index);
            ShardSetInfo.Shard earlier = shard.getToken() == 0 ? null : grants.put(index, shard);
            if (earlier != null) {
                assertThat(shard.getToken() - earlier.getToken())
                        .isGreaterThanOrEqualTo(shard.getSessionId() == earlier.getSessionId() ? 0 : 1);
            }
        }
        assertThat(info.getMembersList())
                .allMatch(member -> member.getMaxShards() == 0 || member.getOwnedShardCount() <= member.getMaxShards());
        return info;
    }
}
