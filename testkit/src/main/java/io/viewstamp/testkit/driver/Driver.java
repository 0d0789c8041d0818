package io.viewstamp.testkit.driver;

import io.netty.channel.EventLoop;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.etcd.EtcdDriver;
import io.viewstamp.testkit.etcd.ViewstampEtcdDriver;
import io.viewstamp.testkit.zookeeper.ZooKeeperDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** One system under test. */
public interface Driver {
    /** Throws {@link IllegalArgumentException} if no driver has the name {@code system}. */
    static Driver forSystem(String system) {
        return switch (system) {
            case ViewstampDriver.NAME -> new ViewstampDriver();
            case ZooKeeperDriver.NAME -> new ZooKeeperDriver();
            case ViewstampEtcdDriver.NAME -> new ViewstampEtcdDriver();
            case EtcdDriver.NAME -> new EtcdDriver(false);
            case EtcdDriver.SHARDED_NAME -> new EtcdDriver(true);
            default ->
                throw new IllegalArgumentException("system=" + system
                        + " has no driver; available: viewstamp, viewstamp-etcd, etcd, etcd-sharded, zookeeper");
        };
    }

    /** Returns a driver whose servers and clients use TLS. Throws {@link IllegalArgumentException} if there is none. */
    default Driver withCredentials(ClusterCredentials credentials) {
        throw new IllegalArgumentException("only system=" + ViewstampDriver.NAME + " has a driver with TLS");
    }

    /** Starts server processes on loopback addresses, and returns when they serve. */
    Cluster startCluster(Layout layout);

    DriverAdmin openAdmin(List<String> endpoints);

    /** Creates one worker's client, with its own connections. It dials the translation of an address, if any. */
    DriverClient openClient(
            List<String> endpoints, Map<String, String> addressTranslations, EventLoop loop, Duration timeout);

    /**
     * The servers to start.
     *
     * @param coresByNode the cores to pin each node to; empty for no pinning
     * @param jvmOptions extra options for servers that run in a JVM
     */
    record Layout(int nodeCount, List<List<Integer>> coresByNode, List<String> jvmOptions, Path logDirectory) {}

    /** Server processes that {@link #close} ends. */
    interface Cluster extends AutoCloseable {
        List<String> getEndpoints();

        /** Returns the CPU time of all running servers. */
        Duration getCpuTime();

        /** Describes each server that has exited. */
        List<String> getUnexpectedExits();

        @Override
        void close();
    }
}
