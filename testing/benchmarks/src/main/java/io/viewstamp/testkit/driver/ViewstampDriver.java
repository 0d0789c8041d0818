package io.viewstamp.testkit.driver;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.security.ClientTls;
import io.viewstamp.server.ServerOptions;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ServerProcess;
import io.viewstamp.testkit.status.Groups;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Viewstamp through its Java client. */
public final class ViewstampDriver implements Driver {
    public static final String NAME = "viewstamp";

    private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(2);
    private static final int UNPINNED_HEAP_MEGABYTES = 1024;
    private static final int MAX_MEGABYTES_PER_CORE = 4096;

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
        ClusterOptions options = new ClusterOptions(layout.nodeCount())
                .setCoresByNode(cores)
                .setWarmedUp(true)
                .setEventLoopCount(ServerOptions.getDefaultEventLoopCount(coreCount))
                .setIsolatable(layout.isolatable())
                .setLogDirectory(layout.logDirectory())
                .addJvmOptions(layout.jvmOptions().toArray(String[]::new));
        if (layout.earlierBuild() != null) {
            options.setEarlierBuild(layout.earlierBuild());
        }
        return cores.isEmpty()
                ? options.setHeapMegabytes(UNPINNED_HEAP_MEGABYTES)
                : options.setMachineMegabytes(coreCount * getMegabytesPerCore());
    }

    private static int getMegabytesPerCore() {
        OperatingSystemMXBean machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return (int) Math.min(
                MAX_MEGABYTES_PER_CORE, (machine.getTotalMemorySize() >> 20) / machine.getAvailableProcessors());
    }

    @Override
    public boolean hasShardSets() {
        return true;
    }

    @Override
    public Duration getAttemptTimeout(boolean shortTimeouts) {
        return Duration.ZERO;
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
        public List<ServerProcess> getServers() {
            return List.copyOf(cluster.getNodes());
        }

        @Override
        public Function<String, Driver.Placement> waitUntilHealthy() {
            cluster.getNodes().forEach(LocalNode::waitUntilListening);
            ClusterStatus status = cluster.waitUntilHealthy();
            return namespace -> {
                NamespaceStatus group = Groups.getGroup(status, namespace);
                return new Driver.Placement(
                        group.getGroupId(),
                        cluster.getNode(group.getPrimary()),
                        Groups.listBackups(group).stream()
                                .<ServerProcess>map(cluster::getNode)
                                .toList());
            };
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
