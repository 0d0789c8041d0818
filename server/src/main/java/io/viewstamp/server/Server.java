package io.viewstamp.server;

import java.io.IOException;

/** A node on real threads, sockets and files. Several may run in one JVM. */
public final class Server implements AutoCloseable {
    private Server() {}

    /** Returns once the node accepts connections. */
    @SuppressWarnings("DoNotCallSuggester")
    public static Server start(ServerOptions options) throws IOException {
        throw new IOException("node " + options.identity().name() + " cannot start: the node is not implemented");
    }

    /** Hands this node's primaries to other members, then stops. */
    @Override
    public void close() {}
}
