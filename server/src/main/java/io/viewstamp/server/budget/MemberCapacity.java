package io.viewstamp.server.budget;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.concurrent.TimeUnit;

/** The last report of one node, and how much of its window the local primaries have used. Thread-safe. */
public final class MemberCapacity {
    /** Of a node that is unreachable, has not reported yet, or runs a release without budgets. */
    private static final CapacityReport UNLIMITED = CapacityReport.newBuilder()
            .setLimitBytes(Long.MAX_VALUE)
            .setWindowBytes(Long.MAX_VALUE)
            .setGroupHistoryBytes(Long.MAX_VALUE)
            .build();

    /** A running node renews a used window sooner. A paused one must not delay writes until it counts as failed. */
    private static final long WINDOW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private volatile CapacityReport report = UNLIMITED;
    private volatile boolean reachable = true;
    private long appendedBytes;
    private boolean windowClosed;
    private long closedSinceNanos;

    MemberCapacity() {}

    public CapacityReport getReport() {
        return reachable ? report : UNLIMITED;
    }

    /** Sets the report from a heartbeat. Throws {@link IllegalArgumentException} if it is malformed. */
    public void decodeReport(ByteString bytes) {
        try {
            setReport(bytes.isEmpty() ? UNLIMITED : CapacityReport.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a capacity report of " + bytes.size() + " bytes is malformed", e);
        }
    }

    synchronized void setReport(CapacityReport newReport) {
        report = newReport;
        appendedBytes = 0;
        windowClosed = false;
    }

    public void setReachable(boolean reachable) {
        this.reachable = reachable;
    }

    /** Counts {@code bytes} against the window, and returns false if further writes should wait. */
    public synchronized boolean consumeWindow(long bytes, long nowNanos) {
        appendedBytes += bytes;
        if (appendedBytes < getReport().getWindowBytes()) {
            return true;
        }
        if (!windowClosed) {
            windowClosed = true;
            closedSinceNanos = nowNanos;
        }
        return nowNanos - closedSinceNanos >= WINDOW_TIMEOUT_NANOS;
    }
}
