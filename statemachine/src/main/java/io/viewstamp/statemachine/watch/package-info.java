/**
 * A member's streams of key changes, leaders, grants and shard owners, entered through
 * {@link io.viewstamp.statemachine.watch.StreamTable}. Not replicated; runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.watch;

import org.jspecify.annotations.NullMarked;
