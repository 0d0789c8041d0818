package io.viewstamp.testkit.load;

import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.ViewstampDriver;
import io.viewstamp.testkit.etcd.EtcdDriver;
import io.viewstamp.testkit.etcd.ViewstampEtcdDriver;
import io.viewstamp.testkit.zookeeper.ZooKeeperDriver;
import java.nio.file.Path;

/** Finds the driver of a system by its name. */
public final class Drivers {
    private Drivers() {}

    /** {@code credentialDirectory} is that of {@link ClusterCredentials}, or empty for a cluster without TLS. */
    public static Driver forSystem(String system, String credentialDirectory) {
        Driver driver = forSystem(system);
        return credentialDirectory.isEmpty()
                ? driver
                : driver.withCredentials(new ClusterCredentials(Path.of(credentialDirectory)));
    }

    /** Throws {@link IllegalArgumentException} if no driver has the name {@code system}. */
    public static Driver forSystem(String system) {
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
}
