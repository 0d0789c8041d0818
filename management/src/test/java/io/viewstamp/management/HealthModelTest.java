package io.viewstamp.management;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HealthModelTest {
    private static final long DELAY_NANOS = ofMillis(80).toNanos();

    private TestCluster cluster;

    private void startCluster(int nodeCount) {
        cluster = TestCluster.create(nodeCount, nodeCount, 4 * nodeCount);
        cluster.runFor(ofSeconds(15));
    }

    private void startBusyCluster(double cpuShare) {
        startCluster(5);
        cluster.getRunningNodes().forEach(node -> node.cpuShare = cpuShare);
        cluster.runUntilStable(ofMinutes(2));
        cluster.runFor(ofSeconds(10));
    }

    private boolean isSickOnAllNodes(String node) {
        return cluster.getRunningNodes().stream()
                .allMatch(observer -> observer.manager.getHealth().isSick(node));
    }

    private long countGroupsWith(String... nodes) {
        return cluster.protocol.getDescriptors().stream()
                .filter(group -> group.members().containsAll(List.of(nodes)))
                .count();
    }

    private void assertNoOtherNodeWasSick(String... expectedNodes) {
        assertThat(cluster.getRunningNodes())
                .allSatisfy(node -> assertThat(node.everSickNodes).containsExactlyInAnyOrder(expectedNodes));
    }

    private void assertNoVerdictOrMoveDuring(Duration duration) {
        List<GroupDescriptor> expected = cluster.protocol.getDescriptors();
        cluster.runFor(duration);
        assertNoOtherNodeWasSick();
        assertThat(cluster.protocol.getDescriptors()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "5, false", "5, true", "30, false"})
    void allNodesAgreeOnASlowNodeAndItCondemnsNoOther(int nodeCount, boolean slowDisk) {
        startCluster(nodeCount);
        cluster.getNode(1).loopDelayNanos = slowDisk ? 0 : DELAY_NANOS;
        cluster.getNode(1).syncStallNanos = slowDisk ? DELAY_NANOS : 0;

        cluster.runUntil(ofSeconds(3), () -> isSickOnAllNodes("n1"));
        assertThat(cluster.getNode(0).manager.getHealth().sickNodes().get("n1"))
                .startsWith(slowDisk ? "disk syncs take" : "responses are");
        cluster.runFor(ofSeconds(60));
        assertNoOtherNodeWasSick("n1");
        assertThat(cluster.getNode(0).manager.getHealth().faultyLinks()).isEmpty();
    }

    @Test
    void busyNodeOfThePreviousReleaseIsNotSick() {
        startBusyCluster(0.4);
        cluster.getNode(1).omitsLoopLoad = true;
        cluster.getNode(1).cpuShare = 0.95;
        cluster.getNode(1).loopDelayNanos = DELAY_NANOS;

        assertNoVerdictOrMoveDuring(ofSeconds(20));
    }

    @Test
    void sickBackupIsReplacedOnlyAfterTheTimeoutAndGetsNoReplicaWhileItIsSick() {
        startCluster(7);
        cluster.getNode(1).manager.handOver(() -> {});
        cluster.runFor(ofSeconds(1));
        long initialCount = countGroupsWith("n1");
        cluster.getNode(1).loopDelayNanos = DELAY_NANOS;

        cluster.runFor(TestNode.REPLACEMENT_TIMEOUT);
        assertThat(countGroupsWith("n1")).isEqualTo(initialCount).isPositive();
        cluster.runUntil(ofSeconds(30), () -> countGroupsWith("n1") == 0);
        cluster.runFor(ofMinutes(10));
        assertThat(countGroupsWith("n1")).isZero();
        assertThat(isSickOnAllNodes("n1")).isTrue();
    }

    @Test
    void nodeWithVerySlowLinksIsReplacedAlthoughItIsHalfOfEachObserversPeers() {
        cluster = TestCluster.create(1, 5, 1);
        cluster.runFor(ofSeconds(15));
        TestNode node = cluster.nodes.get(cluster.protocol.groups.get(1L).primary);
        cluster.linkDelays = (from, _) -> from == node ? ofMillis(300).toNanos() : 0;
        cluster.runUntil(ofSeconds(25), () -> countGroupsWith(node.name) == 0);
    }

    @Test
    void sickNodeKeepsItsReplicasWhileMostNodesAreSaturated() {
        startCluster(7);
        cluster.getRunningNodes().forEach(node -> node.saturated = node.index != 1);
        cluster.getNode(1).syncStallNanos = DELAY_NANOS;
        cluster.runFor(ofSeconds(30));
        assertThat(isSickOnAllNodes("n1")).isTrue();
        assertThat(cluster.protocol.reconfigurationCount).isZero();

        cluster.getRunningNodes().forEach(node -> node.saturated = false);
        cluster.runUntil(ofSeconds(30), () -> countGroupsWith("n1") == 0);
    }

    @Test
    void probationFollowsTheVerdictAndDoublesAfterARelapse() {
        startCluster(3);
        TestNode node = cluster.getNode(1);
        for (Duration probation : List.of(ofMinutes(2), ofMinutes(4))) {
            node.loopDelayNanos = DELAY_NANOS;
            cluster.runUntil(ofSeconds(3), () -> isSickOnAllNodes("n1"));
            node.loopDelayNanos = 0;

            cluster.runFor(ofSeconds(10));
            assertThat(node.manager.getHealth().sickNodes()).isEmpty();
            cluster.runFor(probation.minusSeconds(12));
            assertThat(node.impairedNodes).containsExactly("n1");
            cluster.runFor(ofSeconds(10));
            assertThat(node.impairedNodes).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6})
    void nothingMovesUnlessTheSlowNodesAreAMinority(int slowCount) {
        startCluster(6);
        cluster.runUntilStable(ofMinutes(2));
        cluster.getRunningNodes().stream().limit(slowCount).forEach(node -> node.loopDelayNanos = DELAY_NANOS);
        assertNoVerdictOrMoveDuring(ofMinutes(1));
    }

    @Test
    void nodeThatIsSlowBecauseItUsesAWholeCoreIsNotSick() {
        startCluster(5);
        cluster.runUntilStable(ofMinutes(2));
        cluster.getNode(1).saturated = true;
        cluster.getNode(1).loopDelayNanos = DELAY_NANOS;
        assertNoVerdictOrMoveDuring(ofMinutes(1));
    }

    @Test
    void surgeOfLoadExcusesADelayButASustainedLoadDoesNot() {
        startCluster(5);
        cluster.runUntilStable(ofMinutes(2));
        TestNode node = cluster.getNode(1);
        node.eventsPerSecond = 50_000;
        node.loopDelayNanos = DELAY_NANOS;
        assertNoVerdictOrMoveDuring(ofSeconds(20));

        node.loopDelayNanos = 0;
        cluster.runFor(ofSeconds(20));
        node.loopDelayNanos = DELAY_NANOS;
        cluster.runUntil(ofSeconds(3), () -> isSickOnAllNodes("n1"));
    }

    @Test
    void loopThatIsLateWithItsUsualShareOfACoreIsNotSick() {
        startBusyCluster(0.4);
        cluster.getNode(1).cpuShare = 0.35;
        cluster.getNode(1).loopDelayNanos = ofMillis(300).toNanos();
        assertNoVerdictOrMoveDuring(ofMinutes(1));
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }

    @Test
    void starvedNodeFailsWithinHalfASecondAndThenGetsAVerdict() {
        startBusyCluster(0.8);
        TestNode node = cluster.getNode(1);
        node.cpuShare = 0.05;
        node.loopDelayNanos = ofMillis(300).toNanos();

        cluster.runUntil(ofMillis(500), () -> !cluster.getNode(0).manager.isReachable("n1"));
        cluster.runUntil(ofSeconds(3), () -> isSickOnAllNodes("n1"));
        node.loopDelayNanos = 0;
        cluster.runUntil(ofSeconds(2), () -> cluster.getNode(0).manager.isReachable("n1"));
    }

    @Test
    void nodeWithAThirdOfItsCpuTimeFailsWithinASecond() {
        startBusyCluster(0.8);
        cluster.getNode(1).cpuShare = 0.27;
        cluster.getNode(1).loopDelayNanos = ofMillis(300).toNanos();
        cluster.runUntil(ofSeconds(1), () -> !cluster.getNode(0).manager.isReachable("n1"));
        cluster.runUntil(ofSeconds(2), () -> isSickOnAllNodes("n1"));
    }

    @ParameterizedTest
    @CsvSource({"0.8, 0.27", "0.8, 0.05", "0.2, 0.07"})
    void loopWhoseCpuTimeGoesToOtherThreadsOfItsProcessDoesNotFail(double usualShare, double remainingShare) {
        startBusyCluster(usualShare);
        cluster.getNode(1).cpuShare = remainingShare;
        cluster.getNode(1).backgroundCpuShare = 0.9 - remainingShare;
        cluster.getNode(1).loopDelayNanos = ofMillis(300).toNanos();
        assertNoVerdictOrMoveDuring(ofMinutes(1));
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }

    @Test
    void nodeThatSharesACoreDoesNotFailWithAThirdOfItsUsualShare() {
        startBusyCluster(0.2);
        cluster.getNode(1).cpuShare = 0.07;
        cluster.getNode(1).loopDelayNanos = ofMillis(300).toNanos();
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }

    @Test
    void saturatedNodeWithShortIterationsAndLongQueuesIsNotSick() {
        startBusyCluster(0.4);
        cluster.getNode(1).cpuShare = 0.55;
        cluster.getNode(1).backgroundCpuShare = 0.45;
        cluster.runFor(ofSeconds(1));
        cluster.linkDelays = (from, _) -> from.index == 1 ? DELAY_NANOS : 0;
        assertNoVerdictOrMoveDuring(ofMinutes(1));
    }

    @Test
    void longTasksOfTheControlLoopAreNoStarvation() {
        startBusyCluster(0.3);
        for (int index = 0; index < 10; index++) {
            cluster.getNode(1).pauseFor(ofMillis(90));
            cluster.runFor(ofMillis(95));
        }
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }

    @Test
    void starvedNodeFailsAlthoughItsPeersAreLateToo() {
        startBusyCluster(0.5);
        cluster.getRunningNodes()
                .forEach(node -> node.loopDelayNanos = ofMillis(200).toNanos());
        cluster.runFor(ofSeconds(2));
        cluster.getNode(1).cpuShare = 0.02;
        cluster.runUntil(ofMillis(400), () -> !cluster.getNode(0).manager.isReachable("n1"));
    }

    @Test
    void noNodeFailsWhileAllAreStarved() {
        startBusyCluster(0.8);
        for (TestNode node : cluster.getRunningNodes()) {
            node.cpuShare = 0.05;
            node.loopDelayNanos = ofMillis(300).toNanos();
        }
        assertNoVerdictOrMoveDuring(ofMinutes(1));
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }

    @Test
    void busyButPromptLoopDoesNotExcuseACongestedLink() {
        startBusyCluster(0.8);
        cluster.linkDelays = (from, _) -> from.index == 1 ? DELAY_NANOS : 0;
        cluster.runUntil(ofSeconds(3), () -> isSickOnAllNodes("n1"));
    }

    @Test
    void verdictsEndWhileNodesAreSlowInTurn() {
        startCluster(30);
        for (int index = 0; index < 15; index++) {
            cluster.getNode(index).loopDelayNanos = DELAY_NANOS;
            cluster.runFor(ofSeconds(4));
            cluster.getNode(index).loopDelayNanos = 0;
            cluster.runFor(ofSeconds(4));
        }
        assertThat(cluster.getNode(29).everSickNodes).hasSizeBetween(4, 5);
        assertThat(cluster.getNode(29).impairedNodes).isEmpty();

        cluster.runFor(ofMinutes(3));
        cluster.getNode(20).loopDelayNanos = DELAY_NANOS;
        cluster.runUntil(ofSeconds(3), () -> isSickOnAllNodes("n20"));
    }

    @Test
    void oneLateResponseDoesNotDelayTheDetectionOfAFailure() {
        startCluster(3);
        cluster.linkDelays = (_, _) -> ofMillis(250).toNanos();
        cluster.runFor(ofMillis(450));
        cluster.linkDelays = (_, _) -> 0;
        cluster.runFor(ofSeconds(1));

        cluster.getNode(1).pauseFor(ofSeconds(5));
        cluster.runUntil(ofMillis(500), () -> !cluster.getNode(0).manager.isReachable("n1"));
    }

    @Test
    void distantNodeIsNotSick() {
        cluster = new TestCluster(1);
        cluster.linkDelays = (from, to) -> from.index == 1 || to.index == 1 ? DELAY_NANOS : 0;
        cluster.populate(5, 20).runUntilStable(ofMinutes(2));
        assertNoVerdictOrMoveDuring(ofMinutes(1));
    }

    @Test
    void randomPausesOfAllNodesCauseNoVerdict() {
        startCluster(5);
        for (int index = 0; index < 1_000; index++) {
            cluster.getNode(cluster.random.nextInt(5)).pauseFor(ofMillis(cluster.random.nextInt(280)));
            cluster.runFor(ofMillis(300));
        }
        assertNoOtherNodeWasSick();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void onePauseOrRestartCausesNoProbation(int outageSeconds) {
        startCluster(5);
        cluster.getNode(1).pauseFor(ofSeconds(outageSeconds));
        cluster.runFor(ofSeconds(20));
        cluster.getNode(2).kill();
        cluster.runFor(ofSeconds(outageSeconds));
        cluster.getNode(2).start();
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.impairedNodes.isEmpty());
    }

    @Test
    void flappingNodeIsReplacedOnceItsOutagesAddUpToTheTimeout() {
        startCluster(7);
        TestNode node = cluster.getNode(1);
        for (int cycle = 0; cycle < 5; cycle++) {
            node.kill();
            cluster.runFor(TestNode.REPLACEMENT_TIMEOUT.multipliedBy(2).dividedBy(3));
            node.start();
            cluster.runFor(ofSeconds(1));
            assertThat(cycle > 0 || countGroupsWith("n1") > 0).isTrue();
        }
        assertThat(countGroupsWith("n1")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupsLeaveAFaultyLinkAndNeitherEndIsSick(boolean cut) {
        startCluster(7);
        List<String> ends =
                cluster.protocol.getDescriptors().getFirst().members().subList(0, 2);
        Set<String> link = Set.copyOf(ends);
        cluster.cutLinks = (from, to) -> cut && from != to && link.contains(from.name) && link.contains(to.name);
        cluster.linkDelays = (from, to) -> link.contains(from.name) && link.contains(to.name) ? DELAY_NANOS : 0;

        cluster.runFor(ofSeconds(8));
        assertThat(cluster.getRunningNodes())
                .allSatisfy(node ->
                        assertThat(node.manager.getHealth().faultyLinks()).containsOnlyKeys(ends));
        cluster.runUntil(ofSeconds(40), () -> countGroupsWith(ends.getFirst(), ends.getLast()) == 0);
        cluster.runFor(ofMinutes(5));
        assertThat(countGroupsWith(ends.getFirst(), ends.getLast())).isZero();
        assertNoOtherNodeWasSick();
    }
}
