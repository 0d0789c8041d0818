package io.viewstamp.server.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Bounds the cost of the writes that one group has dispatched and not yet answered, while other groups use the node. The links,
 * WALs and loops of all members serve writes in order, so a write of another group waits for that much in each. See
 * journal/decisions/tenants.md.
 */
public final class InFlightLimit {
    static final int MAX_WEIGHT = 512;

    /** Writes that take longer wait for a slow disk or link, so they stop counting. Otherwise that delay would set the rate. */
    static final long MAX_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LongPredicate isNodeShared;
    private final Runnable capacityListener;
    private long weight;
    private long fullSinceNanos;

    /** Only the requests of this generation count. */
    private int generation;

    /** {@code isNodeShared} receives the current time. {@code capacityListener} runs when a response frees a full limit. */
    public InFlightLimit(LongPredicate isNodeShared, Runnable capacityListener) {
        this.isNodeShared = isNodeShared;
        this.capacityListener = capacityListener;
    }

    public boolean hasCapacity(long nowNanos) {
        if (weight < MAX_WEIGHT) {
            return true;
        }
        if (nowNanos - fullSinceNanos < MAX_BLOCKING_NANOS && isNodeShared.test(nowNanos)) {
            return false;
        }
        weight = 0;
        generation++;
        return true;
    }

    public void addRequest(OpenRequest request, long nowNanos) {
        if (weight < MAX_WEIGHT) {
            fullSinceNanos = nowNanos;
        }
        weight += request.queueWeight;
        request.inFlightLimit = this;
        request.limitGeneration = generation;
    }

    void removeRequest(OpenRequest request) {
        if (request.limitGeneration != generation) {
            return;
        }
        weight -= request.queueWeight;
        if (weight < MAX_WEIGHT && weight + request.queueWeight >= MAX_WEIGHT) {
            capacityListener.run();
        }
    }
}
