package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.cli.DnsCache;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Processes that resolve names through a hosts file of the test. */
@Timeout(180)
class HostNameTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(45);
    private static final String HOSTS_PROPERTY = "jdk.net.hosts.file";

    private Path hostsFile;
    private String hostsOption;

    @BeforeEach
    void createHostsFile(@TempDir Path directory) throws IOException {
        hostsFile = Files.createFile(directory.resolve("hosts"));
        hostsOption = "-D" + HOSTS_PROPERTY + "=" + hostsFile;
    }

    private LocalCluster startCluster(int nodeCount) {
        return LocalCluster.start(new ClusterOptions(nodeCount).addJvmOptions("-XX:TieredStopAtLevel=1", hostsOption));
    }

    private static String getNamedAddress(LocalNode node) {
        return node.getDirectAddress().replace("127.0.0.1", "node.test");
    }

    private static void assertWriteSucceeds(LocalCluster cluster) {
        try (ViewstampClient client = ViewstampClient.builder()
                .endpoints(cluster.getEndpoints())
                .addressTranslator(address -> address.replace("node.test", "127.0.0.1"))
                .timeout(TIMEOUT)
                .build()) {
            assertThat(client.getNamespace("default").put("key", "value")).isPositive();
        }
    }

    @Test
    void nodeWaitsForItsNameAndWarnsOfALoopbackAddress() throws IOException {
        try (LocalCluster cluster = startCluster(1)) {
            LocalNode node = cluster.getNode("n1");
            node.kill();
            node.setAddresses(getNamedAddress(node), getNamedAddress(node));
            node.launch();
            Polling.waitUntil(
                    "a failed lookup", TIMEOUT, () -> node.readLogTail().contains("does not resolve"));

            Files.writeString(hostsFile, "127.0.0.1 node.test\n");

            assertWriteSucceeds(cluster);
            assertThat(Files.readString(node.getLogFile())).contains("resolves to the loopback address 127.0.0.1");
        }
    }

    @Test
    void peersTryEveryAddressOfAName() throws IOException {
        Files.writeString(hostsFile, "127.0.0.3 node.test\n127.0.0.1 node.test\n");
        try (LocalCluster cluster = startCluster(3)) {
            cluster.getNodes().forEach(LocalNode::kill);
            cluster.getNodes().forEach(node -> node.setAddresses(node.getDirectAddress(), getNamedAddress(node)));
            cluster.startNodes(cluster.getNodes());

            assertWriteSucceeds(cluster);
        }
    }

    @Test
    void nodesMeetThroughASeedNameThatListsEachNodeItselfFirst() throws IOException {
        int port;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.11"))) {
            port = socket.getLocalPort();
        }
        Files.writeString(Path.of(hostsFile + "n1"), "127.0.0.11 seeds.test\n127.0.0.12 seeds.test\n");
        Files.writeString(Path.of(hostsFile + "n2"), "127.0.0.12 seeds.test\n127.0.0.11 seeds.test\n");
        ClusterOptions options = new ClusterOptions(2)
                .setInitialize(false)
                .addJvmOptions("-XX:TieredStopAtLevel=1", hostsOption + "{node}")
                .addServerArguments("--seeds=seeds.test:" + port);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            cluster.getNodes().forEach(LocalNode::kill);
            for (LocalNode node : cluster.getNodes()) {
                String address = node.getName().replace("n", "127.0.0.1") + ":" + port;
                node.getDisk().wipe();
                node.setAddresses(address, address);
                node.launch();
            }

            try (ViewstampClient client = ViewstampClient.builder()
                    .endpoints("127.0.0.11:" + port)
                    .timeout(TIMEOUT)
                    .build()) {
                Polling.waitUntil(
                        "n1 to know n2",
                        TIMEOUT,
                        () -> client.getAdmin().getStatus().getNodesCount() == 2);
            }
        }
    }

    @Test
    void failedLookupIsNotCached() throws InterruptedException {
        List<String> command =
                ChildProcesses.buildJavaCommand("client", List.of(hostsOption), Lookups.class, List.of());
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        assertThat(ChildProcesses.start(builder).waitFor()).isZero();
    }

    static final class Lookups {
        private Lookups() {}

        public static void main(String[] arguments) throws IOException {
            DnsCache.applyNegativeTtl();
            assertThatThrownBy(() -> InetAddress.getAllByName("node.test")).isInstanceOf(UnknownHostException.class);
            Files.writeString(Path.of(System.getProperty(HOSTS_PROPERTY)), "127.0.0.1 node.test\n");
            assertThat(InetAddress.getAllByName("node.test")).hasSize(1);
        }
    }
}
