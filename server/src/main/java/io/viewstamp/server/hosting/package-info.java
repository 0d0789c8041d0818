/**
 * The lifecycle of a node's replicas, entered through {@link io.viewstamp.server.hosting.ReplicaLoop}. Each replica
 * belongs to one loop, which runs its messages, requests and timers to completion without locks. Work for another loop
 * is posted to it in batches.
 */
@NullMarked
package io.viewstamp.server.hosting;

import org.jspecify.annotations.NullMarked;
