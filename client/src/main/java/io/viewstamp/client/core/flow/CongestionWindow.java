package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.protocol.Limits;

/**
 * Keeps the delay in one queue near a target, by limiting the requests in flight. A longer delay shrinks the window once
 * per round trip. It grows with each response that has met no queue, and with time, but not beyond twice a size that was used without delay.
 */
public final class CongestionWindow {
    /** So few small requests fit one packet and one system call, and holding them back saves neither. */
    public static final int BATCH_SIZE = 16;

    public static final int MAX_SIZE = 4 * Limits.MAX_PENDING_WRITES_PER_CLIENT;
    private static final double GROWTH_TIME_NANOS = 2.5 * SECOND_NANOS;
    private static final int PROMPT_DELAY_DIVISOR = 5;

    private final long targetDelayNanos;
    private final int minSize;
    private double size;
    private int sizeLimit;
    private long lastUpdateNanos;
    private long lastDecreaseNanos;

    public CongestionWindow(long targetDelayNanos, int minSize, int initialSize) {
        this.size = initialSize;
        this.sizeLimit = initialSize;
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

    /** Records the response to a request that held {@code weight} of {@code inFlightCount}. */
    public void recordDelay(long delayNanos, long sentNanos, int weight, int inFlightCount, long nowNanos) {
        if (delayNanos < targetDelayNanos / PROMPT_DELAY_DIVISOR) {
            sizeLimit = Math.min(MAX_SIZE, Math.max(sizeLimit, 2 * inFlightCount));
            size = Math.min(sizeLimit, size + weight);
        } else if (delayNanos > targetDelayNanos && sentNanos >= lastDecreaseNanos) {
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
