package io.viewstamp.statemachine.admission;

import io.viewstamp.statemachine.ServiceContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The client ids that this primary has issued without a log entry. The entry of a client's first write registers its id.
 * Only this primary knows the id and it logs it once, so an evicted client is never registered again. A client whose id is
 * lost gets CLIENT_EVICTED, and none of its writes has executed.
 */
public final class DeferredRegistrations {
    private static final int MAX_CLIENT_COUNT = 4096;

    /** Exceeds every op-number, which is the id of a logged registration. */
    private static final long MIN_CLIENT_ID = 1L << 62;

    private final ServiceContext context;

    /** Oldest first. */
    private final LongLinkedOpenHashSet clientIds = new LongLinkedOpenHashSet(0);

    public DeferredRegistrations(ServiceContext context) {
        this.context = context;
    }

    /** Returns a new id. It is random, because a deposed primary issues ids too. */
    public long addClient() {
        if (clientIds.size() >= MAX_CLIENT_COUNT) {
            clientIds.removeFirstLong();
        }
        long clientId = context.getRandom().nextLong(MIN_CLIENT_ID, Long.MAX_VALUE);
        clientIds.add(clientId);
        return clientId;
    }

    public boolean containsClient(long clientId) {
        return clientId >= MIN_CLIENT_ID && clientIds.contains(clientId);
    }

    public void removeClient(long clientId) {
        clientIds.remove(clientId);
    }
}
