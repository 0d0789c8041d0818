package io.viewstamp.management;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.management.OracleProtocol.Group;
import io.viewstamp.management.OracleProtocol.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrimaryPlacementTest {
    private static final double HOTTEST_GROUP_RATE = 23_000;
    private static final Duration PROBATION = ofMinutes(2);

    enum Impairment {
        LOADING,
        LATE_LOOPS,
        SLOW_SYNCS;

        void setActive(TestNode node, boolean active) {
            long delayNanos = active ? ofMillis(80).toNanos() : 0;
            switch (this) {
                case LOADING -> node.loading = active;
                case LATE_LOOPS -> node.loopDelayNanos = delayNanos;
                case SLOW_SYNCS -> node.syncStallNanos = delayNanos;
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void restartedNodeGetsNoPrimaryWhileItIsImpaired(Impairment impairment) {
        TestCluster cluster = TestCluster.create(1, 3, 15);
        TestNode node = restartNode(cluster, 2);
        impairment.setActive(node, true);
        cluster.runFor(ofSeconds(60));
        assertThat(listLedGroups(cluster, node)).isEmpty();
        assertThat(cluster.getRunningNodes())
                .allSatisfy(observer -> assertThat(observer.impairedNodes).containsExactly(node.name));

        impairment.setActive(node, false);
        if (impairment != Impairment.LOADING) {
            cluster.runFor(PROBATION);
            assertThat(listLedGroups(cluster, node)).isEmpty();
        }
        cluster.runUntil(ofSeconds(10), () -> listLedGroups(cluster, node).size() >= 4);
        assertThat(cluster.getRunningNodes()).allMatch(observer -> observer.impairedNodes.isEmpty());
    }

    @Test
    void equallySlowDisksDoNotStopBalancing() {
        TestCluster cluster = TestCluster.create(2, 3, 15);
        cluster.getRunningNodes().forEach(node -> Impairment.SLOW_SYNCS.setActive(node, true));
        TestNode node = restartNode(cluster, 2);
        cluster.runUntil(ofSeconds(20), () -> listLedGroups(cluster, node).size() >= 4);
    }

    @Test
    void failbackIsGradualStartsWithTheLeastBusyGroupsAndStopsWhileTheNodeIsSlow() {
        TestCluster cluster = TestCluster.create(3, 3, 30);
        startZipfLoad(cluster, 0);
        cluster.runFor(ofSeconds(60));
        TestNode node = restartNode(cluster, 2);
        List<Transfer> transfers = cluster.protocol.transfers;
        transfers.clear();
        cluster.runUntil(ofSeconds(50), () -> listLedGroups(cluster, node).size() >= 3);
        List<Transfer> failbacks = transfers.stream()
                .filter(transfer -> transfer.destination().equals(node.name))
                .toList();
        assertThat(failbacks).allMatch(transfer -> transfer.requestRate() < HOTTEST_GROUP_RATE / 20);
        assertThat(Duration.ofNanos(
                        failbacks.get(1).timeNanos() - failbacks.get(0).timeNanos()))
                .isGreaterThan(ofSeconds(5));

        Impairment.LATE_LOOPS.setActive(node, true);
        transfers.clear();
        cluster.runFor(ofSeconds(60));
        assertThat(transfers).extracting(Transfer::destination).doesNotContain(node.name);
        assertThat(listLedGroups(cluster, node)).isEmpty();
        Impairment.LATE_LOOPS.setActive(node, false);
        cluster.runFor(PROBATION);
        cluster.runUntilStable(ofMinutes(2));
        assertThat(cluster.getSpread(Member::primaryCount)).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void handoverUsesAnImpairedMemberOnlyIfThereIsNoOther(Impairment impairment) {
        TestCluster cluster = TestCluster.create(4, 3, 15);
        cluster.runFor(ofSeconds(12));
        impairment.setActive(cluster.getNode(1), true);
        cluster.runFor(ofSeconds(3));
        handOverPrimaries(cluster, cluster.getNode(0));
        assertThat(cluster.protocol.transfers).extracting(Transfer::destination).containsOnly("n2");

        cluster = TestCluster.create(4, 3, 15);
        impairment.setActive(cluster.getNode(1), true);
        impairment.setActive(cluster.getNode(2), true);
        cluster.runFor(ofSeconds(3));
        handOverPrimaries(cluster, cluster.getNode(0));
    }

    @Test
    void handoverTransfersTheBusiestGroupsFirstAndFewAtATime() {
        TestCluster cluster = TestCluster.create(5, 3, 300);
        TestNode stopping = cluster.getNode(0);
        stopping.manager.setBalancerPaused(true);
        List<Group> ledRanking = startZipfLoad(cluster, 0).stream()
                .filter(group -> group.primary.equals(stopping.name))
                .toList();
        cluster.runFor(ofSeconds(20));

        stopping.manager.handOver(() -> {});
        cluster.runFor(ofMillis(20));

        assertThat(ledRanking.getFirst().primary).isNotEqualTo(stopping.name);
        assertThat(listLedGroups(cluster, stopping)).hasSizeGreaterThanOrEqualTo(ledRanking.size() - 8);
        cluster.runUntil(ofMillis(500), () -> listLedGroups(cluster, stopping).isEmpty());
    }

    @Test
    void handoverGivesBusyGroupsToTheirSuccessorsUnlessThoseAreWarmingUp() {
        TestCluster cluster = TestCluster.create(5, 6, 60);
        cluster.getNode(0).manager.setBalancerPaused(true);
        startZipfLoad(cluster, 0);
        cluster.runFor(ofSeconds(60));
        TestNode stopping = cluster.getNode(0);
        TestNode restarted = restartNode(
                cluster,
                cluster.nodes.get(getSuccessor(listLedGroups(cluster, stopping).getFirst())).index);
        cluster.runFor(ofSeconds(3));
        var successors = listLedGroups(cluster, stopping).stream()
                .collect(Collectors.toMap(group -> group, PrimaryPlacementTest::getSuccessor));
        successors.values().removeIf(restarted.name::equals);

        handOverPrimaries(cluster, stopping);
        assertThat(listLedGroups(cluster, restarted)).isEmpty();
        assertThat(successors)
                .isNotEmpty()
                .allSatisfy((group, successor) -> assertThat(group.primary).isEqualTo(successor));
    }

    /** No placement gets the busiest node below the mean rate, or below the rate of the hottest group. */
    @ParameterizedTest
    @CsvSource({"1, 3, 60", "2, 6, 300", "3, 6, 300", "4, 18, 90"})
    void noisyZipfLoadIsBalancedWithoutOscillation(long seed, int nodeCount, int groupCount) {
        TestCluster cluster = TestCluster.create(seed, nodeCount, groupCount);
        List<Group> ranking = startZipfLoad(cluster, 0.3);
        DoubleSummaryStatistics initialRates = summarizeNodeRates(cluster, ranking);
        cluster.runFor(ofMinutes(2));
        int transferCount = cluster.protocol.transfers.size();
        cluster.runFor(ofMinutes(2));
        double lowerBound = Math.max(initialRates.getAverage(), HOTTEST_GROUP_RATE);
        double maxRate = summarizeNodeRates(cluster, ranking).getMax();
        System.out.printf(
                "%d nodes, %d groups: busiest node %.2f -> %.2f times the lower bound; %d transfers, then %d%n",
                nodeCount,
                groupCount,
                initialRates.getMax() / lowerBound,
                maxRate / lowerBound,
                transferCount,
                cluster.protocol.transfers.size() - transferCount);
        assertThat(maxRate).isLessThan(1.25 * lowerBound);
        assertThat(cluster.protocol.transfers).hasSize(transferCount);
        assertThat(cluster.getSpread(Member::primaryCount)).isLessThanOrEqualTo(2);
    }

    @Test
    void nodesBelowTheRateOfTheHottestGroupKeepTheirPrimaries() {
        TestCluster cluster = TestCluster.create(5, 60, 300);
        cluster.runUntilStable(ofSeconds(30));
        cluster.protocol.transfers.clear();
        startZipfLoad(cluster, 0.3);
        cluster.runFor(ofMinutes(1));
        assertThat(cluster.protocol.transfers).hasSizeLessThan(5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void briefSaturationsOfRandomNodesMoveNoPrimaries(long seed) {
        TestCluster cluster = TestCluster.create(seed, 15, 62);
        startZipfLoad(cluster, 0.3);
        cluster.runFor(ofSeconds(70));
        cluster.protocol.transfers.clear();

        for (int index = 0; index < 60; index++) {
            TestNode node = cluster.getNode(cluster.random.nextInt(15));
            node.saturated = true;
            cluster.runFor(ofMillis(1_500));
            node.saturated = false;
        }

        assertThat(cluster.protocol.transfers).isEmpty();
    }

    @Test
    void threeNodesReachTheTargetRatioWithEverySeed() {
        for (long seed = 1; seed <= 24; seed++) {
            noisyZipfLoadIsBalancedWithoutOscillation(seed, 3, 60);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void requestsAtBackupsCountAndIdleGroupsDelayNoBalance(long seed) {
        TestCluster cluster = TestCluster.create(seed, 12, 1200);
        List<Group> ranking = new ArrayList<>(cluster.protocol.groups.values());
        Collections.shuffle(ranking, cluster.random);
        for (int index = 0; index < 240; index++) {
            Group group = ranking.get(index);
            group.requestRate = 10_000 / Math.pow(index + 1, 0.7);
            // The busiest namespaces have so many clients that these spread over the members.
            group.backupRequestRate = index < 8 ? 0.6 * group.requestRate : 0;
        }
        double initialRatio = measureBusiestToMeanRatio(cluster);

        cluster.runFor(ofSeconds(30));
        cluster.runUntilStable(ofSeconds(60));

        double ratio = measureBusiestToMeanRatio(cluster);
        System.out.printf(
                "busiest node %.2f -> %.2f times the mean; %d transfers%n",
                initialRatio, ratio, cluster.protocol.transfers.size());
        assertThat(ratio).isLessThan(1.2);
    }

    private static double measureBusiestToMeanRatio(TestCluster cluster) {
        DoubleSummaryStatistics rates = cluster.getRunningNodes().stream()
                .mapToDouble(node -> cluster.protocol.groups.values().stream()
                        .filter(group -> group.descriptor.members().contains(node.name))
                        .mapToDouble(
                                group -> group.primary.equals(node.name) ? group.requestRate : group.backupRequestRate)
                        .sum())
                .summaryStatistics();
        return rates.getMax() / rates.getAverage();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void zoneThatReturnsGetsBusyGroupsBeforeIdleOnes(boolean areOthersSaturated) {
        TestCluster cluster = TestCluster.create(4, 12, 2400);
        List<Group> ranking = new ArrayList<>(cluster.protocol.groups.values());
        Collections.shuffle(ranking, cluster.random);
        for (int index = 0; index < 240; index++) {
            ranking.get(index).requestRate = 10_000 / Math.pow(index + 1, 0.7);
        }
        cluster.runFor(ofSeconds(40));
        cluster.cutLinks = (from, to) -> from.zone.equals("zone-0") != to.zone.equals("zone-0");
        cluster.runFor(ofSeconds(7));
        cluster.getRunningNodes().forEach(node -> node.saturated = areOthersSaturated && !node.zone.equals("zone-0"));
        assertThat(measureBusiestToMeanRatio(cluster)).isGreaterThan(1.5);

        cluster.heal();
        cluster.runFor(ofSeconds(30));

        assertThat(measureBusiestToMeanRatio(cluster)).isLessThan(1.3);
    }

    @Test
    void restartedNodeGetsNoPrimaryWhileItsCompilersSaturateIt() {
        TestCluster cluster = TestCluster.create(1, 3, 15);
        TestNode node = restartNode(cluster, 2);
        node.backgroundCpuShare = 0.95;
        cluster.runFor(ofSeconds(40));
        assertThat(listLedGroups(cluster, node)).isEmpty();

        node.backgroundCpuShare = 0.2;
        cluster.runUntil(ofSeconds(15), () -> listLedGroups(cluster, node).size() >= 4);
    }

    @Test
    void nothingMovesWhileMostNodesAreSaturatedAndNoneIsUnderloaded() {
        TestCluster cluster = TestCluster.create(2, 6, 300);
        cluster.getRunningNodes().stream().limit(4).forEach(node -> node.saturated = true);
        cluster.protocol.groups.values().forEach(group -> group.requestRate = group.primary.equals("n5") ? 750 : 500);
        cluster.runFor(ofSeconds(60));
        assertThat(cluster.protocol.transfers).isEmpty();

        cluster.getRunningNodes().forEach(node -> node.saturated = false);
        cluster.runUntil(ofSeconds(15), () -> !cluster.protocol.transfers.isEmpty());
    }

    @Test
    void saturatedNodeGivesAwayPrimariesWithoutAnExchange() {
        TestCluster cluster = TestCluster.create(2, 3, 30);
        TestNode node = cluster.getNode(0);
        cluster.protocol.groups.values().forEach(group -> group.requestRate = 100);
        listLedGroups(cluster, node).forEach(group -> group.requestRate = 1_000);
        node.saturated = true;

        cluster.runUntil(ofSeconds(90), () -> listLedGroups(cluster, node).size() <= 5);
        assertThat(cluster.protocol.transfers).extracting(Transfer::destination).doesNotContain(node.name);
    }

    @ParameterizedTest
    @CsvSource({"3, 0.6", "6, 0.4", "60, 0.5"})
    void successorsOfANodesPrimariesAreSpread(int nodeCount, double maxMeanShare) {
        TestCluster cluster = TestCluster.create(6, nodeCount, 300);
        DoubleSummaryStatistics largestShares = cluster.getRunningNodes().stream()
                .map(node -> listLedGroups(cluster, node).stream()
                        .map(PrimaryPlacementTest::getSuccessor)
                        .toList())
                .mapToDouble(successors -> successors.stream()
                        .mapToDouble(node -> (double) Collections.frequency(successors, node) / successors.size())
                        .max()
                        .orElseThrow())
                .summaryStatistics();
        System.out.printf(
                "%d nodes: largest share of a node's primaries for one successor: %s%n", nodeCount, largestShares);
        assertThat(largestShares.getAverage()).isLessThan(maxMeanShare);
    }

    /** Returns the groups, the busiest first. Each second, each rate deviates by a fraction of up to {@code noise}. */
    private static List<Group> startZipfLoad(TestCluster cluster, double noise) {
        List<Group> ranking = new ArrayList<>(cluster.protocol.groups.values());
        Collections.shuffle(ranking, cluster.random);
        updateRates(cluster, ranking, noise);
        return ranking;
    }

    private static void updateRates(TestCluster cluster, List<Group> ranking, double noise) {
        for (int index = 0; index < ranking.size(); index++) {
            ranking.get(index).requestRate =
                    HOTTEST_GROUP_RATE / (index + 1) * (1 + noise * cluster.random.nextDouble(-1, 1));
        }
        cluster.schedule(ofSeconds(1).toNanos(), () -> updateRates(cluster, ranking, noise));
    }

    private static DoubleSummaryStatistics summarizeNodeRates(TestCluster cluster, List<Group> ranking) {
        return cluster.getRunningNodes().stream()
                .mapToDouble(node -> listLedGroups(cluster, node).stream()
                        .mapToDouble(group -> HOTTEST_GROUP_RATE / (ranking.indexOf(group) + 1))
                        .sum())
                .summaryStatistics();
    }

    private static TestNode restartNode(TestCluster cluster, int index) {
        TestNode node = cluster.getNode(index);
        node.kill();
        cluster.runFor(ofSeconds(5));
        node.start();
        return node;
    }

    private static void handOverPrimaries(TestCluster cluster, TestNode node) {
        node.manager.handOver(() -> {});
        cluster.runUntil(ofMillis(200), () -> listLedGroups(cluster, node).isEmpty());
    }

    private static List<Group> listLedGroups(TestCluster cluster, TestNode node) {
        return cluster.protocol.groups.values().stream()
                .filter(group -> group.primary.equals(node.name))
                .toList();
    }

    private static String getSuccessor(Group group) {
        List<String> members = group.descriptor.members();
        return members.get((members.indexOf(group.primary) + 1) % members.size());
    }
}
