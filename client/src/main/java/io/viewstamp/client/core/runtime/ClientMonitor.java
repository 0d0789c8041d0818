package io.viewstamp.client.core.runtime;

import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.ConnectionListener;
import io.viewstamp.client.ConnectionState;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the application can observe of a client: counters, changes of the connection state, and one log line per outage. */
public final class ClientMonitor {
    private static final Logger LOG = LoggerFactory.getLogger("io.viewstamp.client.ViewstampClient");

    private final AtomicLongArray counts = new AtomicLongArray(ClientCounter.values().length);
    private final Set<String> disconnectedNamespaces = new HashSet<>();
    private ConnectionListener listener = (namespace, state) -> {};

    ClientMonitor() {}

    /** Call before the client is shared. {@code listener} runs on the loop, and must not call the client. */
    public void setListener(ConnectionListener listener) {
        this.listener = listener;
    }

    /** Callable from any thread. */
    @SuppressWarnings("EnumOrdinal")
    public long getCount(ClientCounter counter) {
        return counts.get(counter.ordinal());
    }

    /** Callable from any thread. */
    @SuppressWarnings("EnumOrdinal")
    public void incrementCount(ClientCounter counter) {
        counts.incrementAndGet(counter.ordinal());
    }

    public void onConnected(String namespace) {
        if (disconnectedNamespaces.contains(namespace)) {
            // Another namespace may never be used again, and must not hide the next outage.
            disconnectedNamespaces.clear();
            LOG.info("Namespace '{}' is available again", namespace);
        }
        listener.onStateChanged(namespace, ConnectionState.CONNECTED);
    }

    public void onDisconnected(String namespace, String errorMessage) {
        incrementCount(ClientCounter.OUTAGES);
        if (disconnectedNamespaces.isEmpty()) {
            LOG.warn("Namespace '{}' is unavailable, and the client keeps trying: {}", namespace, errorMessage);
        }
        disconnectedNamespaces.add(namespace);
        listener.onStateChanged(namespace, ConnectionState.DISCONNECTED);
    }
}
