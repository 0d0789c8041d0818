package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;

import io.viewstamp.client.core.runtime.ClientRuntime;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares the congestion window of one connection among its namespaces, in turn. The window follows the delay in the
 * network, where a node cannot refuse a request and a renewal cannot overtake one.
 *
 * <p>Below one batch, the window becomes an interval between batches. No limit on requests in flight can slow down
 * thousands of connections with one request each, which keep a saturated link dropping packets. See journal/experiments/scale.md.
 */
public final class SendScheduler {
    /** Below Linux's minimum retransmission timeout, which is what a lost packet costs a connection with few requests. */
    private static final long TARGET_DELAY_NANOS = 150 * MILLISECOND_NANOS;

    /** A call this soon after a batch or a response is sent at once, so a caller that waits for each is never delayed. */
    private static final long BATCH_DURATION_NANOS = 2 * MILLISECOND_NANOS;

    private static final int BYTES_PER_WEIGHT = 2048;

    private final ClientRuntime runtime;
    private final CongestionWindow window = new CongestionWindow(TARGET_DELAY_NANOS, 1);
    private final Set<Runnable> waitingSenders = new LinkedHashSet<>();
    private @Nullable Runnable currentSender;
    private int inFlightWeight;
    private int meanResponseBytes;
    private long batchEndNanos;
    private long nextBatchNanos;

    public SendScheduler(ClientRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns true if one request may be sent now. Otherwise runs {@code sender} later; an interval ends at {@code latestNanos}. */
    @SuppressWarnings("ReferenceEquality")
    public boolean tryAcquireTurn(Runnable sender, long latestNanos, long nowNanos) {
        if (sender == currentSender || (waitingSenders.isEmpty() && hasCapacity(nowNanos))) {
            currentSender = null;
            if (nowNanos >= nextBatchNanos) {
                startBatch(nowNanos);
            }
            return true;
        }
        waitingSenders.add(sender);
        nextBatchNanos = Math.min(nextBatchNanos, latestNanos);
        if (!isWindowFull(nowNanos)) {
            runtime.wakeAt(nextBatchNanos);
        }
        return false;
    }

    /** False while the window is at least as large as at the start. Requests that fill it may then just be waiting in the node. */
    public boolean isCongested(long nowNanos) {
        return window.getSize(nowNanos) < CongestionWindow.INITIAL_SIZE;
    }

    private void startBatch(long nowNanos) {
        double batchesPerWindow = CongestionWindow.BATCH_SIZE / window.getSize(nowNanos);
        batchEndNanos = nowNanos + BATCH_DURATION_NANOS;
        nextBatchNanos = nowNanos + (long) (TARGET_DELAY_NANOS * Math.max(0, batchesPerWindow - 1));
    }

    private boolean isWindowFull(long nowNanos) {
        return hasBatchInFlight() && inFlightWeight >= window.getSize(nowNanos);
    }

    private boolean hasCapacity(long nowNanos) {
        return !isWindowFull(nowNanos) && (nowNanos < batchEndNanos || nowNanos >= nextBatchNanos);
    }

    /** Returns the weight of the request, which includes that of a typical response. */
    public int recordSend(int requestBytes) {
        int weight = 1 + (requestBytes + meanResponseBytes) / BYTES_PER_WEIGHT;
        inFlightWeight += weight;
        return weight;
    }

    public void recordResponse(int weight, int responseBytes, long networkDelayNanos, long sentNanos, long nowNanos) {
        window.recordDelay(networkDelayNanos, sentNanos, weight, inFlightWeight, nowNanos);
        meanResponseBytes += (responseBytes - meanResponseBytes) / CongestionWindow.BATCH_SIZE;
        batchEndNanos = nowNanos + BATCH_DURATION_NANOS;
    }

    public void releaseWeight(int weight) {
        inFlightWeight -= weight;
    }

    public boolean hasRequestsInFlight() {
        return inFlightWeight > 0;
    }

    public boolean hasBatchInFlight() {
        return inFlightWeight >= CongestionWindow.BATCH_SIZE;
    }

    /** Keeps the window: the connection may have failed because of congestion, which resending everything would renew. */
    public void onDisconnected() {
        inFlightWeight = 0;
        waitingSenders.clear();
    }

    /** Called after each response, and by the timer. */
    public void resumeSenders(long nowNanos) {
        while (!waitingSenders.isEmpty() && hasCapacity(nowNanos)) {
            Runnable sender = waitingSenders.iterator().next();
            waitingSenders.remove(sender);
            currentSender = sender;
            sender.run();
            currentSender = null;
        }
        if (!waitingSenders.isEmpty() && !isWindowFull(nowNanos)) {
            runtime.wakeAt(nextBatchNanos);
        }
    }
}
