/**
 * The worker side of shard sets: joins, grants, and the callbacks of a shard listener. State belongs to the client loop
 * unless a field is volatile or atomic. The entry point is {@code ShardMemberships}.
 */
@NullMarked
package io.viewstamp.client.internal.worker;

import org.jspecify.annotations.NullMarked;
