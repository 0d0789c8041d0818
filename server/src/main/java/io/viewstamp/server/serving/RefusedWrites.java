package io.viewstamp.server.serving;

import io.viewstamp.protocol.Failure;
import io.viewstamp.server.admission.WriteNumbers;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The numbered writes that were refused as overloaded and not sent again yet. The later writes of their clients would
 * fail as out of order, but only after they had used the log and the window that the retry needs.
 */
final class RefusedWrites {
    private static final int MAX_CLIENT_COUNT = 16_384;

    private record RefusedWrite(long requestNumber, Failure refusal) {}

    private final Map<Long, RefusedWrite> writesByClientId = new HashMap<>(0);

    /** Keeps an earlier refused write of the same client, which {@code request} follows. */
    void addWrite(ClientRequest request, Failure refusal) {
        WriteNumbers numbers = WriteNumbers.of(request);
        if (numbers.clientId() != 0 && findRefusal(request) == null && writesByClientId.size() < MAX_CLIENT_COUNT) {
            writesByClientId.put(numbers.clientId(), new RefusedWrite(numbers.requestNumber(), refusal));
        }
    }

    /**
     * Returns the refusal of the write that {@code request} follows. Forgets it if {@code request} is its retry, or shows
     * that the client has given it up.
     */
    @Nullable
    Failure findRefusal(ClientRequest request) {
        if (writesByClientId.isEmpty()) {
            return null;
        }
        WriteNumbers numbers = WriteNumbers.of(request);
        RefusedWrite refused = writesByClientId.get(numbers.clientId());
        if (refused == null || numbers.requestNumber() < refused.requestNumber()) {
            return null;
        }
        if (numbers.requestNumber() == refused.requestNumber()
                || numbers.lowestPendingNumber() > refused.requestNumber()) {
            writesByClientId.remove(numbers.clientId());
            return null;
        }
        return refused.refusal();
    }

    void clear() {
        writesByClientId.clear();
    }
}
