/**
 * Serves etcd's v3 gRPC API by translating each call into native requests, which an embedded client sends to the
 * namespace's primary. The entry point is {@code server.EtcdServer}; every call passes through {@code
 * server.CallRouter}.
 *
 * <p>Each event loop has its own gRPC connections and its own embedded client. A call and all its callbacks run on one
 * loop, so no class of this module uses a lock, and none may block.
 */
@NullMarked
package io.viewstamp.etcd;

import org.jspecify.annotations.NullMarked;
