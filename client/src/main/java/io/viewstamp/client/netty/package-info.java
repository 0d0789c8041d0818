/**
 * The default environment of the client: {@code NettyEnvironment} runs it on one Netty event loop, with epoll if that
 * is on the class path and NIO otherwise. Not for use by applications. Host names are resolved on other threads.
 */
@NullMarked
package io.viewstamp.client.netty;

import org.jspecify.annotations.NullMarked;
