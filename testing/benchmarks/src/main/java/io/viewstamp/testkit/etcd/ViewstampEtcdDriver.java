package io.viewstamp.testkit.etcd;

import io.netty.channel.EventLoop;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.ViewstampDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Viewstamp through its etcd API. Endpoints of the form http://HOST:PORT serve the load, the others administration. */
public final class ViewstampEtcdDriver implements Driver {
    public static final String NAME = "viewstamp-etcd";

    private static final String SCHEME = "http://";

    private final ViewstampDriver nativeDriver = new ViewstampDriver();

    /** Returns this driver's endpoints for a cluster that serves the etcd API. */
    public static List<String> listEndpoints(LocalCluster cluster) {
        return Stream.concat(
                        cluster.getEndpoints().stream(),
                        cluster.getEtcdEndpoints().stream().map(SCHEME::concat))
                .toList();
    }

    @Override
    public Cluster startCluster(Layout layout) {
        LocalCluster cluster =
                LocalCluster.start(ViewstampDriver.createOptions(layout).setEtcdApi(true));
        return new ViewstampDriver.ClusterAdapter(cluster, listEndpoints(cluster));
    }

    @Override
    public DriverAdmin openAdmin(List<String> endpoints) {
        List<String> nativeEndpoints = endpoints.stream()
                .filter(endpoint -> !endpoint.startsWith(SCHEME))
                .toList();
        if (nativeEndpoints.isEmpty() || nativeEndpoints.size() == endpoints.size()) {
            throw new IllegalArgumentException("system=" + NAME + " needs both HOST:PORT of a node and " + SCHEME
                    + "HOST:PORT of its etcd API, but endpoints=" + endpoints);
        }
        return nativeDriver.openAdmin(nativeEndpoints);
    }

    @Override
    public DriverClient openClient(
            List<String> endpoints, Map<String, String> addressTranslations, EventLoop loop, Duration timeout) {
        List<String> etcdEndpoints = endpoints.stream()
                .filter(endpoint -> endpoint.startsWith(SCHEME))
                .map(endpoint -> endpoint.substring(SCHEME.length()))
                .toList();
        return new EtcdDriverClient(name -> new EtcdDriverClient.Location(etcdEndpoints, name, ""), loop, timeout);
    }
}
