package io.viewstamp.statemachine;

import io.viewstamp.statemachine.format.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides on the primary when to log a compaction. Checkpoints contain the history, and the size of the log follows
 * theirs, so history that no reader has pinned stays small at any write rate. See journal/history-retention.md.
 */
final class Compactor {
    private static final int SAMPLES_PER_MAX_AGE = 120;

    /** Spans {@link NamespaceOptions#getRecentHistoryMillis}. */
    private static final int RECENT_SAMPLE_COUNT = 2;

    /** Spans {@link NamespaceOptions#getPinTimeoutMillis}, in which readers resume after a failover or a deletion. */
    private static final int RESUMPTION_SAMPLE_COUNT = 12;

    /** @param peakKeyBytes the maximum of {@link #getKeyBytes} since the previous sample */
    private record Sample(long elapsedMillis, long revision, long peakKeyBytes) {}

    private final KeyStore keys;
    private final HistoryPins pins;
    private final NamespaceOptions options;
    private final ServingClock clock;
    private final LogWriter log;

    /** At regular intervals, oldest first. */
    private final List<Sample> samples = new ArrayList<>();

    private long nextSampleElapsedMillis;
    private long unsampledPeakKeyBytes;
    private long sampledPeakKeyBytes;
    private long expiredRevision;
    private long submittedRevision;

    Compactor(KeyStore keys, HistoryPins pins, NamespaceOptions options, ServingClock clock, LogWriter log) {
        this.keys = keys;
        this.pins = pins;
        this.options = options;
        this.clock = clock;
        this.log = log;
        long historyBytes = keys.history.getBytesFrom(0);
        if (historyBytes > 0) {
            // The pins of the previous primary are lost. A history above the limit shows that it had some.
            pins.addUnownedPin(
                    keys.getCompactRevision(),
                    historyBytes > 2 * options.maxHistoryBytes()
                            ? options.getPinTimeoutMillis()
                            : options.getRecentHistoryMillis());
        }
    }

    void tick(HistoryLimits limits) {
        unsampledPeakKeyBytes = Math.max(unsampledPeakKeyBytes, getKeyBytes());
        long elapsedMillis = clock.getElapsedMillis();
        boolean isSampleDue = elapsedMillis >= nextSampleElapsedMillis;
        if (isSampleDue) {
            addSample(elapsedMillis);
        }
        long maxRecentBytes = Math.min(options.maxHistoryBytes(), limits.recentBytes());
        // Recently deleted keys have only moved into the history, so they need no more memory than before.
        long deletedBytes = Math.max(sampledPeakKeyBytes, unsampledPeakKeyBytes) - getKeyBytes();
        long targetRevision = Math.max(expiredRevision, findCompactionTarget(maxRecentBytes + deletedBytes));
        if (isSampleDue && samples.size() > RESUMPTION_SAMPLE_COUNT) {
            long maxOldBytes = Math.min(maxRecentBytes, limits.oldBytes());
            long recentRevision =
                    samples.get(samples.size() - 1 - RECENT_SAMPLE_COUNT).revision();
            targetRevision = Math.max(
                    targetRevision, Math.min(recentRevision, findCompactionTarget(maxOldBytes + deletedBytes)));
        }
        long compactRevision = Math.max(submittedRevision, keys.getCompactRevision());
        if (targetRevision > compactRevision) {
            targetRevision = Math.min(targetRevision, findOldestNeededRevision(maxRecentBytes));
        }
        boolean isPinned = pins.getOldestPinnedRevision() != HistoryPins.NO_REVISION;
        targetRevision = Math.max(
                targetRevision,
                findCompactionTarget(Math.max(limits.pinnedBytes(), isPinned ? maxRecentBytes + deletedBytes : 0)));
        if (targetRevision > compactRevision && log.submit(LogEntry.newBuilder().setCompactRevision(targetRevision))) {
            submittedRevision = targetRevision;
        }
    }

    /** Returns the history that the deletion of all keys would add. */
    private long getKeyBytes() {
        return keys.getStoredBytes() + (long) History.CHANGE_OVERHEAD_BYTES * keys.tree.getRecordCount();
    }

    private void addSample(long elapsedMillis) {
        nextSampleElapsedMillis = elapsedMillis + options.maxHistoryAgeMillis() / SAMPLES_PER_MAX_AGE;
        samples.add(new Sample(elapsedMillis, keys.getRevision(), unsampledPeakKeyBytes));
        while (elapsedMillis - samples.getFirst().elapsedMillis() >= options.maxHistoryAgeMillis()) {
            expiredRevision = samples.removeFirst().revision();
        }
        unsampledPeakKeyBytes = 0;
        sampledPeakKeyBytes = 0;
        for (Sample sample : samples.subList(Math.max(0, samples.size() - RESUMPTION_SAMPLE_COUNT), samples.size())) {
            sampledPeakKeyBytes = Math.max(sampledPeakKeyBytes, sample.peakKeyBytes());
        }
    }

    /**
     * Returns the revision that is {@code marginBytes} before the oldest pin. A watch pins what has not been sent, but
     * resumes after what its client has received.
     */
    private long findOldestNeededRevision(long marginBytes) {
        long pinnedRevision = pins.getOldestPinnedRevision();
        if (pinnedRevision == HistoryPins.NO_REVISION) {
            return pinnedRevision;
        }
        History history = keys.history;
        int index = history.findSuffix(history.getBytesFrom(history.findRevision(pinnedRevision)) + marginBytes);
        return index == 0 ? 0 : history.getRevision(index - 1);
    }

    /** Returns the revision whose compaction brings the history within {@code maxBytes}, or 0 if it is within them. */
    private long findCompactionTarget(long maxBytes) {
        if (keys.history.getBytesFrom(0) <= maxBytes) {
            return 0;
        }
        // The margin keeps a busy namespace from logging a compaction on every tick.
        long lastExcessRevision = keys.history.getRevision(keys.history.findSuffix(maxBytes - maxBytes / 8) - 1);
        return Math.min(lastExcessRevision + 1, keys.getRevision());
    }
}
