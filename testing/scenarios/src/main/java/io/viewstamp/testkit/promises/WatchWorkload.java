package io.viewstamp.testkit.promises;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.PrefixCache;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Change;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.WatchDelivery;
import io.viewstamp.testkit.promises.Event.WatchStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** A watch of all recorded keys, a cache, and an observer of the election. */
final class WatchWorkload {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private final RunRecord record;
    private final Workers workers;
    private final RecordingNamespace namespace;

    private static final class Collector implements WatchListener {
        private final List<Change> changes = new ArrayList<>();
        private long completeRevision;

        @Override
        public synchronized void onEvent(WatchEvent event) {
            String value = event.deleted() ? ChangeLog.DELETED : RecordingNamespace.decodeValue(event.entry());
            changes.add(new Change(event.entry().keyString(), value, event.revision()));
            // More events of the same transaction may follow.
            onProgress(event.revision() - 1);
        }

        @Override
        public synchronized void onProgress(long revision) {
            completeRevision = Math.max(completeRevision, revision);
        }

        synchronized int getChangeCount() {
            return changes.size();
        }

        synchronized long getCompleteRevision() {
            return completeRevision;
        }

        synchronized WatchStream createStream(Call call, long startRevision) {
            return new WatchStream(
                    call.client(),
                    call.namespace(),
                    RecordingNamespace.DATA,
                    startRevision,
                    completeRevision,
                    List.copyOf(changes));
        }
    }

    WatchWorkload(RunRecord record, Workers workers, RecordingNamespace namespace) {
        this.record = record;
        this.workers = workers;
        this.namespace = namespace;
    }

    /** Watches until the watch fails or the load stops; in the latter case the watch must catch up. */
    void runWatch(Random random) {
        Read start = namespace.readKey(KeyWorkload.REGISTERS + 0, TIMEOUT);
        if (start.outcome() != Outcome.OK) {
            return;
        }
        Collector collector = new Collector();
        long startRevision = start.revision() + 1;
        try (Watch watch =
                namespace.getNamespace().watch(KeyRange.prefix(RecordingNamespace.DATA), startRevision, collector)) {
            while (workers.isRunning() && !watch.whenEnded().isDone()) {
                long startNanos = record.getNanos();
                int changeCount = collector.getChangeCount();
                boolean paused = random.nextInt(20) == 0;
                if (paused) {
                    watch.pause();
                }
                Workers.sleepMillis(random.nextInt(300));
                if (paused) {
                    watch.resume();
                }
                watch.requestProgress();
                if (collector.getChangeCount() > changeCount) {
                    record.addEvent(new WatchDelivery(namespace.endCall(startNanos)));
                }
            }
            long lastRevision =
                    namespace.readKey(KeyWorkload.REGISTERS + 0, TIMEOUT).revision();
            observeCatchUp(record, watch, () -> collector.getCompleteRevision() >= lastRevision);
        } finally {
            record.addEvent(collector.createStream(start.call(), startRevision));
        }
    }

    static void observeCatchUp(RunRecord record, Watch watch, BooleanSupplier isCurrent) {
        boolean finished = Workers.waitUntil(() -> {
            watch.requestProgress();
            return watch.whenEnded().isDone() || isCurrent.getAsBoolean();
        });
        record.addObservation(Promise.AUTOMATIC_RECOVERY, "a watch catches up or reports an error", true, finished);
    }

    void runCacheAndObserver(Random random) {
        Namespace target = namespace.getNamespace();
        AtomicLong greatestToken = new AtomicLong();
        try (PrefixCache cache = target.openCache(KeyWorkload.REGISTERS);
                Subscription observer = target.observeLeader(
                        ElectionWorkload.ELECTION,
                        leader -> leader.ifPresent(current -> record.addObservation(
                                Promise.ORDERED_LEADER_OBSERVATIONS,
                                "the greatest token observed in " + target.getName(),
                                greatestToken.accumulateAndGet(current.token(), Math::max),
                                current.token())))) {
            while (workers.isRunning() && !observer.whenEnded().isDone()) {
                namespace.recordRead(ReadKind.CACHE, KeyWorkload.REGISTERS, cache::getSnapshot);
                Workers.sleepMillis(random.nextInt(100));
            }
        }
    }
}
