package io.viewstamp.testkit.promises;

import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Page;
import io.viewstamp.client.PrefixCache;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.testkit.promises.Event.BulkRead;
import io.viewstamp.testkit.promises.Event.BulkReadKind;
import io.viewstamp.testkit.promises.Event.BulkSize;
import io.viewstamp.testkit.promises.Event.ReaderEnd;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Lists, transactions, backups, a cache and a watch of the keys of {@link BulkWriter}. */
final class BulkReader {
    private final RunRecord record;
    private final Workers workers;
    private final ViewstampClient client;
    private final RecordingNamespace namespace;
    private final Duration idleTimeout;

    /** Applies the events to a list, and records the result whenever a revision is complete. */
    private final class Collector implements WatchListener {
        private final Map<String, Integer> bytesByKey = new HashMap<>();
        private long byteCount;
        private long completeRevision;
        private long progressNanos;

        Collector(Page start, long startNanos) {
            start.entries().forEach(entry -> bytesByKey.put(entry.keyString(), countBytes(entry)));
            byteCount = computeSize(start.entries()).byteCount();
            completeRevision = start.revision();
            progressNanos = startNanos;
        }

        @Override
        public synchronized void onEvent(WatchEvent event) {
            onProgress(event.revision() - 1);
            String key = event.entry().keyString();
            int newBytes = event.deleted() ? 0 : countBytes(event.entry());
            Integer oldBytes = event.deleted() ? bytesByKey.remove(key) : bytesByKey.put(key, newBytes);
            byteCount += newBytes - (oldBytes == null ? 0 : oldBytes);
            // The writer never overwrites a key.
            if (event.deleted() == (oldBytes == null) || event.revision() <= completeRevision) {
                record.addObservation(
                        Promise.LARGE_REVISION_WATCHES, "the event " + event, "in order", "repeated or late");
            }
        }

        @Override
        public synchronized void onProgress(long revision) {
            progressNanos = record.getNanos();
            if (revision > completeRevision) {
                completeRevision = revision;
                recordRead(progressNanos, BulkReadKind.WATCH, revision, new BulkSize(bytesByKey.size(), byteCount));
            }
        }

        @Override
        public synchronized void onError(ViewstampException error) {
            recordEnd(progressNanos, BulkReadKind.WATCH, error instanceof CompactedException);
        }

        synchronized long getCompleteRevision() {
            return completeRevision;
        }
    }

    /** @param idleTimeout the time without progress after which a reader may end as compacted */
    BulkReader(
            RunRecord record,
            Workers workers,
            ViewstampClient client,
            RecordingNamespace namespace,
            Duration idleTimeout) {
        this.record = record;
        this.workers = workers;
        this.client = client;
        this.namespace = namespace;
        this.idleTimeout = idleTimeout;
    }

    void startWorkers() {
        workers.startWorker(namespace.getClientName() + "-bulk-reads", this::readKeys);
        workers.startWorker(namespace.getClientName() + "-bulk-watch", this::runWatchAndCache);
    }

    private void readKeys(Random random) {
        for (BulkReadKind kind : List.of(BulkReadKind.LIST, BulkReadKind.TRANSACTION, BulkReadKind.BACKUP)) {
            long startNanos = record.getNanos();
            try {
                switch (kind) {
                    case LIST ->
                        recordPage(startNanos, kind, namespace.getNamespace().list(BulkWriter.RANGE));
                    case TRANSACTION -> readAtomically(startNanos);
                    default -> readBackup(startNanos, random);
                }
                recordEnd(startNanos, kind, false);
            } catch (CompactedException e) {
                recordEnd(startNanos, kind, true);
            }
            Workers.sleepMillis(random.nextInt(200));
        }
    }

    private void readAtomically(long startNanos) {
        TransactionResult result = namespace.getNamespace().commit(Transaction.of(Operation.get(BulkWriter.RANGE)));
        recordRead(startNanos, BulkReadKind.TRANSACTION, result.revision(), computeSize(result.getEntries(0)));
    }

    /** Sleeps after each page, so that deletions and failovers occur between the pages. */
    private void readBackup(long startNanos, Random random) {
        try {
            BackupProgress total = client.getAdmin()
                    .backupNamespace(
                            TestCluster.BULK,
                            OutputStream.nullOutputStream(),
                            _ -> Workers.sleepMillis(random.nextInt(200)));
            recordRead(
                    startNanos,
                    BulkReadKind.BACKUP,
                    total.revision(),
                    new BulkSize(total.keyCount(), total.byteCount()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot back up " + TestCluster.BULK, e);
        }
    }

    private void runWatchAndCache(Random random) {
        long startNanos = record.getNanos();
        Page start = namespace.getNamespace().list(BulkWriter.RANGE);
        Collector collector = new Collector(start, startNanos);
        try (Watch watch = namespace.getNamespace().watch(BulkWriter.RANGE, start.revision() + 1, collector);
                PrefixCache cache = namespace.getNamespace().openCache(BulkWriter.PREFIX)) {
            while (workers.isRunning() && !watch.whenEnded().isDone()) {
                recordPage(record.getNanos(), BulkReadKind.CACHE, cache.getSnapshot());
                watch.requestProgress();
                Workers.sleepMillis(random.nextInt(200));
            }
            long lastRevision =
                    namespace.getNamespace().getRange(BulkWriter.RANGE, 1).revision();
            WatchWorkload.observeCatchUp(record, watch, () -> collector.getCompleteRevision() >= lastRevision);
        }
    }

    private void recordPage(long startNanos, BulkReadKind kind, Page page) {
        recordRead(startNanos, kind, page.revision(), computeSize(page.entries()));
    }

    private void recordRead(long startNanos, BulkReadKind kind, long revision, BulkSize size) {
        record.addEvent(new BulkRead(namespace.endCall(startNanos), kind, revision, size));
    }

    private void recordEnd(long progressNanos, BulkReadKind kind, boolean compacted) {
        record.addEvent(new ReaderEnd(namespace.endCall(progressNanos), kind, idleTimeout.toNanos(), compacted));
    }

    private static BulkSize computeSize(List<Entry> entries) {
        return new BulkSize(
                entries.size(),
                entries.stream().mapToLong(BulkReader::countBytes).sum());
    }

    private static int countBytes(Entry entry) {
        return entry.key().size() + entry.value().size();
    }
}
