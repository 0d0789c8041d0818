package io.viewstamp.server.budget;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.ResourceBudget;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The budgets of one node, which outlive a reopening of its storage. Thread-safe. */
public final class NodeBudget {
    /** The heap of an idle connection of the etcd API. A native one takes less than half. */
    static final int CONNECTION_BYTES = 9 * 1024;

    private final ResourceLimits limits;
    private final ResourceBudget buffers;
    private final ResourceBudget sendBuffers;
    private final ResourceBudget connections;
    private final ConnectionBudget connectionsByHost;

    private final Supplier<DiskSpace> diskProbe;
    private final LongSupplier poolProbe;
    private final HeapCorrection correction;

    /** Creates budgets without a limit of the disk. */
    public NodeBudget(String nodeName, ResourceLimits limits) {
        this(nodeName, limits, () -> DiskSpace.UNLIMITED);
    }

    /** Creates budgets whose disk is measured by {@code diskProbe}, which may block. */
    public NodeBudget(String nodeName, ResourceLimits limits, Supplier<DiskSpace> diskProbe) {
        this(nodeName, limits, diskProbe, () -> HeapCorrection.NO_MEASUREMENT, () -> 0);
    }

    /**
     * Creates budgets that also measure the process, which simulated nodes share.
     *
     * @param heapProbe see {@link HeapCorrection#createProbe}
     * @param poolProbe returns the size of the pool of unused chunks
     */
    public NodeBudget(
            String nodeName,
            ResourceLimits limits,
            Supplier<DiskSpace> diskProbe,
            LongSupplier heapProbe,
            LongSupplier poolProbe) {
        this.poolProbe = poolProbe;
        this.diskProbe = diskProbe;
        MemoryPlan emptyPlan = new MemoryPlan(limits.heapBytes(), ReplicaUsage.NONE, Long.MAX_VALUE);
        correction = new HeapCorrection(heapProbe, emptyPlan.getThrottleBytes());

        this.limits = limits;
        buffers = new ResourceBudget("buffer_bytes", nodeName, limits.bufferBytes());
        sendBuffers = new ResourceBudget("send_buffer_bytes", nodeName, limits.sendBufferBytes());
        connections = new ResourceBudget("connections", nodeName, limits.connectionCount());
        connectionsByHost = new ConnectionBudget(connections);
    }

    /** Returns the heap for the buffered requests and responses of all APIs. */
    public ResourceBudget getBuffers() {
        return buffers;
    }

    /** Returns the direct memory for responses that the kernel has not accepted. */
    public ResourceBudget getSendBuffers() {
        return sendBuffers;
    }

    /** Returns the client connections of all APIs. */
    public ResourceBudget getConnections() {
        return connections;
    }

    /** Returns the admission to {@link #getConnections}. */
    public ConnectionBudget getConnectionsByHost() {
        return connectionsByHost;
    }

    /** Blocks. */
    public DiskSpace measureDisk() {
        return diskProbe.get();
    }

    ResourceLimits getLimits() {
        return limits;
    }

    /** The pool shrinks as the accounted heap grows, so it causes no delay or refusal. */
    long getPoolBytes() {
        return poolProbe.getAsLong();
    }

    /** Returns the heap in use that neither {@code accountedBytes} nor the buffers explain. */
    synchronized long updateCorrection(long accountedBytes, long nowNanos) {
        return correction.updateCorrection(accountedBytes + buffers.getUsed() - getBorrowedBufferBytes(), nowNanos);
    }

    /** Returns the buffers in use beyond those that even a full node grants, which are part of the plan's slack. */
    long getBorrowedBufferBytes() {
        return Math.max(0, buffers.getUsed() - Math.ceilDiv(limits.bufferBytes(), 2));
    }

    /** A full node keeps an eighth of its connections, because clients must connect to delete keys. */
    void applyPlan(MemoryPlan plan) {

        buffers.setLimit(Math.clamp(plan.getSpareBytes(), Math.ceilDiv(limits.bufferBytes(), 2), limits.bufferBytes()));
        long addedConnectionCount = plan.getFreeClientBytes(false) / CONNECTION_BYTES;
        connections.setLimit(Math.clamp(
                connections.getUsed() + addedConnectionCount,
                Math.ceilDiv(limits.connectionCount(), 8),
                limits.connectionCount()));
    }
}
