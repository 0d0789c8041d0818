package io.viewstamp.testkit.etcd;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.PeerCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts clusters of etcd processes (Debian package etcd-server) on loopback. Member i of every cluster runs on the
 * cores of node i, and its endpoint is CLUSTER_INDEX@HOST:PORT.
 */
public final class EtcdProcesses {
    private EtcdProcesses() {}

    /** Returns once every member serves linearizable reads. */
    public static PeerCluster start(Driver.Layout layout, int clusterCount) {
        return PeerCluster.start(layout, EtcdProcesses::readRole, processes -> {
            for (int index = 0; index < clusterCount; index++) {
                launchCluster(processes, layout.nodeCount(), index, layout.shortTimeouts());
            }
        });
    }

    /** Returns the HOST:PORT of {@code endpoint}. */
    public static String getAddress(String endpoint) {
        return endpoint.substring(endpoint.indexOf('@') + 1);
    }

    private static void launchCluster(PeerCluster processes, int nodeCount, int clusterIndex, boolean shortTimeouts) {
        IntFunction<String> getName = node -> "etcd" + clusterIndex + "-" + node;
        List<String> peerUrls = Stream.generate(() -> "http://127.0.0.1:" + processes.allocatePort())
                .limit(nodeCount)
                .toList();
        String initialCluster = IntStream.range(0, nodeCount)
                .mapToObj(node -> getName.apply(node) + "=" + peerUrls.get(node))
                .collect(Collectors.joining(","));
        for (int node = 0; node < nodeCount; node++) {
            String name = getName.apply(node);
            String address = "127.0.0.1:" + processes.allocatePort();
            ProcessBuilder builder = new ProcessBuilder(
                    "etcd",
                    "--name=" + name,
                    "--data-dir=" + processes.getDataDirectory(name),
                    "--listen-client-urls=http://" + address,
                    "--advertise-client-urls=http://" + address,
                    "--listen-peer-urls=" + peerUrls.get(node),
                    "--initial-advertise-peer-urls=" + peerUrls.get(node),
                    "--initial-cluster=" + initialCluster,
                    "--backend-batch-interval=10ms",
                    "--quota-backend-bytes=8589934592");
            if (shortTimeouts) {
                long timeoutMillis = Driver.SHORT_TIMEOUT.toMillis();
                builder.command()
                        .addAll(List.of(
                                "--election-timeout=" + timeoutMillis,
                                "--heartbeat-interval=" + timeoutMillis / 10,
                                "--pre-vote"));
            }
            int coreCount = processes.getCores(node).size();
            builder.environment().keySet().removeIf(variable -> variable.startsWith("ETCD_"));
            builder.environment().put("GOGC", "400");
            builder.environment().put("GOMAXPROCS", Integer.toString(coreCount == 0 ? 4 : coreCount));
            processes.launchMember(name, clusterIndex + "@" + address, node, builder);
        }
    }

    private static PeerCluster.Role readRole(String address) {

        Etcd.RangeRequest read = Etcd.RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("health"))
                .build();
        Duration timeout = Duration.ofSeconds(2);
        try (EtcdClient client = new EtcdClient(address, "")) {
            return client.callAsync(EtcdMethods.RANGE, read, timeout)
                    .thenCompose(_ -> client.callAsync(EtcdMethods.STATUS, Etcd.NoFields.getDefaultInstance(), timeout))
                    .thenApply(
                            status -> status.getLeader() == status.getHeader().getMemberId()
                                    ? PeerCluster.Role.LEADER
                                    : PeerCluster.Role.FOLLOWER)
                    .exceptionally(_ -> PeerCluster.Role.NOT_SERVING)
                    .join();
        }
    }
}
