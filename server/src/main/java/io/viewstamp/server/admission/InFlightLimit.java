package io.viewstamp.server.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Bounds the cost of the writes that one group has dispatched and not yet answered, while they would delay others. The links,
 * WALs and loops of all members serve writes in order, so any other request waits for that much in each. See
 * journal/decisions/tenants.md.
 */
public final class InFlightLimit {
    /** While other groups use the node. */
    static final int MAX_SHARED_WEIGHT = 512;

    /** Writes that take longer wait for a slow disk or link, so they stop counting toward that limit. */
    static final long MAX_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final LongPredicate isNodeShared;
    private final BooleanSupplier areLinksBacklogged;
    private final Runnable capacityListener;
    private long totalWeight;
    private boolean isCapacityAwaited;

    /** Of the requests of the current generation. */
    private long recentWeight;

    private long fullSinceNanos;
    private int generation;

    /**
     * @param isNodeShared receives the current time
     * @param areLinksBacklogged tells whether further writes would only wait in the queues of the links
     * @param capacityListener runs after a response that may have freed the limit
     */
    public InFlightLimit(LongPredicate isNodeShared, BooleanSupplier areLinksBacklogged, Runnable capacityListener) {
        this.isNodeShared = isNodeShared;
        this.areLinksBacklogged = areLinksBacklogged;
        this.capacityListener = capacityListener;
    }

    /** A group without a write in flight always has capacity, so the links' other groups cannot starve it. */
    public boolean hasCapacity(long nowNanos) {
        if (recentWeight >= MAX_SHARED_WEIGHT
                && !(nowNanos - fullSinceNanos < MAX_BLOCKING_NANOS && isNodeShared.test(nowNanos))) {
            recentWeight = 0;
            generation++;
        }
        boolean hasCapacity =
                recentWeight < MAX_SHARED_WEIGHT && (totalWeight == 0 || !areLinksBacklogged.getAsBoolean());
        isCapacityAwaited |= !hasCapacity;
        return hasCapacity;
    }

    public void addRequest(OpenRequest request, long nowNanos) {
        if (recentWeight < MAX_SHARED_WEIGHT) {
            fullSinceNanos = nowNanos;
        }
        totalWeight += request.queueWeight;
        recentWeight += request.queueWeight;
        request.inFlightLimit = this;
        request.limitGeneration = generation;
    }

    void removeRequest(OpenRequest request) {
        totalWeight -= request.queueWeight;
        recentWeight -= request.limitGeneration == generation ? request.queueWeight : 0;
        if (isCapacityAwaited) {
            isCapacityAwaited = false;
            capacityListener.run();
        }
    }
}
