/**
 * The production runtime, entered through {@link io.viewstamp.server.netty.NettyRuntime}: Netty event loops with epoll
 * on Linux and NIO elsewhere. A connection is used on its event loop only.
 */
@NullMarked
package io.viewstamp.server.netty;

import org.jspecify.annotations.NullMarked;
