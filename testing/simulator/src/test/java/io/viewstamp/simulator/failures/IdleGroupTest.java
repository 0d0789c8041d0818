package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.testkit.status.Groups;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group without work gets no tick, and sends and writes nothing. Its timers still elapse. */
class IdleGroupTest extends ScriptedFailureTest {
    private static final int NAMESPACE_COUNT = 200;

    /** More than a loop notifies or ticks at once, and than one slice of a status covers. */
    private static final int MANY_NAMESPACE_COUNT = 1_200;

    private static final long MINUTE_MILLIS = 60_000;

    private void createNamespaces(int count) {
        for (int first = 0; first < count; first += 100) {
            IntStream.range(first, first + 100)
                    .mapToObj(index -> cluster.sendAdmin("n1", Requests.create("ns" + index)))
                    .toList()
                    .forEach(response ->
                            assertThat(cluster.await(response).hasFailure()).isFalse());
        }
    }

    private long getTickCount() {
        return cluster.getNodeNames().stream()
                .mapToLong(node -> cluster.getNode(node).getGroupTickCount())
                .sum();
    }

    private long countTicksInAMinute() {
        long initialCount = getTickCount();
        cluster.runForMillis(MINUTE_MILLIS);
        return getTickCount() - initialCount;
    }

    private long countBytesSentInAMinute() {
        long initialBytes = cluster.network.getSentBytes();
        cluster.runForMillis(MINUTE_MILLIS);
        return cluster.network.getSentBytes() - initialBytes;
    }

    private List<NamespaceStatus> listNamespaces(String node) {
        return cluster.getStatus(node).getNamespacesList();
    }

    @Test
    void idleNamespacesGetNoTicksAndAddNoMessages() {
        cluster = ScriptedCluster.startInitialized(3, seed);
        cluster.runForMillis(MINUTE_MILLIS);
        long baseBytes = countBytesSentInAMinute();

        createNamespaces(NAMESPACE_COUNT);
        cluster.runForMillis(MINUTE_MILLIS);

        assertThat(countTicksInAMinute()).isZero();
        assertThat(countBytesSentInAMinute()).isLessThan(baseBytes * 3 / 2);
    }

    @Test
    void groupsSleepWhileAMemberIsDownAndAfterItsReturn() {
        cluster = ScriptedCluster.startInitialized(3, seed);
        createNamespaces(NAMESPACE_COUNT);
        cluster.runForMillis(MINUTE_MILLIS);

        cluster.getNode("n2").kill();
        cluster.runForMillis(2_000);
        assertThat(listNamespaces("n1")).hasSize(NAMESPACE_COUNT + 1).allMatch(NamespaceStatus::getServing);
        cluster.runForMillis(MINUTE_MILLIS);
        assertThat(countTicksInAMinute()).isZero();

        cluster.getNode("n2").start();
        cluster.runForMillis(MINUTE_MILLIS);
        assertThat(listNamespaces("n1")).allMatch(Groups::isHealthy);
        assertThat(countTicksInAMinute()).isZero();
    }

    @Test
    void namespacesInUseChangeTheirViewsBeforeIdleOnes() {
        startCluster();
        createNamespaces(NAMESPACE_COUNT);
        cluster.runForMillis(MINUTE_MILLIS);
        client.put("key", "old");
        String failedNode = client.findPrimary();
        List<String> survivors = cluster.getNodeNames().stream()
                .filter(node -> !node.equals(failedNode))
                .toList();
        NamespaceStatus idle = listNamespaces(failedNode).stream()
                .filter(status -> status.getPrimary().equals(failedNode)
                        && status.getName().startsWith("ns"))
                .reduce((_, last) -> last)
                .orElseThrow();
        cluster.runForMillis(10_000);
        client.put("key", "old");
        int initialCount = countStartedViews(survivors);
        long faultMillis = cluster.getNowMillis();

        cluster.getNode(failedNode).kill();
        client.put("key", "new");
        client.await(client.client.getNamespace(idle.getName()).getAsync("key"));

        assertThat(cluster.getNowMillis() - faultMillis).isLessThan(250);
        // These two, and perhaps the catalog.
        assertThat(countStartedViews(survivors) - initialCount).isBetween(2, 3);
        cluster.runForMillis(1_500);
        assertThat(listNamespaces(survivors.getFirst())).allMatch(NamespaceStatus::getServing);
    }

    private int countStartedViews(List<String> nodes) {
        return nodes.stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_STARTED))
                .sum();
    }

    @Test
    void renewingSessionCostsAFewTicksPerRenewal() {
        startCluster();
        Leadership leadership = client.await(client.await(client.namespace.openSessionAsync(Duration.ofSeconds(12)))
                .campaignAsync("owner", ""));
        cluster.runForMillis(MINUTE_MILLIS);

        // Each of 15 renewals and 20 probes wakes three members, the primary up to three times. Without sleep: 9,000.
        assertThat(countTicksInAMinute()).isLessThan(35 * 5 + 60 * 5);
        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void notesWakeNoBackup() {
        startCluster();
        String backup = backups.getLast();
        ScriptedClient worker = new ScriptedClient(cluster, "remote");
        worker.disconnectFrom(List.of(backup), 10 * MINUTE_MILLIS);
        Leadership leadership = worker.becomeLeader();
        cluster.runForMillis(MINUTE_MILLIS);
        long initialCount = cluster.getNode(backup).getGroupTickCount();

        cluster.runForMillis(MINUTE_MILLIS);

        // The session has had 45 renewals.
        assertThat(cluster.getNode(backup).getGroupTickCount() - initialCount).isLessThan(10);
        assertThat(leadership.isLeader()).isTrue();
    }

    private FailureCode readAtRevision(long revision) {
        Request.Builder request = Requests.get("key")
                .setGroupId(cluster.getStatus("n1", NAMESPACE).getGroupId());
        request.getRangeBuilder().setRevision(revision);
        return cluster.await(cluster.send(primary, request)).getFailure().getCode();
    }

    @Test
    void historyOfASleepingGroupExpiresAtItsMaximumAge() {
        startCluster();
        long revision = client.put("key", "old");
        client.put("key", "new");

        cluster.runForMillis(NamespaceOptions.DEFAULT.maxHistoryAgeMillis() - 10_000);
        assertThat(readAtRevision(revision)).isNotEqualTo(FailureCode.COMPACTED);
        cluster.runForMillis(20_000);
        assertThat(readAtRevision(revision)).isEqualTo(FailureCode.COMPACTED);
    }

    @Test
    void primariesOfIdleGroupsReturnToARestartedNodeInBulk() {
        cluster = ScriptedCluster.startInitialized(3, seed);
        createNamespaces(MANY_NAMESPACE_COUNT);
        cluster.getNode("n2").kill();
        cluster.runForMillis(3_000);
        assertThat(listNamespaces("n1")).hasSize(MANY_NAMESPACE_COUNT + 1).allMatch(NamespaceStatus::getServing);

        cluster.getNode("n2").start();
        cluster.run("n1", Requests.setBalancer(false));
        cluster.runForMillis(20_000);
        // A group does not serve during its transfer, so the last one must end.
        cluster.run("n1", Requests.setBalancer(true));
        cluster.runForMillis(200);

        // Balancing begins after 10 s, and single transfers would reach 50.
        assertThat(listNamespaces("n1"))
                .allMatch(NamespaceStatus::getServing)
                .filteredOn(namespace -> namespace.getPrimary().equals("n2"))
                .hasSizeGreaterThan(MANY_NAMESPACE_COUNT / 4);
    }

    @Test
    void thousandSmallReplicasOfARemovedNodeAreReplacedWithinTwentySeconds() {
        cluster = ScriptedCluster.startInitialized(5, seed);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).skipSleepVerification());
        createNamespaces(1_700);
        assertThat(cluster.getStatus("n1").getNodes(4).getReplicaCount()).isGreaterThan(1_000);
        cluster.getNode("n5").kill();
        cluster.runForMillis(15_000);

        cluster.run("n1", Requests.remove("n5", false));
        cluster.runForMillis(20_000);

        assertThat(listNamespaces("n1")).allMatch(Groups::isHealthy);
        assertThat(cluster.getStatus("n1").getNodesList().subList(0, 4))
                .allSatisfy(node -> assertThat(node.getReplicaCount()).isBetween(1_250, 1_300));
    }
}
