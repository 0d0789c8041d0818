package io.viewstamp.server.budget;

import io.viewstamp.protocol.ResourceBudget;

/** The budgets of one node, which outlive a reopening of its storage. Thread-safe. */
public final class NodeBudget {
    private final ResourceLimits limits;
    private final ResourceBudget buffers;
    private final ResourceBudget sendBuffers;
    private final ResourceBudget connections;

    public NodeBudget(String nodeName, ResourceLimits limits) {
        this.limits = limits;
        buffers = new ResourceBudget("buffer_bytes", nodeName, limits.bufferBytes());
        sendBuffers = new ResourceBudget("send_buffer_bytes", nodeName, limits.sendBufferBytes());
        connections = new ResourceBudget("connections", nodeName, limits.connectionCount());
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

    /** Returns the heap that the history of all groups may use at present. */
    public long getHistoryLimitBytes() {
        return limits.heapBytes() / 4;
    }
}
