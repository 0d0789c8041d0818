/**
 * Moves the proof that a disk is current to other nodes at a clean shutdown, and claims it at the next start. The entry
 * point is {@link io.viewstamp.server.shutdown.WitnessClient}. It runs on the control loop while the node has no
 * transport.
 */
@NullMarked
package io.viewstamp.server.shutdown;

import org.jspecify.annotations.NullMarked;
