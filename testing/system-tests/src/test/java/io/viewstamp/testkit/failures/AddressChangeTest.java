package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node processes that move to other loopback addresses. Only the node that moves restarts. */
@Timeout(240)
class AddressChangeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(45);
    private static final String OLD_HOST = "127.0.0.1";
    private static final String NEW_HOST = "127.0.0.2";

    @TempDir
    Path directory;

    private static ClusterOptions createOptions(int nodeCount) {
        return new ClusterOptions(nodeCount).addJvmOptions("-XX:TieredStopAtLevel=1");
    }

    private static void waitUntilNormal(LocalCluster cluster, LocalNode reportingNode) {
        Polling.waitUntil("all members to be normal", TIMEOUT, () -> {
            List<NamespaceStatus> groups = cluster.getStatus(reportingNode, StatusRequest.getDefaultInstance())
                    .getNamespacesList();
            return !groups.isEmpty()
                    && groups.stream()
                            .flatMap(group -> group.getMembersList().stream())
                            .allMatch(member -> member.getStatus().equals("normal"));
        });
    }

    /** The primary moves last, so no failover tells the client of the other moves. In the end no seed is valid. */
    @Test
    void peersAndClientsFollowEachNodeToANewIpAddress() {
        try (LocalCluster cluster = LocalCluster.start(createOptions(3));
                ViewstampClient client = ViewstampClient.builder()
                        .endpoints(cluster.getEndpoints())
                        .timeout(TIMEOUT)
                        .build()) {
            cluster.getAdmin().setBalancerPaused(true);
            cluster.createNamespace("unused", 3);
            Namespace namespace = client.getNamespace("default");
            Session session = namespace.openSession(Duration.ofSeconds(10));
            LocalNode primary = cluster.findPrimary("default");

            for (LocalNode node : cluster.getNodes().stream()
                    .sorted(Comparator.comparing(primary::equals))
                    .toList()) {
                node.kill();
                String address = node.getAddress().replace(OLD_HOST, NEW_HOST);
                node.setAddresses(address, address);
                node.start();
                waitUntilNormal(cluster, node);
                namespace.put("moved", node.getName());
            }

            assertThat(session.campaign("election", "").getToken()).isPositive();
            assertThat(client.getNamespace("unused").put("key", "value")).isPositive();
        }
    }

    /** The client is a process of its own, because a JVM reads the property that names the hosts file only once. */
    @Test
    void peersAndClientsResolveANameAgainAfterItsIpAddressChanged() throws IOException {
        Path hostsFile = directory.resolve("hosts");
        String hostsOption = "-Djdk.net.hosts.file=" + hostsFile;
        Path output = directory.resolve("watch-output");
        try (LocalCluster cluster = LocalCluster.start(createOptions(3).addJvmOptions(hostsOption))) {
            writeHostsFile(hostsFile, cluster);
            cluster.getNodes().forEach(LocalNode::kill);
            cluster.getNodes()
                    .forEach(node -> node.setAddresses(
                            node.getDirectAddress(), node.getDirectAddress().replace(OLD_HOST, node + ".test")));
            cluster.startNodes(cluster.getNodes());
            Process watcher = ChildProcesses.start(new ProcessBuilder(ChildProcesses.buildViewstampCommand(
                            "client",
                            List.of(hostsOption),
                            List.of(
                                    "watch",
                                    "key",
                                    "--timeout=45s",
                                    "--endpoints=" + String.join(",", cluster.getEndpoints()))))
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile()));
            try {
                writeUntilWatched(cluster, "before", output);
                for (LocalNode node : cluster.getNodes()) {
                    node.kill();
                    node.setAddresses(node.getDirectAddress().replace(OLD_HOST, NEW_HOST), node.getAddress());
                    writeHostsFile(hostsFile, cluster);
                    node.start();
                    waitUntilNormal(cluster, node);
                    writeUntilWatched(cluster, "after-" + node, output);
                }
            } finally {
                watcher.destroyForcibly();
            }
        }
    }

    private static void writeHostsFile(Path file, LocalCluster cluster) throws IOException {
        Path temporary = Files.writeString(
                file.resolveSibling("hosts.tmp"),
                cluster.getNodes().stream()
                        .map(node -> node.getDirectAddress().split(":", 2)[0] + " " + node + ".test\n")
                        .collect(Collectors.joining()));
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void writeUntilWatched(LocalCluster cluster, String value, Path output) {
        try (ViewstampClient writer = ViewstampClient.builder()
                .endpoints(cluster.getEndpoints())
                .addressTranslator(address -> cluster.getNode(address.substring(0, address.indexOf('.')))
                        .getDirectAddress())
                .timeout(TIMEOUT)
                .build()) {
            Polling.waitUntil(() -> "the watcher to print " + value + "; output: " + readFile(output), TIMEOUT, () -> {
                writer.getNamespace("default").put("key", value);
                return readFile(output).contains(value);
            });
        }
    }

    /** The two nodes also have the same name, so only the cluster ids differ. */
    @Test
    void nodeOfAnotherClusterAtAFormerAddressIsRefusedAndBothSidesNameTheClusterIds() {
        try (LocalCluster ours = LocalCluster.start(createOptions(3));
                LocalCluster theirs = LocalCluster.start(createOptions(1))) {
            List<String> clusterIds = Stream.of(ours, theirs)
                    .map(cluster -> "%016x".formatted(cluster.getStatus().getClusterId()))
                    .toList();
            Namespace namespace = ours.getClient().getNamespace("default");
            namespace.put("key", "ours");
            theirs.getClient().getNamespace("default").put("key", "theirs");
            LocalNode former = ours.getNode("n1");
            LocalNode foreign = theirs.getNode("n1");

            former.kill();
            foreign.kill();
            foreign.setAddresses(former.getAddress(), former.getAddress());
            foreign.start();

            for (LocalNode node : List.of(foreign, ours.getNode("n2"))) {
                Polling.waitUntil(
                        () -> "a log line with the cluster ids " + clusterIds + " in:\n" + node.readLogTail(),
                        TIMEOUT,
                        () -> readFile(node.getLogFile())
                                .lines()
                                .anyMatch(line -> clusterIds.stream().allMatch(line::contains)));
            }
            assertThat(namespace.get("key").map(Entry::valueString)).contains("ours");
            assertThat(theirs.getStatus(foreign, StatusRequest.getDefaultInstance())
                            .getNodesList())
                    .hasSize(1);
        }
    }

    /** The cluster's shared client sends the init, so its only handshake has no cluster id. */
    @Test
    void clientThatConnectedBeforeTheInitRefusesAnotherClusterAtTheSameAddress() {
        try (LocalCluster ours = LocalCluster.start(createOptions(1));
                LocalCluster theirs = LocalCluster.start(createOptions(1))) {
            Namespace namespace = ours.getClient().getNamespace("default");
            namespace.put("key", "ours");
            LocalNode former = ours.getNode("n1");
            LocalNode foreign = theirs.getNode("n1");

            former.kill();
            foreign.kill();
            foreign.setAddresses(former.getAddress(), former.getAddress());
            foreign.start();
            waitUntilNormal(theirs, foreign);

            for (int attemptCount = 1; !verifyRefusal(namespace, theirs, foreign); attemptCount++) {
                assertThat(attemptCount)
                        .as("stalled reads that did not name the cluster id")
                        .isLessThan(3);
            }
        }
    }

    /** A read must fail, and name the cluster id. Returns false if a measured stall explains another message. */
    private static boolean verifyRefusal(Namespace namespace, LocalCluster foreignCluster, LocalNode foreignNode) {
        long probeStartNanos = System.nanoTime();
        CompletableFuture<?> read = namespace.withTimeout(Duration.ofSeconds(3)).getAsync("key");
        boolean stalled = false;
        do {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            try {
                foreignCluster.getStatus(foreignNode, StatusRequest.getDefaultInstance());
            } catch (UnavailableException e) {
                if (System.nanoTime() - probeStartNanos < TimeUnit.SECONDS.toNanos(1)) {
                    throw e;
                }
            }
            long nowNanos = System.nanoTime();
            stalled |= nowNanos - probeStartNanos >= TimeUnit.SECONDS.toNanos(1);
            probeStartNanos = nowNanos;
        } while (!read.isDone());

        Throwable failure = assertThatThrownBy(read::join).actual();
        if (stalled && !failure.getMessage().contains("cluster_id")) {
            return false;
        }
        assertThat(failure).hasMessageContaining("cluster_id");
        return true;
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
