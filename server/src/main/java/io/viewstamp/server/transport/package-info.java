/**
 * The connections of a node, entered through {@link io.viewstamp.server.transport.Transport}: handshakes, reconnects,
 * flow control and batching. Each connection belongs to one {@link io.viewstamp.server.transport.Loop}. All I/O goes
 * through the injected runtime.
 */
@NullMarked
package io.viewstamp.server.transport;

import org.jspecify.annotations.NullMarked;
