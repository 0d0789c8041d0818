package io.viewstamp.testkit.promises;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.promises.Event.BackupWindow;
import io.viewstamp.testkit.promises.Event.Call;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Each step runs workloads on a new client that reaches only one backup, and records when that node was a backup. */
final class BackupMemberWorkload {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final int STATUS_INTERVAL_MILLIS = 250;

    /** A reader whose only node is unavailable for longer is not healthy, because its pin cannot reach the primary. */
    private static final Duration READER_IDLE_TIMEOUT = Duration.ofSeconds(2);

    /** @param members the primary first */
    private record View(long epoch, long number, List<String> members) {}

    private final RunRecord record;
    private final Workers runWorkers;
    private final LocalCluster cluster;
    private final String namespaceName;

    BackupMemberWorkload(RunRecord record, Workers runWorkers, LocalCluster cluster, String namespaceName) {
        this.record = record;
        this.runWorkers = runWorkers;
        this.cluster = cluster;
        this.namespaceName = namespaceName;
    }

    void runStep(Random random) {
        Optional<View> view = readView();
        if (view.isEmpty()) {
            Workers.sleepMillis(STATUS_INTERVAL_MILLIS);
            return;
        }
        List<String> members = view.get().members();
        String node = members.get(random.nextInt(1, members.size()));
        try (SingleNodeClient client = new SingleNodeClient(record, cluster, node, namespaceName)) {
            Workers workers = new Workers(record, random.nextLong());
            startLoad(workers, client);
            recordWindows(client, node, record.getNanos() + TimeUnit.SECONDS.toNanos(random.nextInt(5, 20)));
            // The node may have left the group, and the watches must still catch up.
            client.allowAllNodes();
            workers.stopWorkers();
        }
    }

    private void startLoad(Workers workers, SingleNodeClient client) {
        RecordingNamespace namespace = client.getNamespace();
        String prefix = namespace.getClientName();
        if (namespaceName.equals(TestCluster.BULK)) {
            new BulkReader(record, workers, client.getClient(), namespace, READER_IDLE_TIMEOUT).startWorkers();
            return;
        }
        ElectionWorkload election =
                new ElectionWorkload(record, namespace, cluster.getClient().getNamespace(namespaceName));
        WatchWorkload watch = new WatchWorkload(record, workers, namespace);
        workers.startWorker(prefix + "-keys", new KeyWorkload(namespace)::runStep);
        workers.startWorker(prefix + "-election", election::runStep);
        workers.startWorker(prefix + "-leader", election::readLeader);
        workers.startWorker(prefix + "-watch", watch::runWatch);
        workers.startWorker(prefix + "-cache", watch::runCacheAndObserver);
        workers.startWorker(prefix + "-renewals", _ -> election.holdRenewedGrant(workers::isRunning));
        if (namespaceName.equals(TestCluster.WIDE)) {
            workers.startWorker(prefix + "-shards", new ShardWorkload(record, workers, namespace)::runStep);
        }
    }

    /** Views only advance, so a view that serves at two times is the current one between them. */
    private void recordWindows(SingleNodeClient client, String node, long endNanos) {
        String clientName = client.getNamespace().getClientName();
        Map<View, Call> intervals = new HashMap<>();
        while (runWorkers.isRunning() && record.getNanos() < endNanos) {
            long requestNanos = record.getNanos();
            readView().filter(view -> view.members().indexOf(node) > 0).ifPresent(view -> {
                Call earlier = intervals.get(view);
                long startNanos = earlier == null ? record.getNanos() : earlier.startNanos();
                intervals.put(view, new Call(clientName, namespaceName, startNanos, requestNanos));
            });
            Workers.sleepMillis(STATUS_INTERVAL_MILLIS);
        }
        intervals.values().forEach(interval -> record.addEvent(new BackupWindow(interval)));
    }

    private Optional<View> readView() {
        StatusRequest request =
                StatusRequest.newBuilder().setNamespace(namespaceName).build();
        try {
            return cluster.getAdmin().withTimeout(STATUS_TIMEOUT).getStatus(request).getNamespacesList().stream()
                    .filter(NamespaceStatus::getServing)
                    .map(group -> new View(group.getEpoch(), group.getView(), TestCluster.listMembers(group)))
                    .findFirst();
        } catch (ViewstampException e) {
            return Optional.empty();
        }
    }
}
