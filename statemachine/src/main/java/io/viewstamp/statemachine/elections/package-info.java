/**
 * Elections, grants and fencing tokens, entered through {@link io.viewstamp.statemachine.elections.Elections}.
 * Replicated state; runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.elections;

import org.jspecify.annotations.NullMarked;
