/**
 * Decides on the primary where shards go, entered through {@link io.viewstamp.statemachine.planner.PlanScheduler}.
 * Nothing here is replicated, so a change needs no feature level. Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.planner;

import org.jspecify.annotations.NullMarked;
