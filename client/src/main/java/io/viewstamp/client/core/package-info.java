/**
 * Routes calls to primaries and retries them: connections, failover, exactly-once writes and deadlines. Not for use by
 * applications.
 *
 * <p>Deterministic and free of I/O. Everything runs on the client loop unless a method says otherwise. Times are
 * nanoseconds since the client's creation. The entry points are {@code ClientCore} and {@code NamespaceChannel}.
 */
@NullMarked
package io.viewstamp.client.core;

import org.jspecify.annotations.NullMarked;
