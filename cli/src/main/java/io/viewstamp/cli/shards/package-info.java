/**
 * The commands for shard sets and sessions. {@link io.viewstamp.cli.shards.JoinCommand} runs on the main thread and
 * supervises a {@link io.viewstamp.cli.shards.WorkerProcess}, which the client's callbacks also use.
 */
@NullMarked
package io.viewstamp.cli.shards;

import org.jspecify.annotations.NullMarked;
