/**
 * The connections to nodes: handshake, request ids and failure detection. The entry point is {@code ConnectionPool}.
 * Runs on the client loop.
 */
@NullMarked
package io.viewstamp.client.core.connection;

import org.jspecify.annotations.NullMarked;
