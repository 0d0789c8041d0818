package io.viewstamp.server.transport;

import io.viewstamp.protocol.ResourceBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The frames that wait for a peer connection, for space in its buffer or for its rate limit. */
final class SendQueue {
    static final long UNLIMITED_RATE = 0;

    /** The credit that an idle connection can save up; covers the granularity of timers. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int FRAME_OVERHEAD_BYTES = 32;

    /** A queue below this size ignores the budget, so that a slow peer cannot make others lose messages. */
    private static final int GUARANTEED_BYTES = 256 * 1024;

    private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
    private final int maxQueueBytes;
    private final ResourceBudget budget;
    private final long bytesPerSecond;
    private long queuedBytes;
    private long nextSendNanos;

    /** @param budget is shared by all queues of the node */
    SendQueue(int maxQueueBytes, ResourceBudget budget, long bytesPerSecond, long nowNanos) {
        this.budget = budget;
        this.maxQueueBytes = maxQueueBytes;
        this.bytesPerSecond = bytesPerSecond;
        this.nextSendNanos = nowNanos;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    /** Returns true if a new frame need not pass through this queue. */
    boolean canBypass() {
        return frames.isEmpty() && bytesPerSecond == UNLIMITED_RATE;
    }

    /** Copies the frame, or returns false if the queue is full. A frame of any size fits into a queue that is not full. */
    boolean offer(byte[] buffer, int offset, int length) {
        // State transfer, which has the rate limit, already fits its windows into the free memory.
        boolean exceedsBudget = bytesPerSecond == UNLIMITED_RATE
                && queuedBytes >= GUARANTEED_BYTES
                && budget.getUsed() >= budget.getLimit();
        if (queuedBytes >= maxQueueBytes || exceedsBudget) {
            return false;
        }
        frames.add(Arrays.copyOfRange(buffer, offset, offset + length));
        addBytes(length + FRAME_OVERHEAD_BYTES);
        return true;
    }

    /** Returns how long the rate limit holds back the next frame. */
    long getDelayNanos(long nowNanos) {
        return Math.max(0, nextSendNanos - nowNanos);
    }

    byte[] remove(long nowNanos) {
        byte[] frame = frames.remove();
        addBytes(-frame.length - FRAME_OVERHEAD_BYTES);
        if (bytesPerSecond != UNLIMITED_RATE) {
            long creditNanos = Math.min(nowNanos - nextSendNanos, MAX_BURST_NANOS);
            nextSendNanos = nowNanos - creditNanos + TimeUnit.SECONDS.toNanos(frame.length) / bytesPerSecond;
        }
        return frame;
    }

    void clear() {
        frames.clear();
        addBytes(-queuedBytes);
    }

    private void addBytes(long bytes) {
        queuedBytes += bytes;
        budget.acquire(bytes);
    }
}
