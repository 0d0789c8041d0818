/**
 * Estimates of the memory and the work of writes that have not executed yet, entered through
 * {@link io.viewstamp.statemachine.cost.WriteCost}.  Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.cost;

import org.jspecify.annotations.NullMarked;
