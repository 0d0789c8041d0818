package io.viewstamp.server.hosting;

import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryPins;
import java.util.concurrent.TimeUnit;

/**
 * Lets a paged list or a backup finish on a nearly full node, which keeps little history: once the list needs half of the group's
 * limit, the primary slows the writes and compacts nothing that the list needs. A slow list loses this protection, because
 * a reader must not delay writes without a bound.
 */
final class ListingThrottle {
    /** The time in which the second half of the limit may be written. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The protection lasts for the grace, and for the time to read the whole state at this rate. */
    private static final long MIN_READ_BYTES_PER_SECOND = 1 << 20;

    private static final int EXCESS_WINDOW_DIVISOR = 4;

    private long throttlingRevision = HistoryPins.NO_REVISION;
    private long deadlineNanos;
    private boolean isProtecting;
    private long limitBytes;
    private long listedBytes;

    /**
     * @param historyLimitBytes what the group may keep for its readers at present
     * @param hasNearlyFullMember if false, no write waits, and a list beyond {@code historyLimitBytes} ends as compacted
     */
    void update(GroupService service, long historyLimitBytes, boolean hasNearlyFullMember, long nowNanos) {
        limitBytes = historyLimitBytes;
        listedBytes = service.getListedHistoryBytes();
        isProtecting = false;
        if (!hasNearlyFullMember || listedBytes <= limitBytes / 2) {
            return;
        }
        long revision = service.getHistoryPins().getOldestListingRevision();
        if (revision != throttlingRevision) {
            throttlingRevision = revision;
            deadlineNanos = nowNanos
                    + GRACE_NANOS
                    + TimeUnit.SECONDS.toNanos(service.getStateBytes() / MIN_READ_BYTES_PER_SECOND);
        }
        // The limit shrinks when other groups write, and the writes in flight exceed it.
        isProtecting = nowNanos - deadlineNanos < 0
                && (listedBytes - GroupCapacity.MAX_ORDINARY_WRITE_BYTES) / 2 <= limitBytes;
    }

    /** Returns {@link HistoryPins#NO_REVISION} if no list is protected. */
    long getProtectedRevision() {
        return isProtecting ? throttlingRevision : HistoryPins.NO_REVISION;
    }

    /** Returns the maximum value if no list is protected. */
    long getWindowBytes() {
        long windowBytes = limitBytes / 2 / (GRACE_NANOS / MemoryLedger.UPDATE_INTERVAL_NANOS);
        return isProtecting ? 1 + windowBytes / (listedBytes > limitBytes ? EXCESS_WINDOW_DIVISOR : 1) : Long.MAX_VALUE;
    }

    /** A window admits a write of any size every second, so a large one must also fit into the limit. */
    boolean admitsLargeWrite(long costBytes) {
        return !isProtecting || listedBytes + costBytes <= limitBytes;
    }
}
