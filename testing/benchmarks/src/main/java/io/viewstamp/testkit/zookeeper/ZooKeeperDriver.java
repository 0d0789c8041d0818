package io.viewstamp.testkit.zookeeper;

import io.netty.channel.EventLoop;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.PeerCluster;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.process.ChildProcesses;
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

    /** journal/experiments/peers.md has the measurements behind these options. */
    private static final List<String> SERVER_JVM_OPTIONS = List.of(
            "-XX:+UseZGC",
            // ZGC fills whatever heap it may use, and a request thread that grows the heap stalls for up to a second.
            "-Xms4g",
            "-Xmx4g",
            "-XX:+AlwaysPreTouch",
            // Requests run on the selector and commit threads, which suits few cores better than the default pools.
            "-Dzookeeper.commitProcessor.numWorkerThreads=0",
            "-Dzookeeper.nio.numWorkerThreads=0",
            "-Dzookeeper.nio.numSelectorThreads=2",
            // A follower traverses all pending syncs to answer one, so a much deeper queue lowers the throughput.
            "-Dzookeeper.globalOutstandingLimit=4000",
            // With the default, a snapshot falls into every few steps of a capacity search.
            "-Dzookeeper.snapCount=1000000",
            // Viewstamp runs without access control here, and computes no digest of its state.
            "-Dzookeeper.skipACL=yes",
            "-Dzookeeper.digest.enabled=false");

    /** Spreads the namespaces of all workers evenly over the followers. */
    private static final AtomicInteger NEXT_ENDPOINT = new AtomicInteger();

    @Override
    public Cluster startCluster(Layout layout) {
        return PeerCluster.start(layout, ZooKeeperConnection::readRole, cluster -> {
            String servers = IntStream.range(0, layout.nodeCount())
                    .mapToObj(id -> "server.%d=127.0.0.1:%d:%d%n"
                            .formatted(id + 1, cluster.allocatePort(), cluster.allocatePort()))
                    .collect(Collectors.joining());
            List<String> jvmOptions = new ArrayList<>(SERVER_JVM_OPTIONS);
            jvmOptions.addAll(layout.jvmOptions());
            for (int index = 0; index < layout.nodeCount(); index++) {
                String name = "zookeeper" + (index + 1);
                int port = cluster.allocatePort();
                Path configFile = writeConfiguration(
                        cluster.getDataDirectory(name),
                        index + 1,
                        port,
                        formatTimeouts(layout.shortTimeouts()) + servers);
                List<String> command = ChildProcesses.buildJavaCommand(
                        "tool", jvmOptions, QuorumPeerMain.class, List.of(configFile.toString()));
                cluster.launchMember(name, "127.0.0.1:" + port, index, new ProcessBuilder(command));
            }
        });
    }

    /** A follower suspects the leader after {@code syncLimit} ticks. The defaults are those of zoo_sample.cfg. */
    private static String formatTimeouts(boolean shortTimeouts) {
        long tickMillis = shortTimeouts ? SHORT_TIMEOUT.toMillis() / 5 : 2000;
        return "tickTime=%d%nsyncLimit=5%ninitLimit=%d%nmaxSessionTimeout=%d%n"
                .formatted(tickMillis, 20_000 / tickMillis, ZooKeeperConnection.SESSION_TIMEOUT_MILLIS);
    }

    private static Path writeConfiguration(Path dataDirectory, int id, int clientPort, String extraLines) {
        try {
            Files.writeString(Files.createDirectories(dataDirectory).resolve("myid"), Integer.toString(id));
            return Files.writeString(
                    dataDirectory.resolve("zoo.cfg"), """
                    maxClientCnxns=0
                    admin.enableServer=false
                    clientPortAddress=127.0.0.1
                    clientPort=%d
                    dataDir=%s
                    %s""".formatted(clientPort, dataDirectory, extraLines));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public DriverAdmin openAdmin(List<String> endpoints) {
        return new Admin(ZooKeeperConnection.open(endpoints, endpoints.getFirst()));
    }

    @Override
    public DriverClient openClient(
            List<String> endpoints, Map<String, String> addressTranslations, EventLoop loop, Duration timeout) {
        List<String> followers = endpoints.stream()
                .filter(endpoint -> ZooKeeperConnection.readRole(endpoint) != PeerCluster.Role.LEADER)
                .toList();
        if (followers.isEmpty()) {
            throw new IllegalArgumentException("endpoints=" + endpoints + " must include a follower");
        }
        return new Client(endpoints, followers, loop, new HashMap<>());
    }

    private record Client(
            List<String> endpoints,
            List<String> followers,
            EventLoop loop,
            Map<String, ZooKeeperConnection> connections)
            implements DriverClient {
        @Override
        public DriverNamespace openNamespace(String name) {
            String endpoint = followers.get(Math.floorMod(NEXT_ENDPOINT.getAndIncrement(), followers.size()));
            return new ZooKeeperNamespace(
                    connections.computeIfAbsent(endpoint, _ -> ZooKeeperConnection.open(endpoints, endpoint)),
                    loop,
                    name);
        }

        @Override
        public Failure classifyError(Throwable error) {
            Throwable cause = error.getCause() instanceof KeeperException keeperError ? keeperError : error;
            // Only the check of a fenced write names a version.
            return cause instanceof KeeperException.BadVersionException
                    ? new Failure(Outcome.FAIL, Result.FENCED)
                    : new Failure(Outcome.UNKNOWN, cause.getClass().getSimpleName());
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
            Polling.waitUntil("a connection to ZooKeeper", Duration.ofMinutes(1), () -> {
                try {
                    call.run();
                    return true;
                } catch (KeeperException.ConnectionLossException e) {
                    return false;
                } catch (KeeperException | InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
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
