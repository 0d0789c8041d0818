package io.viewstamp.etcd.call;

import io.viewstamp.etcd.budget.BufferBudget;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the buffers of one loop's connections that have presented no credential. A refusal would also hit the clients
 * that are about to present one, so the connection that holds the most is closed, and among equals the least recently active.
 */
final class UnauthenticatedConnections {
    private static final long MIN_BYTES = 64 * 1024;
    private static final long MAX_BYTES = 1024 * 1024;

    private final BufferBudget budget;
    private final int loopCount;
    private final Map<ClientConnection, Long> bytesByConnection = new LinkedHashMap<>();
    private long totalBytes;

    UnauthenticatedConnections(BufferBudget budget, int loopCount) {
        this.budget = budget;
        this.loopCount = loopCount;
    }

    void setHeldBytes(ClientConnection connection, long heldBytes) {
        removeConnection(connection);
        if (heldBytes == 0) {
            return;
        }
        bytesByConnection.put(connection, heldBytes);
        totalBytes += heldBytes;
        // The other half of the share covers closed connections, until gRPC has ended their calls.
        while (totalBytes > Math.clamp(budget.getGuaranteedShareBytes() / loopCount / 2, MIN_BYTES, MAX_BYTES)) {
            ClientConnection largest = Collections.max(bytesByConnection.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            removeConnection(largest);
            largest.closeChannel();
        }
    }

    private void removeConnection(ClientConnection connection) {
        Long heldBytes = bytesByConnection.remove(connection);
        totalBytes -= heldBytes == null ? 0 : heldBytes;
    }
}
