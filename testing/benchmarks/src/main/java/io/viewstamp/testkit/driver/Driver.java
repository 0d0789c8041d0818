package io.viewstamp.testkit.driver;

import io.netty.channel.EventLoop;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.cluster.ServerProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One system under test. */
public interface Driver {
    Duration SHORT_TIMEOUT = Duration.ofMillis(200);

    /** Returns a driver whose servers and clients use TLS. Throws {@link IllegalArgumentException} if there is none. */
    default Driver withCredentials(ClusterCredentials credentials) {
        throw new IllegalArgumentException("only system=" + ViewstampDriver.NAME + " has a driver with TLS");
    }

    default boolean hasShardSets() {
        return false;
    }

    /** Returns after what time an application should repeat a call during faults; zero if the client does that. */
    default Duration getAttemptTimeout(boolean shortTimeouts) {
        return shortTimeouts ? SHORT_TIMEOUT : Duration.ofSeconds(1);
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
     * @param isolatable starts the servers so that a {@link io.viewstamp.testkit.cluster.PacketFilter} can isolate them
     * @param shortTimeouts makes another system suspect its leader after {@link #SHORT_TIMEOUT}
     * @param earlierBuild the version of Viewstamp to start, or null for this one
     */
    record Layout(
            int nodeCount,
            List<List<Integer>> coresByNode,
            List<String> jvmOptions,
            Path logDirectory,
            boolean isolatable,
            boolean shortTimeouts,
            @Nullable EarlierBuild earlierBuild) {
        public Layout(int nodeCount, List<List<Integer>> coresByNode, List<String> jvmOptions, Path logDirectory) {
            this(nodeCount, coresByNode, jvmOptions, logDirectory, false, false, null);
        }
    }

    /** The servers of one namespace. */
    record Placement(long groupId, ServerProcess primary, List<ServerProcess> backups) {}

    /** Server processes that {@link #close} ends. */
    interface Cluster extends AutoCloseable {
        List<String> getEndpoints();

        List<ServerProcess> getServers();

        /** Waits until every server has caught up and serves, and returns the placement of each namespace. */
        Function<String, Placement> waitUntilHealthy();

        /** Returns the CPU time of all running servers. */
        Duration getCpuTime();

        /** Describes each server that has exited. */
        List<String> getUnexpectedExits();

        @Override
        void close();
    }
}
