/**
 * Assembles the management layer of one node and keeps its replicas in line with the descriptors. Runs on the manager's
 * thread. The entry point is {@link io.viewstamp.management.node.GossipManager}.
 */
@NullMarked
package io.viewstamp.management.node;

import org.jspecify.annotations.NullMarked;
