package io.viewstamp.statemachine.admission;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.clients.ClientTable;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.namespace.AllocationLimit;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Bounds the client table on a node that has exhausted its reserve, by logging the removal of the least recently active
 * clients. Needed only below {@code FeatureLevel.MEMORY_ALLOCATIONS}, where {@link AllocationLimit#displaceClients} has no effect.
 */
final class SurplusClientEvictor {
    private static final long LAST_REQUEST_NUMBER = Long.MAX_VALUE - 1;

    private final ClientTable clients;
    private final LogWriter log;

    // When the reserve was last not exhausted.
    private int admittedClientCount;
    private long admittedResultBytes;

    private long lastEvictedClientId;

    SurplusClientEvictor(ClientTable clients, LogWriter log) {
        this.clients = clients;
        this.log = log;
        admitTable();
    }

    private void admitTable() {
        admittedClientCount = clients.getClientCount();
        admittedResultBytes = clients.getResultBytes();
    }

    private boolean hasSurplus(int clientCount, long resultBytes) {
        return (long) Math.max(0, clientCount - admittedClientCount) * HeapSizes.CLIENT_BYTES
                        + resultBytes
                        - admittedResultBytes
                > AllocationLimit.CLIENT_MARGIN_BYTES;
    }

    boolean isIdle() {
        return !hasSurplus(clients.getClientCount(), clients.getResultBytes());
    }

    /** @param isExhausted a member has refused memory for the results, and execution does not bound them */
    void tick(boolean isExhausted) {
        if (!isExhausted) {
            admitTable();
        }
        if (isIdle() || clients.hasClient(lastEvictedClientId)) {
            return;
        }
        LongSet evictedIds = new LongLinkedOpenHashSet();
        long resultBytes = clients.getResultBytes();
        for (int minResultBytes : new int[] {ClientTable.MAX_SMALL_RESULT_BYTES + 1, 1, 0}) {
            for (LongIterator ids = clients.iterateClientIds();
                    hasSurplus(clients.getClientCount() - evictedIds.size(), resultBytes) && ids.hasNext(); ) {
                long clientId = ids.nextLong();
                if (clients.getResultBytes(clientId) >= minResultBytes && evictedIds.add(clientId)) {
                    resultBytes -= clients.getResultBytes(clientId);
                }
            }
        }
        evictedIds.forEach(this::unregisterClient);
    }

    private void unregisterClient(long clientId) {
        if (log.submit(LogEntry.newBuilder()
                .setWrite(Write.newBuilder()
                        .setClientId(clientId)
                        .setRequestNumber(LAST_REQUEST_NUMBER)
                        .setLowestPendingNumber(LAST_REQUEST_NUMBER)
                        .setCommand(Command.newBuilder().setUnregisterClient(Empty.getDefaultInstance()))))) {
            lastEvictedClientId = clientId;
        }
    }
}
