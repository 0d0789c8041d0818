package io.viewstamp.testkit.helix;

import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.GeneratorMain;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.worker.PauseDetector;
import io.viewstamp.testkit.worker.ShardApplication;
import io.viewstamp.testkit.worker.WorkerSettings;
import io.viewstamp.testkit.zookeeper.ZooKeeperDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.helix.HelixAdmin;
import org.apache.helix.HelixManager;
import org.apache.helix.InstanceType;
import org.apache.helix.constants.InstanceConstants;
import org.apache.helix.manager.zk.ZKHelixAdmin;
import org.apache.helix.model.InstanceConfig;
import org.apache.helix.participant.statemachine.StateModelFactory;

/** A worker that is a Helix participant. On SIGTERM it is evacuated: its replicas move before it disconnects. */
public final class HelixWorker {
    /** Longer than the grace period, which is therefore the limit. */
    private static final Duration EVACUATION_TIMEOUT = Duration.ofMinutes(5);

    private HelixWorker() {}

    /** The argument is a {@link WorkerSettings}. */
    public static void main(String[] arguments) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> Futures.exitOnFailure(error));
        WorkerSettings settings = JsonArguments.parseArgument(arguments[0], WorkerSettings.class);
        Duration ttl = Duration.ofMillis(settings.workload().ttlMillis());
        HelixCluster.configureProcess(ttl);
        ShardApplication application = new ShardApplication(settings, openStoreClient(settings.endpoints()));
        HelixAdmin admin = new ZKHelixAdmin.Builder()
                .setZkAddress(String.join(",", settings.endpoints()))
                .build();
        InstanceConfig config = new InstanceConfig(settings.name());
        config.setDomain(Map.of("zone", settings.zone(), "instance", settings.name()));
        admin.addInstance(HelixCluster.NAME, config);
        HelixManager manager =
                HelixCluster.createManager(settings.endpoints(), settings.name(), InstanceType.PARTICIPANT);
        ReplicaFactory factory = new ReplicaFactory(application, new PauseDetector(ttl));
        manager.getStateMachineEngine().registerStateModelFactory(HelixCluster.STATE_MODEL, factory);
        manager.connect();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> evacuate(admin, manager, config, factory)));
        ReportingProcess.reportReady();
        Thread.sleep(Long.MAX_VALUE);
    }

    /** Returns a client for the checkpoints and fences, which are znodes of the same ensemble. */
    static DriverClient openStoreClient(List<String> endpoints) {
        return new ZooKeeperDriver()
                .openClient(
                        endpoints, Map.of(), GeneratorMain.createEventLoops(1).next(), Duration.ZERO);
    }

    private static void evacuate(
            HelixAdmin admin, HelixManager manager, InstanceConfig config, ReplicaFactory factory) {
        String name = config.getInstanceName();
        admin.setInstanceOperation(HelixCluster.NAME, name, InstanceConstants.InstanceOperation.EVACUATE);
        // The local condition spares ZooKeeper the polling.
        Polling.waitUntil(
                "the evacuation of " + name,
                EVACUATION_TIMEOUT,
                () -> !factory.hasReplicas() && admin.isEvacuateFinished(HelixCluster.NAME, name));
        manager.disconnect();
        admin.dropInstance(HelixCluster.NAME, config);
    }

    private static final class ReplicaFactory extends StateModelFactory<ShardReplica> {
        private final ShardApplication application;
        private final PauseDetector pauses;

        /** The default pool would limit a worker to 40 concurrent warm-ups. */
        private final ExecutorService executor = Executors.newCachedThreadPool();

        ReplicaFactory(ShardApplication application, PauseDetector pauses) {
            this.application = application;
            this.pauses = pauses;
        }

        @Override
        public ShardReplica createNewStateModel(String resource, String partition) {
            return new ShardReplica(HelixCluster.parseShard(partition), application, pauses);
        }

        @Override
        public ExecutorService getExecutorService(String resource) {
            return executor;
        }

        boolean hasReplicas() {
            return getResourceSet().stream()
                    .anyMatch(resource -> !getPartitionSet(resource).isEmpty());
        }
    }
}
