package io.viewstamp.server.runtime;

import java.io.IOException;
import java.util.function.Function;

/** Accepts and opens connections. */
public interface Network {
    /**
     * Starts to accept connections on the node's port. Called on the control loop.
     *
     * @param handlerFactory creates the handler of an accepted connection; called on the replica loop that the
     *     runtime has chosen for that connection, with that loop as its argument
     */
    Listener listen(Function<EventLoop, ConnectionHandler> handlerFactory) throws IOException;

    /**
     * Resolves {@code address} (HOST:PORT) without blocking {@code loop}, and connects. Called on {@code loop}. The
     * handler receives {@link ConnectionHandler#onOpen} or {@link ConnectionHandler#onClosed} within a bounded time.
     */
    void connect(EventLoop loop, String address, ConnectionHandler handler);

    /** Like {@link #connect}, but tries the addresses of a name in random order, since each may be another node's. */
    default void connectToAny(EventLoop loop, String address, ConnectionHandler handler) {
        connect(loop, address, handler);
    }

    /** While {@code limited}, only a fixed number of clients start their TLS handshake. Any thread may call it. */
    default void setClientHandshakesLimited(boolean limited) {}

    /** Returns true if further clients wait for the end of {@link #setClientHandshakesLimited}. */
    default boolean isClientHandshakeLimitReached() {
        return false;
    }

    /** Returns true if connections use TLS. */
    default boolean hasTls() {
        return false;
    }

    /** An open port. */
    interface Listener {
        /** Refuses further connections, and leaves the accepted ones open. Called on the control loop. */
        void close();
    }
}
