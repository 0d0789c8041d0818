package io.viewstamp.testkit.etcd;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.driver.DriverClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The etcd on the PATH. A namespace is a key prefix. An endpoint is HOST:PORT, or INDEX@HOST:PORT if the namespaces
 * are spread over several independent clusters.
 */
public final class EtcdDriver implements Driver {
    public static final String NAME = "etcd";

    /** One cluster per core of a node, which is etcd's best layout when saturated. */
    public static final String SHARDED_NAME = "etcd-sharded";

    private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(1);

    private final boolean isSharded;

    public EtcdDriver(boolean isSharded) {
        this.isSharded = isSharded;
    }

    @Override
    public Cluster startCluster(Layout layout) {
        boolean hasShards = isSharded && !layout.coresByNode().isEmpty();
        return EtcdProcesses.start(
                layout, hasShards ? layout.coresByNode().getFirst().size() : 1);
    }

    @Override
    public DriverAdmin openAdmin(List<String> endpoints) {
        return new EtcdAdmin(groupEndpoints(endpoints));
    }

    @Override
    public DriverClient openClient(
            List<String> endpoints, Map<String, String> addressTranslations, EventLoop loop, Duration timeout) {
        List<List<String>> clusters = groupEndpoints(endpoints);
        return new EtcdDriverClient(name -> locateNamespace(clusters, name), loop, timeout);
    }

    private static EtcdDriverClient.Location locateNamespace(List<List<String>> clusters, String name) {
        return new EtcdDriverClient.Location(
                clusters.get(Math.floorMod(name.hashCode(), clusters.size())), "", name + "/");
    }

    private static List<List<String>> groupEndpoints(List<String> endpoints) {
        Map<String, List<String>> clusters = new TreeMap<>();
        for (String endpoint : endpoints) {
            int addressIndex = endpoint.indexOf('@') + 1;
            clusters.computeIfAbsent(endpoint.substring(0, addressIndex), _ -> new ArrayList<>())
                    .add(endpoint.substring(addressIndex).replace("http://", ""));
        }
        return List.copyOf(clusters.values());
    }

    private static final class EtcdAdmin implements DriverAdmin {
        private final List<List<String>> clusters;

        EtcdAdmin(List<List<String>> clusters) {
            this.clusters = clusters;
        }

        @Override
        public void createNamespace(String name, int replicaCount) {
            // A key prefix needs no creation, and has its cluster's replica count.
        }

        @Override
        public void deleteNamespace(String name) {
            EtcdDriverClient.Location location = locateNamespace(clusters, name);
            sendRequest(
                    location.endpoints(),
                    EtcdMethods.DELETE_RANGE,
                    Etcd.DeleteRangeRequest.newBuilder()
                            .setKey(ByteString.copyFromUtf8(location.keyPrefix()))
                            .setRangeEnd(ByteString.copyFromUtf8(location.keyPrefix() + "\177"))
                            .build());
        }

        @Override
        public Map<String, GroupPosition> getGroupPositions() {
            Map<String, GroupPosition> positions = new HashMap<>();
            for (List<String> cluster : clusters) {
                long term = sendRequest(cluster, EtcdMethods.STATUS, Etcd.NoFields.getDefaultInstance())
                        .getRaftTerm();
                positions.put(cluster.getFirst(), new GroupPosition(0, term));
            }
            return positions;
        }

        @Override
        public void close() {}

        private <Q, R> R sendRequest(List<String> cluster, MethodDescriptor<Q, R> method, Q request) {
            try (EtcdClient client = new EtcdClient(cluster.getFirst(), "")) {
                return client.callAsync(method, request, ADMIN_TIMEOUT).join();
            }
        }
    }
}
