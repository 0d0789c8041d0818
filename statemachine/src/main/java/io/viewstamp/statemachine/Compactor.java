package io.viewstamp.statemachine;

import io.viewstamp.statemachine.format.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides on the primary when to log a compaction. The history of the last few seconds, which watches need to resume
 * after a failover, may use all of {@link NamespaceOptions#maxHistoryBytes}. Older history is kept only while the
 * total is a small fraction of that, so the memory of many namespaces follows their write rates.
 */
final class Compactor {
    private static final int SAMPLES_PER_MAX_AGE = 120;
    private static final int RECENT_SAMPLE_COUNT = 2;

    /** A new primary keeps old history for this long, because all watches of its predecessor must resume. */
    private static final int FAILOVER_SAMPLE_COUNT = 12;

    private record Sample(long elapsedMillis, long revision) {}

    private final KeyStore keys;
    private final NamespaceOptions options;
    private final ServingClock clock;
    private final LogWriter log;

    /** The revision at regular intervals, oldest first. */
    private final List<Sample> samples = new ArrayList<>();

    private long nextSampleElapsedMillis;
    private long targetRevision;
    private long submittedRevision;

    Compactor(KeyStore keys, NamespaceOptions options, ServingClock clock, LogWriter log) {
        this.keys = keys;
        this.options = options;
        this.clock = clock;
        this.log = log;
    }

    /** @param nodeLimitBytes how much history the node has memory for */
    void tick(long nodeLimitBytes) {
        long elapsedMillis = clock.getElapsedMillis();
        if (elapsedMillis >= nextSampleElapsedMillis) {
            nextSampleElapsedMillis = elapsedMillis + options.maxHistoryAgeMillis() / SAMPLES_PER_MAX_AGE;
            addSample(elapsedMillis);
        }
        long maxBytes = Math.min(options.maxHistoryBytes(), nodeLimitBytes);
        if (keys.history.getBytesFrom(0) > maxBytes) {
            // The margin keeps a busy namespace from logging a compaction on every tick.
            raiseTarget(findRevisionWithin(maxBytes - maxBytes / 8));
        }
        if (targetRevision > Math.max(submittedRevision, keys.getCompactRevision())
                && log.submit(LogEntry.newBuilder().setCompactRevision(targetRevision))) {
            submittedRevision = targetRevision;
        }
    }

    private void addSample(long elapsedMillis) {
        samples.add(new Sample(elapsedMillis, keys.getRevision()));
        while (elapsedMillis - samples.getFirst().elapsedMillis() >= options.maxHistoryAgeMillis()) {
            raiseTarget(samples.removeFirst().revision());
        }
        long maxOldBytes = options.getMinHistoryBytes();
        if (samples.size() > FAILOVER_SAMPLE_COUNT && keys.history.getBytesFrom(0) > maxOldBytes) {
            long recentRevision =
                    samples.get(samples.size() - 1 - RECENT_SAMPLE_COUNT).revision();
            raiseTarget(Math.min(recentRevision, findRevisionWithin(maxOldBytes)));
        }
    }

    private void raiseTarget(long revision) {
        targetRevision = Math.max(targetRevision, revision);
    }

    /** Returns the lowest revision from which the history, which exceeds {@code maxBytes}, is within them. */
    private long findRevisionWithin(long maxBytes) {
        long lastExcessRevision = keys.history.getRevision(keys.history.findSuffix(maxBytes) - 1);
        return Math.min(lastExcessRevision + 1, keys.getRevision());
    }
}
