package io.viewstamp.testkit.helix;

import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.router.RouterLog;
import io.viewstamp.testkit.router.RouterSettings;
import java.util.HashMap;
import java.util.Map;
import org.apache.helix.HelixManager;
import org.apache.helix.InstanceType;
import org.apache.helix.api.listeners.RoutingTableChangeListener;
import org.apache.helix.model.ExternalView;
import org.apache.helix.spectator.RoutingTableProvider;
import org.apache.helix.spectator.RoutingTableSnapshot;

/** A process of routers, each a Helix spectator that follows the external view. */
public final class HelixRouters {
    private HelixRouters() {}

    /** The argument is a {@link RouterSettings}. */
    public static void main(String[] arguments) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> Futures.exitOnFailure(error));
        RouterSettings settings = JsonArguments.parseArgument(arguments[0], RouterSettings.class);
        HelixCluster.configureProcess(HelixCluster.LONG_SESSION_TIMEOUT);
        RouterLog log = new RouterLog(settings);
        for (int router : settings.streamLocalRouters().toArray()) {
            HelixManager manager =
                    HelixCluster.createManager(settings.endpoints(), "router-" + router, InstanceType.SPECTATOR);
            manager.connect();
            new RoutingTableProvider(manager).addRoutingTableChangeListener(new Router(router, log), null, true);
        }
        ReportingProcess.reportReady();
        Thread.sleep(Long.MAX_VALUE);
    }

    private static final class Router implements RoutingTableChangeListener {
        private final int index;
        private final RouterLog log;
        private final Map<Integer, String> ownersByShard = new HashMap<>();

        Router(int index, RouterLog log) {
            this.index = index;
            this.log = log;
        }

        @Override
        public synchronized void onRoutingTableChange(RoutingTableSnapshot table, Object context) {
            for (ExternalView view : table.getExternalViews()) {
                view.getRecord().getMapFields().forEach(this::updateOwner);
            }
        }

        private void updateOwner(String partition, Map<String, String> statesByWorker) {
            int shard = HelixCluster.parseShard(partition);
            if (log.isRecorded(index, shard)) {
                String owner = statesByWorker.entrySet().stream()
                        .filter(entry -> entry.getValue().equals(HelixCluster.LEADER))
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .orElse("");
                if (!owner.equals(ownersByShard.put(shard, owner)) && !owner.isEmpty()) {
                    log.recordWorkerName(index, shard, owner);
                }
            }
        }
    }
}
