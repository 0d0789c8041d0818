package io.viewstamp.testkit.helix;

import java.time.Duration;
import java.util.List;
import org.apache.helix.HelixManager;
import org.apache.helix.HelixManagerFactory;
import org.apache.helix.InstanceType;
import org.apache.helix.SystemPropertyKeys;

/** The names and client settings that all Helix processes of a run share. */
final class HelixCluster {
    static final String NAME = "helix";
    static final String STATE_MODEL = "LeaderStandby";
    static final String LEADER = "LEADER";

    /** Helix keeps a resource in one znode and rewrites it for each change, so the shards form several resources. */
    static final int SHARDS_PER_RESOURCE = 500;

    /** The session of a controller or a router has no effect on how soon a worker's failure is detected. */
    static final Duration LONG_SESSION_TIMEOUT = Duration.ofSeconds(10);

    private HelixCluster() {}

    /** Must precede any other use of Helix in a process. */
    static void configureProcess(Duration sessionTimeout) {
        System.setProperty(SystemPropertyKeys.ZK_SESSION_TIMEOUT, Long.toString(sessionTimeout.toMillis()));
        // By default a manager gives up after five disconnections in five minutes, and a run has more node faults.
        System.setProperty(SystemPropertyKeys.MAX_DISCONNECT_THRESHOLD, "1000000");
        System.setProperty("org.slf4j.simpleLogger.log.org.apache", "error");
    }

    static HelixManager createManager(List<String> endpoints, String instanceName, InstanceType type) {
        return HelixManagerFactory.getZKHelixManager(NAME, instanceName, type, String.join(",", endpoints));
    }

    static String formatResource(int firstShard) {
        return "shards" + firstShard;
    }

    /** A partition is named RESOURCE_INDEX. */
    static int parseShard(String partition) {
        int separatorIndex = partition.indexOf('_');
        return Integer.parseInt(partition, "shards".length(), separatorIndex, 10)
                + Integer.parseInt(partition, separatorIndex + 1, partition.length(), 10);
    }
}
