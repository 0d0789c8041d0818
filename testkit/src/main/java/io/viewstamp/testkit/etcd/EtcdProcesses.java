package io.viewstamp.testkit.etcd;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.ChildProcesses;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.driver.Driver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Clusters of etcd processes on loopback. Member i of every cluster runs on the cores of node i. */
final class EtcdProcesses implements Driver.Cluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    private record Member(int clusterIndex, String address, Path logFile, Process process) {}

    private final PortAllocator ports = new PortAllocator();

    /** The disk of Viewstamp's local clusters. */
    private final TemporaryDirectory dataRoot = new TemporaryDirectory(Path.of("/var/tmp"));

    private final List<Member> members = new ArrayList<>();

    private EtcdProcesses() {}

    /** Returns once every member serves linearizable reads. */
    static EtcdProcesses start(Driver.Layout layout, int clusterCount) {
        EtcdProcesses processes = new EtcdProcesses();
        try {
            for (int index = 0; index < clusterCount; index++) {
                processes.launchCluster(layout, index);
            }
            processes.waitUntilServing();
            return processes;
        } catch (RuntimeException e) {
            processes.close();
            throw e;
        }
    }

    /** Returns the HOST:PORT of the first member. */
    String getFirstAddress() {
        return members.getFirst().address();
    }

    @Override
    public List<String> getEndpoints() {
        return members.stream()
                .map(member -> member.clusterIndex() + "@" + member.address())
                .toList();
    }

    @Override
    public Duration getCpuTime() {
        return members.stream()
                .flatMap(member -> member.process().info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public List<String> getUnexpectedExits() {
        return members.stream()
                .filter(member -> !member.process().isAlive())
                .map(member -> "etcd (Debian package etcd-server) exited with code "
                        + member.process().exitValue() + "; see " + member.logFile())
                .toList();
    }

    @Override
    public void close() {
        try (ports;
                dataRoot) {
            members.forEach(
                    member -> member.process().destroyForcibly().onExit().join());
        }
    }

    private void launchCluster(Driver.Layout layout, int clusterIndex) {
        IntFunction<String> getName = node -> "etcd" + clusterIndex + "-" + node;
        List<String> peerUrls = Stream.generate(() -> "http://127.0.0.1:" + ports.allocatePort())
                .limit(layout.nodeCount())
                .toList();
        String initialCluster = IntStream.range(0, layout.nodeCount())
                .mapToObj(node -> getName.apply(node) + "=" + peerUrls.get(node))
                .collect(Collectors.joining(","));
        for (int node = 0; node < layout.nodeCount(); node++) {
            String name = getName.apply(node);
            String address = "127.0.0.1:" + ports.allocatePort();
            List<Integer> cores = layout.coresByNode().isEmpty()
                    ? List.of()
                    : layout.coresByNode().get(node);
            List<String> command = new ArrayList<>();
            if (!cores.isEmpty()) {
                command.addAll(List.of(
                        "taskset",
                        "--cpu-list",
                        cores.stream().map(String::valueOf).collect(Collectors.joining(","))));
            }
            command.addAll(List.of(
                    "etcd",
                    "--name=" + name,
                    "--data-dir=" + dataRoot.getPath().resolve(name),
                    "--listen-client-urls=http://" + address,
                    "--advertise-client-urls=http://" + address,
                    "--listen-peer-urls=" + peerUrls.get(node),
                    "--initial-advertise-peer-urls=" + peerUrls.get(node),
                    "--initial-cluster=" + initialCluster,
                    "--backend-batch-interval=10ms",
                    "--quota-backend-bytes=8589934592"));
            Path logFile = layout.logDirectory().resolve(name + ".log");
            ProcessBuilder builder =
                    new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
            builder.environment().keySet().removeIf(variable -> variable.startsWith("ETCD_"));
            builder.environment().put("GOGC", "400");
            builder.environment().put("GOMAXPROCS", Integer.toString(cores.isEmpty() ? 4 : cores.size()));
            createDirectory(layout.logDirectory());
            members.add(new Member(clusterIndex, address, logFile, ChildProcesses.start(builder)));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the loop's end.
    private void waitUntilServing() {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        Etcd.RangeRequest read = Etcd.RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("health"))
                .build();
        try {
            for (Member member : members) {
                try (EtcdConnection connection = new EtcdConnection(member.address(), loops.next())) {
                    Polling.waitUntil("etcd to serve on " + member.address(), START_TIMEOUT, () -> {
                        if (!getUnexpectedExits().isEmpty()) {
                            throw new IllegalStateException(String.join("\n", getUnexpectedExits()));
                        }
                        return connection
                                .sendRequest(EtcdMethods.RANGE, new Metadata(), read, Duration.ofSeconds(2))
                                .handle((_, error) -> error == null)
                                .join();
                    });
                }
            }
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    private static void createDirectory(Path directory) {
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
