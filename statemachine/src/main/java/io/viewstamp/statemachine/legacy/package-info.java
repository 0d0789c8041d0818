/**
 * Behaviour that only the logs and snapshots of earlier feature levels need. Its results must never change, because
 * stored entries are replayed. Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.legacy;

import org.jspecify.annotations.NullMarked;
