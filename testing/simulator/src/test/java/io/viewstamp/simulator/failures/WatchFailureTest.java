package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.CompactedException;
import io.viewstamp.client.DeleteResult;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Page;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchFailureTest extends ScriptedFailureTest implements WatchListener {
    private final List<Long> eventRevisions = new ArrayList<>();
    private final List<Long> revisionsBehindProgress = new ArrayList<>();
    private long progressRevision;
    private ViewstampException error;

    @Override
    public void onEvent(WatchEvent event) {
        eventRevisions.add(event.revision());
        if (event.revision() <= progressRevision) {
            revisionsBehindProgress.add(event.revision());
        }
    }

    @Override
    public void onProgress(long revision) {
        progressRevision = Math.max(progressRevision, revision);
    }

    @Override
    public void onError(ViewstampException watchError) {
        error = watchError;
    }

    private Watch startWatch(ScriptedClient watcher, long startRevision) {
        return watcher.await(watcher.namespace.watchAsync(KeyRange.prefix("key"), startRevision, this));
    }

    /** Returns the revisions of the writes. */
    private List<Long> writeValues(int count, int valueBytes) {
        String value = "v".repeat(valueBytes);
        return client.startCalls(count, 5, _ -> client.namespace.putAsync("key", value)).stream()
                .map(client::await)
                .toList();
    }

    @Test
    void watcherThatStopsReadingGetsAPrefixOfTheEventsAndThenACompactionError() {
        NamespaceOptions shortHistory = new NamespaceOptions(200_000, 300_000, 100, 1 << 20, 50_000);
        startCluster(createOptions(shortHistory, 1 << 20, 1 << 30, 1000));
        ScriptedClient watcher = new ScriptedClient(cluster, "watcher");
        startWatch(watcher, 0);

        // Longer than the pin timeout of 30 s.
        watcher.process.pause(40 * Scheduler.SECOND);
        List<Long> revisions = writeValues(300, 10_000);
        cluster.runForMillis(30_000);
        cluster.waitUntil("the watch ends", () -> error != null);

        assertThat(error).isInstanceOf(CompactedException.class);
        assertThat(eventRevisions).isNotEmpty().isEqualTo(revisions.subList(0, eventRevisions.size()));
        assertThat(progressRevision).isLessThan(revisions.get(eventRevisions.size()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchAndListingOutlastALargeDeletionAndTheLossOfTheirNode(boolean readsFromPrimary) {
        int keyCount = 600;
        NamespaceOptions smallSteps = new NamespaceOptions(2_000, 300_000, 100, 1 << 20, 50_000, 1);
        startCluster(createOptions(smallSteps, 2_000, 1 << 30, 1000));
        client.startCalls(keyCount, 1, index -> client.namespace.putAsync("key" + index, ""))
                .forEach(client::await);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        reader.disconnectFrom(readsFromPrimary ? backups : List.of(primary, backups.getLast()), 10_000);
        startWatch(reader, 0);
        Page page = reader.await(reader.namespace.getRangeAsync(KeyRange.prefix("key"), 1));

        CompletableFuture<DeleteResult> deletion = client.namespace.deleteAsync(KeyRange.prefix("key"));
        cluster.waitUntil("the first fragment arrives", () -> !eventRevisions.isEmpty());
        cluster.runForMillis(readsFromPrimary ? 0 : 100);
        cluster.partition(readsFromPrimary ? primary : backups.getFirst());
        assertThat(client.await(deletion).deletedCount()).isEqualTo(keyCount);
        cluster.runForMillis(readsFromPrimary ? 12_000 : 20_000);
        writeValues(200, 1000);
        cluster.runForMillis(1000);

        assertThat(reader.await(reader.namespace.atRevision(page.revision()).listAsync(KeyRange.prefix("key")))
                        .entries())
                .hasSize(keyCount);
        assertThat(error).isNull();
        assertThat(eventRevisions).hasSize(keyCount + 200).isSorted();
        assertThat(revisionsBehindProgress).isEmpty();
    }

    @Test
    void listingKeepsItsPinAfterTheLossOfThePrimaryUntilThePinTimeout() {
        NamespaceOptions shortHistory = new NamespaceOptions(20_000, 300_000, 100, 1 << 20, 50_000);
        startCluster(createOptions(shortHistory, 1 << 20, 1 << 30, 1000));
        client.startCalls(2, 1, index -> client.namespace.putAsync("key" + index, ""))
                .forEach(client::await);
        Page page = client.await(client.namespace.getRangeAsync(KeyRange.prefix("key"), 1));
        cluster.runForMillis(100);

        cluster.partition(primary);
        writeValues(100, 1000);
        cluster.runForMillis(20_000);
        assertThat(getCompactRevision()).isLessThanOrEqualTo(page.revision());

        cluster.runForMillis(15_000);
        assertThat(getCompactRevision()).isGreaterThan(page.revision());
    }

    private long getCompactRevision() {
        return client.await(client.namespace.getInfoAsync()).getCompactRevision();
    }

    @Test
    void progressThatIsRequestedDuringCatchUpFollowsItsEvents() {
        NamespaceOptions smallResponses = new NamespaceOptions(16 << 20, 300_000, 100, 1 << 20, 20_000);
        startCluster(createOptions(smallResponses, 1 << 20, 1 << 30, 1000));
        List<Long> revisions = writeValues(300, 10_000);
        ScriptedClient watcher = new ScriptedClient(cluster, "watcher");
        cluster.network.delayLink(primary, watcher.host, 100 * Scheduler.MILLISECOND, 60 * Scheduler.SECOND);

        Watch watch = startWatch(watcher, revisions.getFirst());
        assertThat(eventRevisions).hasSizeLessThan(revisions.size());
        cluster.waitUntil("the watch has caught up", () -> {
            watch.requestProgress();
            return progressRevision >= revisions.getLast();
        });

        assertThat(eventRevisions).isEqualTo(revisions);
        assertThat(revisionsBehindProgress).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchOnACutOffNodeResumesElsewhere(boolean watcherStillReachesIt) {
        startCluster();
        ScriptedClient watcher = new ScriptedClient(cluster, "watcher");
        startWatch(watcher, 0);
        List<Long> revisions = new ArrayList<>(writeValues(10, 10));
        long cutMillis = cluster.getNowMillis();

        cluster.partition(primary);
        if (!watcherStillReachesIt) {
            watcher.disconnectFrom(List.of(primary), 60_000);
        }
        revisions.addAll(writeValues(10, 10));
        cluster.runForMillis(cutMillis + 5_000 - cluster.getNowMillis());

        assertThat(eventRevisions).isEqualTo(revisions);
        assertThat(error).isNull();
    }
}
