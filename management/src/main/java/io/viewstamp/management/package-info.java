/**
 * The public types of the management layer: membership, group descriptors, failure detection and placement for any
 * replication protocol. Nothing here decides anything that safety depends on.
 *
 * <p>The layer performs no I/O and runs on one thread. The entry point is {@link io.viewstamp.management.Manager},
 * which {@code io.viewstamp.management.node.GossipManager} implements.
 */
@NullMarked
package io.viewstamp.management;

import org.jspecify.annotations.NullMarked;
