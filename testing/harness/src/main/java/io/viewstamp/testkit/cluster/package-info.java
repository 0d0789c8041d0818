/**
 * A cluster of real node processes on this machine, with process and disk faults.
 *
 * <p>{@link io.viewstamp.testkit.cluster.LocalCluster} is the entry point. Its methods and those of its nodes are
 * thread-safe and block until they have taken effect. Requires Linux with util-linux.
 */
@NullMarked
package io.viewstamp.testkit.cluster;

import org.jspecify.annotations.NullMarked;
