/**
 * etcd's JSON gateway over HTTP/1.1. {@link io.viewstamp.etcd.gateway.GatewayHandler} turns each request into a call of
 * the gRPC method table, so both have the same rights and limits. Everything runs on the connection's event loop.
 */
@NullMarked
package io.viewstamp.etcd.gateway;

import org.jspecify.annotations.NullMarked;
