package io.viewstamp.simulator.workload;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.runtime.Randomness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A client with several watches of its own writes, which are large enough to fill a send window. */
public final class BulkWatcher {
    private static final String KEY = "bulk";

    private final ClientProcess process;
    private final Namespace namespace;
    private final int watchCount;
    private final List<Listener> openWatches = new ArrayList<>();
    private int pendingWriteCount;
    private long writtenRevision;

    public BulkWatcher(Cluster cluster, String namespaceName, SplittableRandom random) {
        process = new ClientProcess(cluster, "watcher", Duration.ofSeconds(10), random);
        namespace = process.client.getNamespace(namespaceName);
        watchCount = random.nextInt(2, 6);
    }

    /** Replaces the watches that have ended, and sends writes at random times within {@code durationMillis}. */
    public void startBurst(long durationMillis) {
        while (writtenRevision > 0 && openWatches.size() < watchCount) {
            Listener listener = new Listener();
            openWatches.add(listener);
            process.onCompletion(
                    namespace.watchAsync(KeyRange.prefix(KEY), writtenRevision, listener), _ -> {}, listener::onError);
        }
        for (int count = process.random.nextInt(2, 12); count > 0; count--) {
            pendingWriteCount++;
            process.scheduleTask(1, durationMillis, this::putValue);
        }
    }

    private void putValue() {
        String value = "v".repeat((int) Randomness.drawLogUniform(process.random, 500, 60_000));
        process.retryCall(() -> namespace.putAsync(KEY, value), revision -> {
            pendingWriteCount--;
            writtenRevision = Math.max(writtenRevision, revision);
        });
    }

    /** Returns an empty list once all writes have succeeded, and each watch has delivered them or an error. */
    public List<String> listMissingProgress() {
        if (pendingWriteCount > 0) {
            return List.of(pendingWriteCount + " writes of " + KEY);
        }
        return openWatches.stream()
                .filter(watch -> watch.deliveredRevision < writtenRevision)
                .map(watch -> "revision " + writtenRevision + " in a watch at revision " + watch.deliveredRevision)
                .toList();
    }

    public void terminate() {
        process.process.terminate(true);
    }

    private final class Listener implements WatchListener {
        private long deliveredRevision;

        @Override
        public void onEvent(WatchEvent event) {
            process.scheduler.incrementCounter("check.bulk_watch_event");
            deliveredRevision = event.revision();
        }

        @Override
        public void onError(ViewstampException error) {
            process.scheduler.incrementCounter("client.bulk_watch_ended." + error.getCode());
            openWatches.remove(this);
        }
    }
}
