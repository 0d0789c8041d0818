/**
 * Runs node processes for an application's JUnit tests. The entry point is {@link io.viewstamp.junit.ViewstampCluster}.
 * The public classes are thread-safe, and use only the client's methods that have no protobuf or Netty types.
 */
@NullMarked
package io.viewstamp.junit;

import org.jspecify.annotations.NullMarked;
