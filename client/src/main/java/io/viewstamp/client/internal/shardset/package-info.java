/**
 * Reads, observes and administers shard sets without joining them. A stream is confined to the client loop, and its
 * table to its listener executor. The entry points are {@code ShardOwnersStream} and {@code DefaultShardSetAdmin}.
 */
@NullMarked
package io.viewstamp.client.internal.shardset;

import org.jspecify.annotations.NullMarked;
