/**
 * The replicas of a node and the requests to them, entered through {@link io.viewstamp.server.hosting.NodeInstance}.
 * Each replica belongs to one loop, which runs its messages, requests and timers to completion without locks. Work for
 * another loop is posted to it in batches.
 */
@NullMarked
package io.viewstamp.server.hosting;

import org.jspecify.annotations.NullMarked;
