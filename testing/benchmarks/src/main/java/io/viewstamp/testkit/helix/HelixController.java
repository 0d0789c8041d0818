package io.viewstamp.testkit.helix;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.helix.ConfigAccessor;
import org.apache.helix.HelixAdmin;
import org.apache.helix.HelixManager;
import org.apache.helix.InstanceType;
import org.apache.helix.controller.rebalancer.DelayedAutoRebalancer;
import org.apache.helix.controller.rebalancer.strategy.CrushEdRebalanceStrategy;
import org.apache.helix.controller.rebalancer.waged.WagedRebalancer;
import org.apache.helix.manager.zk.ZKHelixAdmin;
import org.apache.helix.model.ClusterConfig;
import org.apache.helix.model.IdealState;
import org.apache.helix.model.LeaderStandbySMD;
import org.apache.helix.model.ResourceConfig;

/** The process that creates the Helix cluster with its resources, and then runs its controller. */
public final class HelixController {
    private static final String LOAD = "load";

    /** Weights are integers. This is that of a shard with the mean load. */
    private static final int MEAN_WEIGHT = 100;

    /** How Helix assigns replicas. */
    public enum Rebalancer {
        /** Balances the shards' loads, which it is told in advance. */
        WAGED,
        /** Balances counts by hashing. */
        CRUSHED
    }

    /**
     * The argument of the process.
     *
     * @param replicaCount the leader and its standbys
     * @param peerMessages a leader that steps down notifies its successor itself, which saves a round
     *     through the controller; journal/experiments/ownership-baseline.md compares both settings
     */
    public record Settings(
            OwnershipWorkload workload,
            List<String> endpoints,
            int workerCount,
            int replicaCount,
            Rebalancer rebalancer,
            boolean peerMessages) {}

    private HelixController() {}

    public static void main(String[] arguments) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> Futures.exitOnFailure(error));
        Settings settings = JsonArguments.parseArgument(arguments[0], Settings.class);
        HelixCluster.configureProcess(HelixCluster.LONG_SESSION_TIMEOUT);
        HelixAdmin admin = new ZKHelixAdmin.Builder()
                .setZkAddress(String.join(",", settings.endpoints()))
                .build();
        admin.addCluster(HelixCluster.NAME);
        admin.addStateModelDef(HelixCluster.NAME, HelixCluster.STATE_MODEL, LeaderStandbySMD.build());
        HelixManager manager = HelixCluster.createManager(settings.endpoints(), "controller", InstanceType.CONTROLLER);
        manager.connect();
        configureCluster(manager.getConfigAccessor(), settings);
        DriverNamespace fences =
                HelixWorker.openStoreClient(settings.endpoints()).openNamespace(OwnershipWorkload.NAMESPACE);
        double[] loads = settings.workload().computeLoads();
        for (int first = 0; first < loads.length; first += HelixCluster.SHARDS_PER_RESOURCE) {
            int end = Math.min(loads.length, first + HelixCluster.SHARDS_PER_RESOURCE);
            fences.putAll(IntStream.range(first, end)
                            .boxed()
                            .collect(Collectors.toMap(NamespacePlan::formatShardElection, _ -> ByteString.EMPTY)))
                    .join();
            manager.getConfigAccessor()
                    .setResourceConfig(
                            HelixCluster.NAME, HelixCluster.formatResource(first), createWeights(loads, first, end));
            admin.addResource(
                    HelixCluster.NAME, HelixCluster.formatResource(first), createIdealState(settings, first, end));
        }
        ReportingProcess.reportReady();
        Thread.sleep(Long.MAX_VALUE);
    }

    private static void configureCluster(ConfigAccessor configs, Settings settings) {
        ClusterConfig config = configs.getClusterConfig(HelixCluster.NAME);
        config.setTopologyAwareEnabled(true);
        config.setTopology("/zone/instance");
        config.setFaultZoneType("zone");
        config.enableP2PMessage(settings.peerMessages());
        config.setInstanceCapacityKeys(List.of(LOAD));
        // WAGED scores by the used fraction of the capacity, and assigns nothing that exceeds it.
        long totalWeight = (long) MEAN_WEIGHT * settings.workload().shardCount() * settings.replicaCount();
        config.setDefaultInstanceCapacityMap(Map.of(LOAD, Math.toIntExact(2 * totalWeight / settings.workerCount())));
        configs.setClusterConfig(HelixCluster.NAME, config);
    }

    private static ResourceConfig createWeights(double[] loads, int firstShard, int endShard) throws IOException {
        String resource = HelixCluster.formatResource(firstShard);
        Map<String, Map<String, Integer>> weights = new HashMap<>();
        weights.put(ResourceConfig.DEFAULT_PARTITION_KEY, Map.of(LOAD, MEAN_WEIGHT));
        for (int shard = firstShard; shard < endShard; shard++) {
            weights.put(
                    resource + "_" + (shard - firstShard), Map.of(LOAD, (int) Math.round(MEAN_WEIGHT * loads[shard])));
        }
        ResourceConfig config = new ResourceConfig(resource);
        config.setPartitionCapacityMap(weights);
        return config;
    }

    private static IdealState createIdealState(Settings settings, int firstShard, int endShard) {
        String resource = HelixCluster.formatResource(firstShard);
        IdealState state = new IdealState(resource);
        state.setStateModelDefRef(HelixCluster.STATE_MODEL);
        state.setRebalanceMode(IdealState.RebalanceMode.FULL_AUTO);
        state.setNumPartitions(endShard - firstShard);
        state.setReplicas(Integer.toString(settings.replicaCount()));
        for (int index = 0; index < endShard - firstShard; index++) {
            state.setPreferenceList(resource + "_" + index, List.of());
            state.setInstanceStateMap(resource + "_" + index, Map.of());
        }
        if (settings.rebalancer() == Rebalancer.WAGED) {
            state.setRebalancerClassName(WagedRebalancer.class.getName());
        } else {
            state.setRebalancerClassName(DelayedAutoRebalancer.class.getName());
            state.setRebalanceStrategy(CrushEdRebalanceStrategy.class.getName());
        }
        return state;
    }
}
