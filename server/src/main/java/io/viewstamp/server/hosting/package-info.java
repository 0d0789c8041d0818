/**
 * Assembles each replica from the {@code replica}, {@code serving} and {@code capacity} packages, and runs it on a
 * {@link io.viewstamp.server.hosting.ReplicaLoop}. That loop runs the replica's messages, requests and timers to completion
 * without locks. Work for another loop is posted to it in batches.
 */
@NullMarked
package io.viewstamp.server.hosting;

import org.jspecify.annotations.NullMarked;
