/**
 * Sessions: the replicated {@link io.viewstamp.statemachine.sessions.SessionTable}, and the primary's deadlines in
 * {@link io.viewstamp.statemachine.sessions.SessionTimers}. Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.sessions;

import org.jspecify.annotations.NullMarked;
