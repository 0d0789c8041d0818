/**
 * Shard sets, their workers and the recorded assignment of shards, entered through
 * {@link io.viewstamp.statemachine.shards.ShardSets}. Replicated state; runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.shards;

import org.jspecify.annotations.NullMarked;
