/**
 * The network fault proxy. Each node advertises a proxy address, so peer, gossip and client connections all pass
 * through it.
 *
 * <p>{@link io.viewstamp.testkit.proxy.FaultProxy} is the thread-safe entry point. It controls child processes,
 * each of which runs one {@code ProxyServer}. Both sockets of a proxied connection belong to one event loop.
 */
@NullMarked
package io.viewstamp.testkit.proxy;

import org.jspecify.annotations.NullMarked;
