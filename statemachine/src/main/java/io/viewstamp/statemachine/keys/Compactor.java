package io.viewstamp.statemachine.keys;

import io.viewstamp.protocol.Empty;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.ServingClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides on the primary when to log a compaction. Checkpoints contain the history, and the size of the log follows
 * theirs, so history that no reader has pinned stays small at any write rate. See journal/decisions/history-retention.md.
 */
public final class Compactor {
    private static final int SAMPLES_PER_MAX_AGE = 120;

    /** Spans {@link NamespaceOptions#getRecentHistoryMillis}. */
    private static final int RECENT_SAMPLE_COUNT = 2;

    /** Spans {@link NamespaceOptions#getPinTimeoutMillis}, in which readers resume after a failover or a deletion. */
    private static final int RESUMPTION_SAMPLE_COUNT = 12;

    /** A revision at one time, with the maximum of {@link #getKeyBytes} since the previous sample. */
    private record Sample(long elapsedMillis, long revision, long peakKeyBytes) {}

    private final KeyStore keys;
    private final HistoryPins pins;
    private final NamespaceOptions options;
    private final ServingClock clock;
    private final LogWriter log;
    private final HistoryRetention retention;

    /** Oldest first, and at regular intervals while the keys change. */
    private final List<Sample> samples = new ArrayList<>();

    private long nextSampleElapsedMillis;
    private long unsampledPeakKeyBytes;
    private long expiredRevision;
    private long submittedRevision;
    private long advancedRevision;

    public Compactor(
            KeyStore keys,
            HistoryPins pins,
            NamespaceOptions options,
            ServingClock clock,
            LogWriter log,
            LongSupplier retentionMillis) {
        this.retention = new HistoryRetention(retentionMillis);
        this.keys = keys;
        this.pins = pins;
        this.options = options;
        this.clock = clock;
        this.log = log;
        long historyBytes = keys.history.getBytesFrom(0);
        if (historyBytes > 0) {
            // A restart loses all reported pins. A history above the limit shows that there were some.
            pins.addUnownedPin(
                    keys.getCompactRevision(),
                    historyBytes > 2 * options.maxHistoryBytes()
                            ? options.getPinTimeoutMillis()
                            : options.getRecentHistoryMillis());
        }
    }

    /**
     * Logs a compaction if the history exceeds {@code limits}.
     *
     * @param mayAdvanceRevision the group's feature level has the entry {@code advance_revision}
     */
    public void tick(HistoryLimits limits, boolean mayAdvanceRevision) {
        unsampledPeakKeyBytes = Math.max(unsampledPeakKeyBytes, getKeyBytes());
        long elapsedMillis = clock.getElapsedMillis();
        boolean isSampleDue = elapsedMillis >= nextSampleElapsedMillis;
        if (isSampleDue) {
            addSample(elapsedMillis);
        }
        retention.tick(elapsedMillis, keys.getRevision());
        long maxRecentBytes = Math.min(options.maxHistoryBytes(), limits.recentBytes());
        long deletedBytes = getDeletedBytes(RESUMPTION_SAMPLE_COUNT);
        long targetRevision = Math.max(expiredRevision, findCompactionTarget(maxRecentBytes, deletedBytes));
        if (isSampleDue && samples.size() > RECENT_SAMPLE_COUNT && elapsedMillis >= options.getPinTimeoutMillis()) {
            long maxOldBytes = Math.min(maxRecentBytes, limits.oldBytes());
            long recentRevision =
                    samples.get(samples.size() - 1 - RECENT_SAMPLE_COUNT).revision();
            targetRevision =
                    Math.max(targetRevision, Math.min(recentRevision, findCompactionTarget(maxOldBytes, deletedBytes)));
        }
        long compactRevision = Math.max(submittedRevision, keys.getCompactRevision());
        if (targetRevision > compactRevision) {
            targetRevision =
                    Math.min(targetRevision, Math.min(pins.getOldestPinnedRevision(), retention.getRetainedRevision()));
        }
        if (keys.history.getBytesFrom(0) > limits.pinnedBytes()) {
            boolean isPinned = pins.getOldestPinnedRevision() != HistoryPins.NO_REVISION;
            long excessBytes = isPinned ? deletedBytes : getDeletedBytes(RECENT_SAMPLE_COUNT);
            // The limit has grown by a part of what the deletion has freed, so half of it counts as included.
            long addedBytes = limits.keepsDeletedKeys() ? Math.max(0, excessBytes - limits.pinnedBytes() / 2) : 0;
            targetRevision = Math.max(targetRevision, findCompactionTarget(limits.pinnedBytes(), addedBytes));
        }

        if (targetRevision > keys.getRevision()) {
            targetRevision = keys.getRevision();
            if (mayAdvanceRevision) {
                advancePastLargeRevision(Math.min(2 * options.getMinHistoryBytes(), limits.pinnedBytes()));
            }
        }
        if (!pins.getContinuedLists().isEmpty()) {
            targetRevision = Math.min(targetRevision, findLastRevisionOfStep(compactRevision));
        }
        if (targetRevision > compactRevision && log.submit(LogEntry.newBuilder().setCompactRevision(targetRevision))) {
            submittedRevision = targetRevision;
        }
    }

    /** Returns the highest target whose compaction is short enough for {@link ListedRevisions}. The next tick continues. */
    private long findLastRevisionOfStep(long compactRevision) {
        int index = keys.history.findRevision(compactRevision + 1) + ListedRevisions.MAX_COMPACTED_CHANGE_COUNT / 2;
        return index < keys.history.getChangeCount() ? keys.history.getRevision(index) : Long.MAX_VALUE;
    }

    public long getTickDelayMillis() {
        return Math.min(
                getSampleDelayMillis(), retention.getTickDelayMillis(clock.getElapsedMillis(), keys.getRevision()));
    }

    /**
     * Returns the time until the next sample that matters. A history within {@link NamespaceOptions#getMinHistoryBytes}
     * is compacted only by age, so an unchanged namespace needs no sample before an earlier one expires.
     */
    private long getSampleDelayMillis() {
        long compactRevision = Math.max(submittedRevision, keys.getCompactRevision());
        if (samples.isEmpty()
                || Math.min(expiredRevision, retention.getRetainedRevision()) > compactRevision
                || keys.history.getBytesFrom(0) > options.getMinHistoryBytes()) {
            return 0;
        }
        long sampleDelayMillis = nextSampleElapsedMillis - clock.getElapsedMillis();
        if (samples.getLast().revision() != keys.getRevision() || getDeletedBytes(RESUMPTION_SAMPLE_COUNT) > 0) {
            return sampleDelayMillis;
        }
        for (Sample sample : samples) {
            if (sample.revision() > compactRevision) {
                long expiryMillis = sample.elapsedMillis() + options.maxHistoryAgeMillis();
                return Math.max(sampleDelayMillis, expiryMillis - clock.getElapsedMillis());
            }
        }
        return Long.MAX_VALUE;
    }

    /** The current revision cannot be compacted, so without this an idle namespace would never free a large deletion or value. */
    private void advancePastLargeRevision(long maxBytes) {
        long revision = keys.getRevision();
        if (revision > advancedRevision
                && keys.history.getBytesFrom(keys.history.findRevision(revision)) > maxBytes
                && log.submit(LogEntry.newBuilder().setAdvanceRevision(Empty.getDefaultInstance()))) {
            advancedRevision = revision;
        }
    }

    /** Returns by how much the keys have shrunk. Those bytes have only moved into the history, and take no new memory. */
    private long getDeletedBytes(int sampleCount) {
        long peakKeyBytes = unsampledPeakKeyBytes;
        for (int index = Math.max(0, samples.size() - sampleCount); index < samples.size(); index++) {
            peakKeyBytes = Math.max(peakKeyBytes, samples.get(index).peakKeyBytes());
        }
        return peakKeyBytes - getKeyBytes();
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
    }

    /** Returns the revision whose compaction brings the history within the sum of the limits, or 0 if it is within it. */
    private long findCompactionTarget(long maxBytes, long deletedBytes) {
        if (keys.history.getBytesFrom(0) - deletedBytes <= maxBytes) {
            return 0;
        }
        // The margin keeps a busy namespace from logging a compaction on every tick.
        return keys.history.getRevision(keys.history.findSuffix(maxBytes - maxBytes / 8 + deletedBytes) - 1) + 1;
    }
}
