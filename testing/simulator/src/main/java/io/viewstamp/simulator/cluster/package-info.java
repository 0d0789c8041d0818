/**
 * Production nodes on simulated machines, the faults injected into them and the invariants checked on their replicas.
 * The entry point is {@link io.viewstamp.simulator.cluster.Cluster}. Single-threaded.
 */
@NullMarked
package io.viewstamp.simulator.cluster;

import org.jspecify.annotations.NullMarked;
