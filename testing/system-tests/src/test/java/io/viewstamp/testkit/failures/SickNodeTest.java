package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testkit.proxy.LinkFault;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Five node processes, of which n1 leads a namespace under writes and then gets a fault that does not end it. */
@Timeout(240)
class SickNodeTest {
    private static final String NAMESPACE = "orders";
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(8);

    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
    private LocalCluster cluster;
    private LocalNode victim;
    private Leadership leadership;

    @BeforeEach
    void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(5)
                .setProxied(true)
                .setDiskFaults(true)
                .setHttpListener(true)
                .setHeapMegabytes(256)
                .setReplacementTimeout(REPLACEMENT_TIMEOUT)
                .addJvmOptions("-XX:TieredStopAtLevel=1"));
        cluster.getAdmin().setBalancerPaused(true);
        cluster.createNamespaces(List.of(CreateNamespaceRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setReplicaCount(3)
                .addAllNodes(List.of("n1", "n2", "n3"))
                .build()));
        victim = cluster.getNode("n1");
        Namespace namespace = cluster.getClient().getNamespace(NAMESPACE);
        Session session = namespace.openSession(Duration.ofSeconds(15));
        leadership = session.campaign("owner", "worker");
        var _ = timer.scheduleAtFixedRate(
                () -> {
                    var _ = namespace.putAsync("key", "value");
                },
                0,
                50,
                TimeUnit.MILLISECONDS);
    }

    @AfterEach
    void stopCluster() {
        timer.close();
        try (LocalCluster closing = cluster) {
            assertThat(leadership.isLeader()).isTrue();
            assertThat(closing.getUnexpectedExits()).isEmpty();
        }
    }

    private ClusterStatus getStatus() {
        return cluster.getStatus(cluster.getNode("n3"), StatusRequest.getDefaultInstance());
    }

    private NodeStatus getVictimStatus() {
        return getStatus().getNodes(0);
    }

    private List<String> listMembers() {
        return getStatus().getNamespacesList().stream()
                .filter(group -> group.getName().equals(NAMESPACE))
                .flatMap(group -> group.getMembersList().stream())
                .map(MemberStatus::getNode)
                .toList();
    }

    private void waitForVerdictAndReplacement(String expectedReason) {
        Polling.waitUntilAsserted(
                TIMEOUT,
                () -> assertThat(getVictimStatus().getSickReason()).isNotEmpty().startsWith(expectedReason));
        Polling.waitUntil("the replacement of n1", TIMEOUT, () -> !listMembers().contains("n1"));
    }

    private static HttpResponse<String> getPath(LocalNode node, String path) {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void starvedNodeLosesItsPrimaryAndItsReplica() {
        Runnable pauseVictim = () -> {
            victim.pause();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
            victim.resume();
        };
        var _ = timer.scheduleWithFixedDelay(pauseVictim, 0, 20, TimeUnit.MILLISECONDS);
        waitForVerdictAndReplacement("");
    }

    @Test
    void nodeWithASlowDiskLosesItsPrimaryAndItsReplica() {
        victim.getDisk().setFault(DiskFault.SLOW);
        waitForVerdictAndReplacement("disk syncs take");
    }

    @Test
    void nodeWithSlowLinksIsReportedAndReplacedUntilTheyHeal() throws InterruptedException {
        // The nodes first measure the links without the delay.
        Thread.sleep(5_000);
        cluster.getProxy().setFault(List.of("n1"), List.of(FaultProxy.ANY), LinkFault.ofDelay(Duration.ofMillis(200)));
        waitForVerdictAndReplacement("responses are");
        Polling.waitUntilAsserted(TIMEOUT, () -> {
            assertThat(getPath(victim, "/metrics").body()).contains("viewstamp_sick 1", "viewstamp_nodes_sick 1");
            assertThat(getPath(victim, "/ready").statusCode()).isEqualTo(503);
            assertThat(getPath(victim, "/live").statusCode()).isEqualTo(200);
            assertThat(getPath(cluster.getNode("n2"), "/ready").statusCode()).isEqualTo(200);
            assertThat(getPath(cluster.getNode("n2"), "/").body()).contains("Node n1 is sick: responses are");
        });

        cluster.getProxy().heal();
        Polling.waitUntil(
                "n1 to be ready", TIMEOUT, () -> getPath(victim, "/ready").statusCode() == 200);
    }

    @Test
    void groupLeavesACutLink() {
        cluster.getProxy().partition(List.of("n1"), List.of("n2"));
        Polling.waitUntilAsserted(
                TIMEOUT,
                () -> assertThat(getVictimStatus().getFaultyLinksList())
                        .anyMatch(link -> link.getPeer().equals("n2")));
        Polling.waitUntil(
                "the replacement of n1 or n2", TIMEOUT, () -> !listMembers().containsAll(List.of("n1", "n2")));
    }

    @Test
    void flappingNodeIsReplaced() throws InterruptedException {
        for (int cycle = 0; cycle < 8 && listMembers().contains("n1"); cycle++) {
            victim.pause();
            Thread.sleep(REPLACEMENT_TIMEOUT.multipliedBy(3).dividedBy(4));
            victim.resume();
            Thread.sleep(1_000);
        }
        assertThat(listMembers()).doesNotContain("n1");
    }
}
