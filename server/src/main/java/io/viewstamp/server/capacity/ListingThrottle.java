package io.viewstamp.server.capacity;

import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryPins;
import java.util.concurrent.TimeUnit;

/**
 * Lets a paged list or a backup finish on a nearly full node, which keeps little history: once the list needs half of the group's
 * limit, the primary slows the writes and compacts nothing that the list needs. A slow list loses this protection, because
 * a reader must not delay writes without a bound.
 *
 * <p>While no member is nearly full, writes have priority: the list may exceed the limit for a few seconds, in which they
 * keep a far higher rate.
 */
final class ListingThrottle {
    /** The time in which the second half of the limit may be written. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The protection lasts for the grace, and for the time to read the whole state at this rate. */
    private static final long MIN_READ_BYTES_PER_SECOND = 1 << 20;

    private static final int EXCESS_WINDOW_DIVISOR = 4;

    /** The duration of the protection while no member is nearly full. */
    private static final long SHORT_GRACE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Between two short protections, so that successive lists do not slow the writes without a bound. */
    private static final long SHORT_GRACE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The interval after a short protection that caused retries. It exceeds the default timeout of a write. */
    private static final long SHORT_GRACE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long throttlingRevision = HistoryPins.NO_REVISION;
    private long deadlineNanos;
    private boolean isProtecting;
    private long limitBytes;
    private long listedBytes;

    // Of the protection while no member is nearly full.
    private long shortGraceRevision = HistoryPins.NO_REVISION;
    private long shortGraceDeadlineNanos;
    private long lastShortGraceNanos;
    private long shortGraceIntervalNanos = SHORT_GRACE_INTERVAL_NANOS;
    private boolean isInShortGrace;

    /**
     * @param historyLimitBytes what the group may keep for its readers at present
     * @param hasNearlyFullMember if false, a list is protected only for {@link #SHORT_GRACE_NANOS}
     */
    void update(GroupService service, long historyLimitBytes, boolean hasNearlyFullMember, long nowNanos) {
        limitBytes = historyLimitBytes;
        listedBytes = service.getListedHistoryBytes();
        isProtecting = false;
        isInShortGrace = false;
        if (listedBytes <= limitBytes / 2) {
            return;
        }
        long revision = service.getHistoryPins().getOldestListingRevision();
        if (!hasNearlyFullMember) {
            updateShortGrace(revision, nowNanos);
            return;
        }
        if (revision != throttlingRevision) {
            throttlingRevision = revision;
            deadlineNanos = nowNanos
                    + GRACE_NANOS
                    + TimeUnit.SECONDS.toNanos(service.getStateBytes() / MIN_READ_BYTES_PER_SECOND);
        }
        // The limit shrinks when other groups write, and the writes in flight exceed it.
        isProtecting =
                nowNanos - deadlineNanos < 0 && (listedBytes - WriteSizes.MAX_ORDINARY_WRITE_BYTES) / 2 <= limitBytes;
    }

    private void updateShortGrace(long revision, long nowNanos) {
        // A compaction leaves seven eighths of the limit.
        if (listedBytes <= limitBytes - limitBytes / 8) {
            return;
        }
        if (shortGraceRevision == HistoryPins.NO_REVISION
                || (revision != shortGraceRevision && nowNanos - lastShortGraceNanos >= shortGraceIntervalNanos)) {
            shortGraceIntervalNanos = SHORT_GRACE_INTERVAL_NANOS;
            shortGraceDeadlineNanos = nowNanos + SHORT_GRACE_NANOS;
        }
        shortGraceRevision = revision;
        isInShortGrace = nowNanos - shortGraceDeadlineNanos < 0 && listedBytes - limitBytes <= getMaxExcessBytes();
        lastShortGraceNanos = isInShortGrace ? nowNanos : lastShortGraceNanos;
    }

    boolean isInShortGrace() {
        return isInShortGrace;
    }

    /** A write has waited too long for {@link #getWindowBytes}. Its retry must not wait for the next list too. */
    void onWriteRefused() {
        if (isInShortGrace) {
            shortGraceIntervalNanos = SHORT_GRACE_BACKOFF_NANOS;
        }
    }

    /** Returns by how much the history may exceed the limit within {@link #SHORT_GRACE_NANOS}. */
    private long getMaxExcessBytes() {
        return limitBytes + Math.min(limitBytes, WriteSizes.MAX_ORDINARY_WRITE_BYTES);
    }

    /** Returns {@link HistoryPins#NO_REVISION} if no list is protected. */
    long getProtectedRevision() {
        if (isInShortGrace) {
            return shortGraceRevision;
        }
        return isProtecting ? throttlingRevision : HistoryPins.NO_REVISION;
    }

    /** Returns the maximum value if no list is protected. */
    long getWindowBytes() {
        if (isInShortGrace) {
            return 1 + getMaxExcessBytes() / (SHORT_GRACE_NANOS / MemoryLedger.UPDATE_INTERVAL_NANOS);
        }
        long windowBytes = limitBytes / 2 / (GRACE_NANOS / MemoryLedger.UPDATE_INTERVAL_NANOS);
        return isProtecting ? 1 + windowBytes / (listedBytes > limitBytes ? EXCESS_WINDOW_DIVISOR : 1) : Long.MAX_VALUE;
    }

    /** A window admits a write of any size every second, so a large one must also fit into the limit. */
    boolean admitsLargeWrite(long costBytes) {
        return !isProtecting || listedBytes + costBytes <= limitBytes;
    }
}
