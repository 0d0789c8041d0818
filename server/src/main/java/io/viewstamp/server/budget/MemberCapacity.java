package io.viewstamp.server.budget;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.DeletionStep;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The last report of one node, and how much of its window the local primaries have used. Thread-safe. */
public final class MemberCapacity {
    /** Of a node that is unreachable, has not reported yet, or runs a release without budgets. */
    private static final CapacityReport UNLIMITED = CapacityReport.newBuilder()
            .setLimitBytes(Long.MAX_VALUE)
            .setWindowBytes(Long.MAX_VALUE)
            .setGroupHistoryBytes(Long.MAX_VALUE)
            .build();

    /** A node under pressure reports sooner. A paused one must not delay writes until it counts as failed. */
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Small writes may add this much to each window, so that a bulk load does not starve them. */
    private static final long ALLOWANCE_BYTES = 80 * 1024;

    /** The total for each {@link DeletionStep} while the node is overcommitted because no checkpoint fits on its disk. */
    static final long DELETION_ALLOWANCE_BYTES = 256 * 1024;

    private final boolean isLocal;
    private final TokenBucket window = new TokenBucket();
    private final TokenBucket allowance = new TokenBucket();
    private final Map<DeletionStep, Long> deletionBytesByStep = new EnumMap<>(DeletionStep.class);
    private volatile CapacityReport report = UNLIMITED;
    private volatile boolean reachable = true;
    private boolean isReportUsed;
    private long firstUseNanos;

    MemberCapacity(boolean isLocal) {
        this.isLocal = isLocal;
    }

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
        isReportUsed = false;
        if (!newReport.getPressure().getIsOvercommitted()) {
            deletionBytesByStep.clear();
        }
    }

    public boolean isReachable() {
        return reachable;
    }

    public void setReachable(boolean reachable) {
        this.reachable = reachable;
    }

    /** Returns false if this node is unreachable or overcommitted, or if no short wait would open its window. */
    public boolean canFollowLog() {
        return reachable && !cannotFreeLog() && !isOvercommitted();
    }

    public boolean isOvercommitted() {
        return getReport().getPressure().getIsOvercommitted();
    }

    /** Returns false if this node is overcommitted, unless a deletion of {@code bytes} may let its checkpoint fit on its disk. */
    public synchronized boolean admitsDeletion(DeletionStep step, long bytes) {
        MemoryPressure pressure = getReport().getPressure();
        return !pressure.getIsOvercommitted()
                || (pressure.getLacksDiskSpace()
                        && deletionBytesByStep.getOrDefault(step, 0L) + bytes <= DELETION_ALLOWANCE_BYTES);
    }

    public synchronized void chargeDeletion(DeletionStep step, long bytes) {
        deletionBytesByStep.merge(step, bytes, Long::sum);
    }

    public boolean cannotFreeLog() {
        return getReport().getPressure().getCannotFreeLog();
    }

    /** Returns false if a write should wait. One that may pass can exceed the window, which then stays closed longer. */
    public synchronized boolean isWindowOpen(boolean isSmallWrite, long nowNanos) {
        if (!isReportUsed) {
            isReportUsed = true;
            firstUseNanos = nowNanos;
        }
        CapacityReport current = getReport();
        MemoryPressure.Level level = current.getPressure().getLevel();
        boolean isOverdue = nowNanos - firstUseNanos >= REPORT_TIMEOUT_NANOS;
        // A backup drops the entries that it has no memory for, but the primary's own node cannot.
        window.refill(isLocal && isOverdue ? 0 : current.getWindowBytes(), nowNanos);
        allowance.refill(ALLOWANCE_BYTES, nowNanos);
        return window.isOpen()
                || (isOverdue && !isLocal && level != MemoryPressure.Level.NORMAL)
                || (isSmallWrite && level != MemoryPressure.Level.EXHAUSTED && allowance.isOpen());
    }

    /** Follows a call of {@link #isWindowOpen} that returned true. */
    public synchronized void chargeWrite(long bytes, boolean isSmallWrite) {
        if (window.isOpen()) {
            window.charge(bytes);
        } else if (isSmallWrite && allowance.isOpen()) {
            allowance.charge(bytes);
        }
    }
}
