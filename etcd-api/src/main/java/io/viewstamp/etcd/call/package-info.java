/** The gRPC calls and connections of one event loop, their memory accounting, and etcd's errors. */
@NullMarked
package io.viewstamp.etcd.call;

import org.jspecify.annotations.NullMarked;
