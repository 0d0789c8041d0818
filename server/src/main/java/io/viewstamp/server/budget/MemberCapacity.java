package io.viewstamp.server.budget;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;

/** The last heartbeat's report of one node. Thread-safe. */
public final class MemberCapacity {
    /** Of a node that is unreachable, or has not reported yet. */
    private static final CapacityReport UNLIMITED = CapacityReport.newBuilder()
            .setLimitBytes(Long.MAX_VALUE)
            .setWindowBytes(Long.MAX_VALUE)
            .setGroupHistoryBytes(Long.MAX_VALUE)
            .build();

    /** The primaries of this many nodes can allocate from one report without exceeding the reported room. */
    private static final int PRIMARY_NODE_COUNT = 16;

    private volatile CapacityReport report = UNLIMITED;
    private volatile boolean isReachable = true;

    /** What the local primaries have allocated since the report without asking the node. */
    private long unconfirmedBytes;

    MemberCapacity() {}

    public CapacityReport getReport() {
        return isReachable ? report : UNLIMITED;
    }

    /** Sets the report from a heartbeat. Throws {@link IllegalArgumentException} if it is malformed. */
    void decodeReport(ByteString bytes) {
        try {
            setReport(bytes.isEmpty() ? UNLIMITED : CapacityReport.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a capacity report of " + bytes.size() + " bytes is malformed", e);
        }
    }

    synchronized void setReport(CapacityReport newReport) {
        report = newReport;
        unconfirmedBytes = 0;
    }

    void setReachable(boolean isReachable) {
        this.isReachable = isReachable;
    }

    public long getFreeBytes() {
        CapacityReport current = getReport();
        return current.getLimitBytes() - current.getUsedBytes();
    }

    /** Returns true if {@code bytes} are so small a part of the node's room that it need not be asked for them. */
    public synchronized boolean tryAllocateUnconfirmed(long bytes) {
        boolean fits = !getReport().getIsRestarting() && unconfirmedBytes + bytes < getFreeBytes() / PRIMARY_NODE_COUNT;
        unconfirmedBytes += fits ? bytes : 0;
        return fits;
    }

    public boolean cannotFreeLog() {
        return getReport().getPressure().getCannotFreeLog();
    }

    /** Returns true if the node slows writes, and has less than half the spare heap that compactions and checkpoints would leave. */
    public boolean lacksSpareHeap() {
        MemoryPressure pressure = getReport().getPressure();
        return pressure.getLevel() != MemoryPressure.Level.NORMAL
                && pressure.getAvailableWriteBytes() < pressure.getMaxWriteBytes() / 2;
    }
}
