/**
 * What one replica stores and executes: its log, its checkpoints, and the state machine that
 * {@link io.viewstamp.server.replica.HostedState} holds. Runs on the group's loop; only the decoding of checkpoints does not.
 */
@NullMarked
package io.viewstamp.server.replica;

import org.jspecify.annotations.NullMarked;
