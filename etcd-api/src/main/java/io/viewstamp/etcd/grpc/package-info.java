/**
 * The server side of gRPC over HTTP/2, on Netty's frame reader. It handles each call on its connection's event loop and
 * writes a unary response with one buffer. journal/decisions/etcd-api.md gives the reasons.
 */
@NullMarked
package io.viewstamp.etcd.grpc;

import org.jspecify.annotations.NullMarked;
