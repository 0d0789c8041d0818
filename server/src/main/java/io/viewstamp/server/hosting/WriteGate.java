package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Write;

/**
 * Rejects the writes that a client has pipelined after a rejected one. They would be replicated and synced, only to
 * fail as out of order. A client's first pending write always passes.
 */
final class WriteGate {
    private long clientId;
    /** The first write that was rejected and has not been sent again, or 0. */
    private long rejectedNumber;

    boolean isBlocked(Write write) {
        return rejectedNumber != 0
                && write.getClientId() == clientId
                && write.getRequestNumber() > rejectedNumber
                && write.getLowestPendingNumber() <= rejectedNumber;
    }

    /** Called for each write that is not blocked. */
    void recordDecision(Write write, boolean admitted) {
        if (!admitted || write.getClientId() == clientId) {
            clientId = write.getClientId();
            rejectedNumber = admitted ? 0 : write.getRequestNumber();
        }
    }
}
