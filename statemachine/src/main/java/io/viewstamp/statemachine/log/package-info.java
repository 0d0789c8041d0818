/**
 * The service's side of the replicated log: appending entries, applying them in order, and timers that elapse through
 * entries. Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.log;

import org.jspecify.annotations.NullMarked;
