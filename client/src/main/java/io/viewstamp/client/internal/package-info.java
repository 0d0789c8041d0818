/**
 * Implements the public API on top of the routing core: keys, sessions, elections, shard sets, watches and backups.
 * Not for use by applications. State belongs to the client loop unless a field is volatile or atomic. The entry point
 * is {@code DefaultClient}.
 */
@NullMarked
package io.viewstamp.client.internal;

import org.jspecify.annotations.NullMarked;
