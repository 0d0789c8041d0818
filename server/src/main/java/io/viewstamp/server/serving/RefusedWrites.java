package io.viewstamp.server.serving;

import io.viewstamp.server.admission.WriteNumbers;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * The numbered writes that were refused as overloaded and not sent again yet. The later writes of their clients would
 * fail as out of order, but only after they had used the log and the window that the retry needs.
 */
final class RefusedWrites {
    private static final int MAX_CLIENT_COUNT = 16_384;

    private final Map<Long, Long> requestNumbersByClientId = new HashMap<>(0);

    void addWrite(ClientRequest request) {
        WriteNumbers numbers = WriteNumbers.of(request);
        if (numbers.clientId() != 0 && requestNumbersByClientId.size() < MAX_CLIENT_COUNT) {
            requestNumbersByClientId.put(numbers.clientId(), numbers.requestNumber());
        }
    }

    /** Forgets the refusal if {@code request} is its retry, or shows that the client has given it up. */
    boolean followsRefusedWrite(ClientRequest request) {
        if (requestNumbersByClientId.isEmpty()) {
            return false;
        }
        WriteNumbers numbers = WriteNumbers.of(request);
        return requestNumbersByClientId.computeIfPresent(
                        numbers.clientId(),
                        (_, refused) -> numbers.lowestPendingNumber() <= refused && refused < numbers.requestNumber()
                                ? refused
                                : null)
                != null;
    }

    void clear() {
        requestNumbersByClientId.clear();
    }
}
