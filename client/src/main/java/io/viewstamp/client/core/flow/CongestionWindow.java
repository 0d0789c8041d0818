package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.protocol.Limits;

/**
 * Keeps the delay in one queue near a target, by limiting the requests in flight. A longer delay shrinks the window once
 * per round trip. It grows with each response that has met no queue, and with time, but not beyond twice a size that was used within the target.
 */
public final class CongestionWindow {
    /** So few small requests fit one packet and one system call, and holding them back saves neither. */
    public static final int BATCH_SIZE = 16;

    /** What a burst may queue before the first response shows the capacity. */
    static final int INITIAL_SIZE = 128;

    private static final int MAX_SIZE = 4 * Limits.MAX_PENDING_WRITES_PER_CLIENT;
    private static final double GROWTH_TIME_NANOS = 2.5 * SECOND_NANOS;
    private static final int PROMPT_DELAY_DIVISOR = 5;

    private final long targetDelayNanos;
    private final int minSize;
    private double size = INITIAL_SIZE;
    private int sizeLimit = INITIAL_SIZE;
    private long lastUpdateNanos;
    private long lastDecreaseNanos;

    public CongestionWindow(long targetDelayNanos, int minSize) {
        this.targetDelayNanos = targetDelayNanos;
        this.minSize = minSize;
    }

    public double getSize(long nowNanos) {
        if (size < sizeLimit && nowNanos > lastUpdateNanos) {
            size = Math.min(sizeLimit, size * Math.exp((nowNanos - lastUpdateNanos) / GROWTH_TIME_NANOS));
        }
        lastUpdateNanos = Math.max(lastUpdateNanos, nowNanos);
        return size;
    }

    /** Records a response, which adds {@code increment} to the size if it has met no queue. */
    public void recordDelay(long delayNanos, long sentNanos, double increment, int inFlightCount, long nowNanos) {
        if (delayNanos <= targetDelayNanos) {
            sizeLimit = Math.min(MAX_SIZE, Math.max(sizeLimit, 2 * inFlightCount));
            size = delayNanos < targetDelayNanos / PROMPT_DELAY_DIVISOR ? Math.min(sizeLimit, size + increment) : size;
        } else if (sentNanos >= lastDecreaseNanos) {
            // A window that is hardly used takes three steps to fall below a batch, so one lost packet delays no call.
            double usedSize = Math.min(getSize(nowNanos), inFlightCount);
            double halvedSize = Math.min(size / 2, 2 * BATCH_SIZE);
            decreaseSize(Math.max(minSize, Math.max(halvedSize, usedSize * targetDelayNanos / delayNanos)), nowNanos);
        }
    }

    /** The window grows again from {@code resumeNanos}, which may be in the future. */
    public void decreaseSize(double newSize, long resumeNanos) {
        size = Math.min(getSize(resumeNanos), newSize);
        lastDecreaseNanos = resumeNanos;
    }
}
