package io.viewstamp.simulator.failures;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Three production nodes and a production client. The seed varies latencies, clock rates and buffer sizes. */
@ParameterizedClass
@MethodSource("listSeeds")
abstract class ScriptedFailureTest {
    @Parameter
    long seed;

    ScriptedCluster cluster;
    ScriptedClient client;
    String primary;
    List<String> backups;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(Long.getLong("failures.firstSeed", 1), Long.getLong("failures.seedCount", 2));
    }

    void startCluster() {
        startCluster(NodeOptions.DEFAULT);
    }

    void startCluster(NodeOptions options) {
        cluster = ScriptedCluster.startInitialized(3, seed, options);
        connectClient();
    }

    void startCluster(ResourceLimits limits) {
        cluster = ScriptedCluster.startInitialized(3, seed);
        cluster.restartWithLimits(limits, cluster.getNodeNames());
        connectClient();
    }

    void startClusterWithGroupLevel(int groupLevel) {
        cluster = ScriptedCluster.startWithGroupLevel(3, seed, groupLevel);
        connectClient();
    }

    void connectClient() {
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client = new ScriptedClient(cluster, "worker");
        primary = client.findPrimary();
        backups = cluster.getNodeNames().stream()
                .filter(node -> !node.equals(primary))
                .toList();
    }

    static NodeOptions createOptions(
            NamespaceOptions namespace, long minCheckpointLogBytes, long bulkBytesPerSecond, int maxOpenRequests) {
        NodeOptions defaults = NodeOptions.DEFAULT;
        return new NodeOptions(
                namespace,
                minCheckpointLogBytes,
                defaults.maxConcurrentCheckpoints(),
                bulkBytesPerSecond,
                defaults.maxPeerQueueBytes(),
                maxOpenRequests,
                defaults.maxParkMillis(),
                1L << 30,
                defaults.spreadConnectionCount(),
                FeatureLevel.CURRENT);
    }
}
