package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static io.viewstamp.simulator.runtime.Scheduler.MILLISECOND;
import static io.viewstamp.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.control.ScriptedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes and links that are slow or unreliable, but not dead. In simulated time. */
class SickNodeTest extends ScriptedFailureTest {
    private static final long FAULT_NANOS = 600 * SECOND;
    private static final long REPLACEMENT_TIMEOUT_MILLIS = 30_000;
    private static final String VALUE = "v".repeat(2_000);

    enum Fault {
        STARVED_CPU,
        DELAYED_LINKS,
        NARROW_LINKS,
        SLOW_DISK
    }

    private void startSettledCluster(int nodeCount, NodeOptions options) {
        startSettledCluster(nodeCount, seed, options);
    }

    private void startSettledCluster(int nodeCount, long clusterSeed, NodeOptions options) {
        cluster = ScriptedCluster.startWithReplacementTimeout(
                nodeCount, clusterSeed, options, Duration.ofMillis(REPLACEMENT_TIMEOUT_MILLIS));
        cluster.runForMillis(15_000);
        connectClient();
        backups = listMembers(primary).stream()
                .filter(node -> !node.equals(primary))
                .toList();
    }

    private List<String> listMembers(String reporter) {
        return cluster.getStatus(reporter, NAMESPACE).getMembersList().stream()
                .map(MemberStatus::getNode)
                .toList();
    }

    private NodeStatus getNodeStatus(String reporter, String node) {
        return cluster
                .run(reporter, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .getStatus()
                .getNodesList()
                .stream()
                .filter(status -> status.getName().equals(node))
                .findFirst()
                .orElseThrow();
    }

    private void injectFault(Fault fault, String node) {
        switch (fault) {
            case STARVED_CPU -> starveNode(node);
            case DELAYED_LINKS -> cluster.getNodeNames().forEach(peer -> delayLink(node, peer));
            case NARROW_LINKS ->
                cluster.getNodeNames().forEach(peer -> {
                    var _ = cluster.network.limitConnectionRate(node, peer, 150_000);
                });
            case SLOW_DISK -> cluster.getNode(node).setSyncMillis(200);
        }
    }

    private void delayLink(String source, String target) {
        cluster.network.delayLink(source, target, 150 * MILLISECOND, FAULT_NANOS);
    }

    private void starveNode(String node) {
        cluster.getNode(node).pause(100);
        cluster.scheduler.schedule(102 * MILLISECOND, () -> starveNode(node));
    }

    /** Starts 100 calls per second on each client, and returns the latencies, which grow as the calls complete. */
    private List<Long> runLoad(List<ScriptedClient> callers, int durationMillis, boolean writes) {
        List<Long> latenciesMillis = new ArrayList<>();
        for (int index = 0; index < durationMillis / 10; index++) {
            long startMillis = cluster.getNowMillis();
            for (ScriptedClient caller : callers) {
                CompletableFuture<?> call =
                        writes ? caller.namespace.putAsync("key", VALUE) : caller.namespace.getAsync("key");
                var _ = call.whenComplete((_, failure) ->
                        latenciesMillis.add(failure == null ? cluster.getNowMillis() - startMillis : Long.MAX_VALUE));
            }
            cluster.runForMillis(10);
        }
        return latenciesMillis;
    }

    private List<Long> runWrites(int durationMillis) {
        return runLoad(List.of(client), durationMillis, true);
    }

    @ParameterizedTest
    @EnumSource
    void primaryLeavesASickNodeWithinThreeSecondsAndItsReplicaAfterTheTimeout(Fault fault) {
        startSettledCluster(5, NodeOptions.DEFAULT);
        Leadership leadership = client.becomeLeader();
        String reporter = backups.getFirst();
        runWrites(1_000);

        injectFault(fault, primary);
        List<Long> latenciesMillis = runWrites(3_000);
        assertThat(cluster.getStatus(reporter, NAMESPACE).getPrimary()).isIn(backups);
        assertThat(getNodeStatus(reporter, primary).getSickReason()).isNotEmpty();

        runWrites(5_000);
        assertThat(listMembers(reporter)).contains(primary);
        // Without its primary, the node has too little traffic to fill narrow links.
        if (fault != Fault.NARROW_LINKS) {
            runWrites((int) REPLACEMENT_TIMEOUT_MILLIS);
            assertThat(listMembers(reporter)).hasSize(3).doesNotContain(primary);
        }
        assertThat(latenciesMillis).hasSize(300).doesNotContain(Long.MAX_VALUE);
        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void nodesWithBusyButPromptLoopsFindAStarvedNodeSick() {
        checkStarvedNodeBesideBusyLoops(seed);
    }

    /** The phases of a cluster's probes decide how many of them the starved node answers promptly. */
    @Test
    void starvedNodeIsSickAlthoughManyProbesArriveShortlyBeforeItRuns() {
        for (int index = 0; index < 8; index++) {
            checkStarvedNodeBesideBusyLoops(8 * seed + index);
        }
    }

    private void checkStarvedNodeBesideBusyLoops(long clusterSeed) {
        startSettledCluster(3, clusterSeed, NodeOptions.DEFAULT);
        backups.forEach(this::keepLoopsBusy);
        runWrites(2_000);

        starveNode(primary);
        runWrites(3_000);

        assertThat(getNodeStatus(backups.getFirst(), primary).getSickReason()).isNotEmpty();
    }

    /** Uses three quarters of each loop's time, in tasks of 3 ms. */
    private void keepLoopsBusy(String node) {
        cluster.getNode(node).chargeReplicaLoops(3);
        cluster.scheduler.schedule(4 * MILLISECOND, () -> keepLoopsBusy(node));
    }

    /** Gives each node enough observers for a verdict, also after a failure. */
    private List<String> startClusterWithIdleNamespaces() {
        startSettledCluster(5, NodeOptions.DEFAULT);
        List<String> names =
                IntStream.range(0, 20).mapToObj(index -> "idle" + index).toList();
        names.forEach(name -> cluster.run(primary, Requests.create(name)));
        runWrites(20_000);
        primary = client.findPrimary();
        backups = listMembers(primary).stream()
                .filter(node -> !node.equals(primary))
                .toList();
        return names;
    }

    private List<String> listNamespacesLedBy(String node, List<String> names) {
        return names.stream()
                .filter(name ->
                        cluster.getStatus(backups.getFirst(), name).getPrimary().equals(node))
                .toList();
    }

    @Test
    void idleNamespaceLeavesASickNodeAtItsFirstWriteOrAfterTheTimeout() {
        List<String> names = startClusterWithIdleNamespaces();
        List<String> ledNames = listNamespacesLedBy(primary, names);

        injectFault(Fault.SLOW_DISK, primary);
        runWrites(5_000);
        assertThat(client.findPrimary()).isIn(backups);
        assertThat(listNamespacesLedBy(primary, names)).isEqualTo(ledNames).hasSizeGreaterThan(1);

        client.await(client.client.getNamespace(ledNames.getFirst()).putAsync("key", "value"));
        runWrites(1_000);
        assertThat(listNamespacesLedBy(primary, names)).isEqualTo(ledNames.subList(1, ledNames.size()));

        runWrites((int) REPLACEMENT_TIMEOUT_MILLIS);
        assertThat(listNamespacesLedBy(primary, names)).isEmpty();
    }

    @Test
    void sickPrimaryTransfersItsRoleToTheOnlyRemainingBackup() {
        startClusterWithIdleNamespaces();
        cluster.getNode(backups.getLast()).kill();

        injectFault(Fault.DELAYED_LINKS, primary);
        runWrites(6_000);

        assertThat(cluster.getStatus(backups.getFirst(), NAMESPACE).getPrimary())
                .isEqualTo(backups.getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sickBackupDoesNotSucceedAPrimaryThatItsPauseLeavesWithoutAQuorum(int sickIndex) {
        startClusterWithIdleNamespaces();
        ScriptedNode sickNode = cluster.getNode(backups.get(sickIndex));
        injectFault(Fault.SLOW_DISK, backups.get(sickIndex));
        runWrites(5_000);
        cluster.getNode(backups.get(1 - sickIndex)).kill();
        runWrites(3_000);
        long initialView = cluster.getStatus(primary, NAMESPACE).getView();
        int initialCount = sickNode.countEvents(ProtocolEvent.PRIMARY_TRANSFERRED);

        sickNode.pause(1_000);
        runWrites(6_000);

        NamespaceStatus status = cluster.getStatus(primary, NAMESPACE);
        assertThat(status.getView()).isGreaterThan(initialView);
        assertThat(status.getPrimary()).isEqualTo(primary);
        assertThat(sickNode.countEvents(ProtocolEvent.PRIMARY_TRANSFERRED)).isEqualTo(initialCount);
    }

    @Test
    void primaryMovesIfOnlyItsLinksToItsBackupsAreSlow() {
        startSettledCluster(5, NodeOptions.DEFAULT);
        backups.forEach(backup -> delayLink(primary, backup));

        runWrites(3_000);
        assertThat(cluster.getStatus(backups.getFirst(), NAMESPACE).getPrimary())
                .isIn(backups);
    }

    @Test
    void spreadClientsLeaveASickBackupUnlessTheyReachNoOtherMember() {
        startSettledCluster(3, NodeOptions.DEFAULT.withSpreadConnectionCount(1));
        List<ScriptedClient> callers = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            callers.add(new ScriptedClient(cluster, "caller-" + index));
        }
        runLoad(callers, 18_000, false);
        String sickNode = findMostUsedBackup(callers);
        ScriptedClient confined = new ScriptedClient(cluster, "confined");
        confined.disconnectFrom(
                cluster.getNodeNames().stream()
                        .filter(node -> !node.equals(sickNode))
                        .toList(),
                600_000);
        Leadership leadership = confined.becomeLeader();

        cluster.getNodeNames()
                .forEach(peer -> cluster.network.delayLink(sickNode, peer, 100 * MILLISECOND, FAULT_NANOS));
        List<Long> beforeVerdictMillis = runLoad(callers, 1_000, false);
        runLoad(callers, 4_000, false);
        List<Long> afterVerdictMillis = runLoad(callers, 10_000, false);
        List<Long> confinedMillis = runLoad(List.of(confined), 10_000, false);

        assertThat(beforeVerdictMillis).anyMatch(latencyMillis -> latencyMillis >= 50);
        assertThat(afterVerdictMillis.stream().filter(latencyMillis -> latencyMillis >= 50))
                .hasSizeLessThan(afterVerdictMillis.size() / 100);
        assertThat(confinedMillis).hasSizeGreaterThan(900).allMatch(latencyMillis -> latencyMillis < 1_000);
        assertThat(leadership.isLeader()).isTrue();
    }

    /** A backup whose delay varies can respond first by chance, and would then slow all reads until the next choice. */
    @Test
    void readsOfThePrimaryDoNotRelyOnASickBackupThatRespondsFirst() {
        startSettledCluster(3, NodeOptions.DEFAULT);
        String sickNode = backups.getFirst();
        injectFault(Fault.SLOW_DISK, sickNode);
        runWrites(4_000);
        cluster.network.delayLink(backups.getLast(), primary, 30 * MILLISECOND, FAULT_NANOS);
        long initialWriteCount = cluster.network.getWriteCount(primary, backups.getLast());
        long initialSickWriteCount = cluster.network.getWriteCount(primary, sickNode);

        runLoad(List.of(client), 3_000, false);

        assertThat(cluster.network.getWriteCount(primary, sickNode) - initialSickWriteCount)
                .isLessThan(cluster.network.getWriteCount(primary, backups.getLast()) - initialWriteCount);
    }

    private String findMostUsedBackup(List<ScriptedClient> callers) {
        return Collections.max(
                backups,
                Comparator.comparingLong(backup -> callers.stream()
                        .mapToLong(caller -> cluster.network.getWriteCount(caller.host, backup))
                        .sum()));
    }

    @Test
    void spreadClientsLeaveAStarvedBackupThatCannotRedirectThem() {
        startSettledCluster(3, NodeOptions.DEFAULT.withSpreadConnectionCount(1));
        List<ScriptedClient> callers = IntStream.range(0, 12)
                .mapToObj(index -> new ScriptedClient(cluster, "caller-" + index))
                .toList();
        runLoad(callers, 25_000, false);

        slowDownReplicaLoops(findMostUsedBackup(callers), 20);
        runLoad(callers, 4_000, false);
        List<Long> latenciesMillis = runLoad(callers, 8_000, false);
        cluster.runForMillis(100);

        assertThat(latenciesMillis).hasSize(800 * callers.size()).allMatch(latencyMillis -> latencyMillis < 100);
    }

    /** Each iteration is a quarter longer than the last, so the clients' timeouts grow with it. */
    private void slowDownReplicaLoops(String node, long iterationMillis) {
        cluster.getNode(node).stallReplicaLoops(iterationMillis);
        cluster.scheduler.schedule(
                (iterationMillis + 5) * MILLISECOND, () -> slowDownReplicaLoops(node, iterationMillis * 5 / 4));
    }

    @Test
    void backupBehindACutLinkIsReportedAndReplaced() {
        startSettledCluster(5, NodeOptions.DEFAULT);
        String backup = backups.getFirst();
        cluster.network.blockLink(primary, backup, FAULT_NANOS);

        runWrites(10_000);
        assertThat(getNodeStatus(backups.getLast(), backup).getFaultyLinksList())
                .singleElement()
                .matches(link -> link.getPeer().equals(primary));
        runWrites((int) REPLACEMENT_TIMEOUT_MILLIS);
        assertThat(listMembers(primary)).hasSize(3).contains(primary).doesNotContain(backup);
    }

    @Test
    void flappingNodeIsReplaced() {
        startSettledCluster(5, NodeOptions.DEFAULT);
        String flappingNode = backups.getFirst();
        for (int cycle = 0; cycle < 3; cycle++) {
            cluster.getNode(flappingNode).kill();
            cluster.runForMillis(REPLACEMENT_TIMEOUT_MILLIS * 2 / 3);
            cluster.getNode(flappingNode).start();
            cluster.runForMillis(2_000);
        }
        assertThat(listMembers(primary)).hasSize(3).doesNotContain(flappingNode);
    }

    @ParameterizedTest
    @EnumSource(names = {"DELAYED_LINKS", "SLOW_DISK"})
    void nothingMovesWhileAllNodesAreSlow(Fault fault) {
        startSettledCluster(5, NodeOptions.DEFAULT);
        List<String> expectedMembers = listMembers(primary);
        long expectedView = cluster.getStatus(primary, NAMESPACE).getView();

        cluster.getNodeNames().forEach(node -> injectFault(fault, node));
        runWrites(40_000);
        assertThat(listMembers(primary)).isEqualTo(expectedMembers);
        assertThat(cluster.getStatus(primary, NAMESPACE).getView()).isEqualTo(expectedView);
    }
}
