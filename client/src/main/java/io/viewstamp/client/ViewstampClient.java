package io.viewstamp.client;

import java.util.concurrent.CompletableFuture;

/** A connection to one cluster. Create one per process and share it between threads. */
public interface ViewstampClient extends AutoCloseable {
    /** Creates a client with default settings. Each argument is HOST:PORT or a comma-separated list of them. */
    static ViewstampClient connect(String... endpoints) {
        return builder().endpoints(endpoints).build();
    }

    static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Returns a handle without contacting the cluster. Handles of one name share routing and write order. */
    Namespace getNamespace(String name);

    Admin getAdmin();

    /** Returns the present value of {@code counter}, without blocking. */
    long getCount(ClientCounter counter);

    /**
     * Waits for the listeners to release their shards, closes the sessions, so that successors are granted at once, and
     * then the connections. Never fails. If a shard callback hangs and keeps shards, the future completes anyway, and the
     * close continues when that callback returns.
     */
    CompletableFuture<Void> closeAsync();

    @Override
    default void close() {
        try {
            Blocking.call(this::closeAsync);
        } catch (OutcomeUnknownException e) {
            // The wait was interrupted. The interrupt status is set, and closing continues in the background.
        }
    }

    /** Stops leading and drops all connections without informing the cluster. Sessions expire after their TTL. */
    void abort();
}
