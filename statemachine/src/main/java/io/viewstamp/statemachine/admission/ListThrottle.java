package io.viewstamp.statemachine.admission;

import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.ListedRevisions;
import java.util.concurrent.TimeUnit;

/**
 * Slows puts on the primary while the former values that {@link ListedRevisions} keeps for a continued list exceed the
 * group's history limit. The puts may add half of that limit, at a rate that falls with time, so the list never exceeds its
 * own limit. See journal/bugs/list-compacted-under-scattered-writes.md.
 */
final class ListThrottle {
    /** Half of the allowance is available after this time, two thirds after twice this time, and so on. */
    private static final long HALF_ALLOWANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Puts are slowed for this time, and for the time to read the state at {@link #MIN_READ_BYTES_PER_SECOND}. */
    private static final long BASE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final long MIN_READ_BYTES_PER_SECOND = 1 << 20;

    private final ServiceContext context;
    private final KeyStore keys;
    private final HistoryPins pins;
    private boolean isThrottling;
    private boolean hasDelayedLastPut;
    private long startNanos;
    private long startBytes;

    ListThrottle(ServiceContext context, KeyStore keys, HistoryPins pins) {
        this.context = context;
        this.keys = keys;
        this.pins = pins;
    }

    /** Returns false if a put must wait. {@code backlogBytes} is what the unapplied writes may add. */
    boolean admitsPut(long backlogBytes) {
        if (pins.getContinuedLists().isEmpty()) {
            isThrottling = false;
            hasDelayedLastPut = false;
            return true;
        }
        hasDelayedLastPut = !hasRoom(backlogBytes);
        return !hasDelayedLastPut;
    }

    boolean hasDelayedLastPut() {
        return hasDelayedLastPut;
    }

    private boolean hasRoom(long backlogBytes) {
        long limitBytes = context.getHistoryLimits().pinnedBytes();
        long keptBytes = keys.listedRevisions.getHeapBytes();
        if (keptBytes <= limitBytes) {
            isThrottling = false;
            // Only the execution of the backlog shows whether it changes further keys.
            return backlogBytes <= limitBytes - keptBytes;
        }
        long projectedBytes = keys.listedRevisions.estimateBytesAfterCompaction();
        if (!isThrottling) {
            isThrottling = true;
            startNanos = context.getNanoTime();
            startBytes = projectedBytes;
        }
        long elapsedNanos = context.getNanoTime() - startNanos;
        long durationNanos =
                BASE_DURATION_NANOS + TimeUnit.SECONDS.toNanos(keys.getStoredBytes() / MIN_READ_BYTES_PER_SECOND);
        double allowanceBytes = limitBytes / 2.0 * elapsedNanos / (elapsedNanos + HALF_ALLOWANCE_NANOS);
        return elapsedNanos >= durationNanos || projectedBytes + backlogBytes - startBytes <= allowanceBytes;
    }
}
