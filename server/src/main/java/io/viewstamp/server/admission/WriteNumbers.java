package io.viewstamp.server.admission;

import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.codec.ClientRequest;

/** The position of a write in its client's sequence. The {@code clientId} is 0 for a write without one. */
public record WriteNumbers(long clientId, long requestNumber, long lowestPendingNumber) {
    public static WriteNumbers of(ClientRequest request) {
        if (request instanceof ClientRequest.Put put) {
            return new WriteNumbers(
                    put.write().clientId(),
                    put.write().requestNumber(),
                    put.write().lowestPendingNumber());
        }
        Write write = request.toMessage().getWrite();
        return new WriteNumbers(write.getClientId(), write.getRequestNumber(), write.getLowestPendingNumber());
    }
}
