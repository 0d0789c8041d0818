package io.viewstamp.testkit.zookeeper;

import io.netty.channel.EventLoop;
import io.viewstamp.testkit.cluster.ChildProcesses;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.PeerCluster;
import io.viewstamp.testkit.history.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** One ZooKeeper ensemble, in which a namespace is a top-level znode. */
public final class ZooKeeperDriver implements Driver {
    public static final String NAME = "zookeeper";

    /** Requests run on the selector and commit threads, which suits few cores better than the default worker pools. */
    private static final List<String> SERVER_JVM_OPTIONS = List.of(
            "-XX:+UseZGC",
            "-Xms4g",
            "-Dzookeeper.commitProcessor.numWorkerThreads=0",
            "-Dzookeeper.nio.numWorkerThreads=0",
            "-Dzookeeper.nio.numSelectorThreads=2",
            "-Dzookeeper.globalOutstandingLimit=20000");

    /** Spreads the namespaces of all workers evenly over the followers. */
    private static final AtomicInteger NEXT_ENDPOINT = new AtomicInteger();

    @Override
    public Cluster startCluster(Layout layout) {
        return PeerCluster.start(layout, cluster -> {
            String servers = IntStream.range(0, layout.nodeCount())
                    .mapToObj(id -> "server.%d=127.0.0.1:%d:%d%n"
                            .formatted(id + 1, cluster.allocatePort(), cluster.allocatePort()))
                    .collect(Collectors.joining());
            List<String> jvmOptions = new ArrayList<>(SERVER_JVM_OPTIONS);
            jvmOptions.addAll(layout.jvmOptions());
            for (int index = 0; index < layout.nodeCount(); index++) {
                String name = "zookeeper" + (index + 1);
                int port = cluster.allocatePort();
                Path configFile = writeConfiguration(cluster.getDataDirectory(name), index + 1, port, servers);
                List<String> command = ChildProcesses.buildJavaCommand(
                        "tool", jvmOptions, QuorumPeerMain.class, List.of(configFile.toString()));
                cluster.launchMember(name, "127.0.0.1:" + port, index, new ProcessBuilder(command));
            }
            for (String endpoint : cluster.getEndpoints()) {
                ZooKeeperConnection connection = ZooKeeperConnection.open(endpoint);
                try {
                    cluster.waitUntilServing(
                            endpoint, () -> connection.getState().isConnected());
                } finally {
                    connection.closeSession();
                }
            }
        });
    }

    private static Path writeConfiguration(Path dataDirectory, int id, int clientPort, String servers) {
        try {
            Files.writeString(Files.createDirectories(dataDirectory).resolve("myid"), Integer.toString(id));
            return Files.writeString(
                    dataDirectory.resolve("zoo.cfg"), """
                    tickTime=2000
                    initLimit=10
                    syncLimit=5
                    maxClientCnxns=0
                    admin.enableServer=false
                    clientPortAddress=127.0.0.1
                    clientPort=%d
                    dataDir=%s
                    %s""".formatted(clientPort, dataDirectory, servers));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public DriverAdmin openAdmin(List<String> endpoints) {
        return new Admin(ZooKeeperConnection.open(String.join(",", endpoints)));
    }

    @Override
    public DriverClient openClient(
            List<String> endpoints, Map<String, String> addressTranslations, EventLoop loop, Duration timeout) {
        List<String> followers = endpoints.stream()
                .filter(endpoint -> !ZooKeeperConnection.isLeader(endpoint))
                .toList();
        if (followers.isEmpty()) {
            throw new IllegalArgumentException("endpoints=" + endpoints + " must include a follower");
        }
        return new Client(followers, loop, new HashMap<>());
    }

    private record Client(List<String> endpoints, EventLoop loop, Map<String, ZooKeeperConnection> connections)
            implements DriverClient {
        @Override
        public DriverNamespace openNamespace(String name) {
            String endpoint = endpoints.get(Math.floorMod(NEXT_ENDPOINT.getAndIncrement(), endpoints.size()));
            return new ZooKeeperNamespace(connections.computeIfAbsent(endpoint, ZooKeeperConnection::open), loop, name);
        }

        @Override
        public Failure classifyError(Throwable error) {
            Throwable cause = error.getCause() instanceof KeeperException keeperError ? keeperError : error;
            return new Failure(Outcome.UNKNOWN, cause.getClass().getSimpleName());
        }

        @Override
        public CompletableFuture<Void> closeAsync() {
            List<ZooKeeperConnection> open = List.copyOf(connections.values());
            return CompletableFuture.runAsync(() -> open.forEach(ZooKeeperConnection::closeSession))
                    .thenRunAsync(connections::clear, loop);
        }
    }

    private record Admin(ZooKeeperConnection connection) implements DriverAdmin {
        private interface BlockingCall {
            void run() throws KeeperException, InterruptedException;
        }

        private static void runCall(BlockingCall call) {
            try {
                call.run();
            } catch (KeeperException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }

        @Override
        public void createNamespace(String name, int replicaCount) {
            runCall(() ->
                    connection.create("/" + name, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT));
        }

        @Override
        public void deleteNamespace(String name) {
            runCall(() -> ZKUtil.deleteRecursive(connection, "/" + name));
        }

        /** The high half of a zxid counts the leader elections. */
        @Override
        public Map<String, GroupPosition> getGroupPositions() {
            Map<String, GroupPosition> positions = new HashMap<>();
            runCall(() -> positions.put(
                    NAME,
                    new GroupPosition(
                            0, connection.setData("/", new byte[0], -1).getMzxid() >>> Integer.SIZE)));
            return positions;
        }

        @Override
        public void close() {
            connection.closeSession();
        }
    }
}
