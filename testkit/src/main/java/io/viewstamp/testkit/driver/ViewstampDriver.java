package io.viewstamp.testkit.driver;

import io.netty.channel.EventLoop;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.security.ClientTls;
import io.viewstamp.server.ServerOptions;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Viewstamp through its Java client. */
public final class ViewstampDriver implements Driver {
    public static final String NAME = "viewstamp";

    private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(2);
    private static final int HEAP_MEGABYTES_PER_CORE = 1024;

    private @Nullable ClusterCredentials credentials;
    private @Nullable ClientTls tls;

    @Override
    public Driver withCredentials(ClusterCredentials newCredentials) {
        ViewstampDriver driver = new ViewstampDriver();
        driver.credentials = newCredentials;
        driver.tls = newCredentials.loadClientTls(ClusterCredentials.ADMIN);
        return driver;
    }

    private ClientBuilder createClientBuilder() {
        ClientBuilder builder = ViewstampClient.builder();
        return tls == null ? builder : builder.tls(tls);
    }

    @Override
    public Cluster startCluster(Layout layout) {
        LocalCluster cluster = LocalCluster.start(createOptions(layout).setCredentials(credentials));
        return new ClusterAdapter(cluster, cluster.getEndpoints());
    }

    public static ClusterOptions createOptions(Layout layout) {
        List<List<Integer>> cores = layout.coresByNode();
        int coreCount = cores.isEmpty() ? 1 : cores.getFirst().size();
        return new ClusterOptions(layout.nodeCount())
                .setCoresByNode(cores)
                .setWarmedUp(true)
                .setEventLoopCount(ServerOptions.getDefaultEventLoopCount(coreCount))
                .setHeapMegabytes(HEAP_MEGABYTES_PER_CORE * coreCount)
                .setLogDirectory(layout.logDirectory())
                .addJvmOptions(layout.jvmOptions().toArray(String[]::new));
    }

    @Override
    public DriverAdmin openAdmin(List<String> endpoints) {
        return new AdminAdapter(createClientBuilder()
                .endpoints(endpoints)
                .timeout(ADMIN_TIMEOUT)
                .build());
    }

    @Override
    public DriverClient openClient(
            List<String> endpoints, Map<String, String> addressTranslations, EventLoop loop, Duration timeout) {
        return new ViewstampDriverClient(createClientBuilder()
                .endpoints(endpoints)
                .timeout(timeout)
                .addressTranslator(address -> addressTranslations.getOrDefault(address, address))
                .eventLoopGroup(loop)
                .directExecutor()
                .build());
    }

    public record ClusterAdapter(LocalCluster cluster, List<String> endpoints) implements Cluster {
        @Override
        public List<String> getEndpoints() {
            return endpoints;
        }

        @Override
        public Duration getCpuTime() {
            return cluster.getNodes().stream()
                    .filter(LocalNode::isRunning)
                    .map(LocalNode::getCpuTime)
                    .reduce(Duration.ZERO, Duration::plus);
        }

        @Override
        public List<String> getUnexpectedExits() {
            return cluster.getUnexpectedExits();
        }

        @Override
        public void close() {
            cluster.close();
        }
    }

    private record AdminAdapter(ViewstampClient client) implements DriverAdmin {
        @Override
        public void createNamespace(String name, int replicaCount) {
            client.getAdmin().createNamespace(name, replicaCount);
        }

        @Override
        public void deleteNamespace(String name) {
            client.getAdmin().deleteNamespace(name);
        }

        @Override
        public Map<String, GroupPosition> getGroupPositions() {
            return client.getAdmin().getStatus().getNamespacesList().stream()
                    .collect(Collectors.toMap(
                            NamespaceStatus::getName, group -> new GroupPosition(group.getEpoch(), group.getView())));
        }

        @Override
        public void close() {
            client.close();
        }
    }
}
