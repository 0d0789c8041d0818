/**
 * The controlling side of {@code bench ownership}. {@link io.viewstamp.testkit.ownership.WorkerFleet} starts and fails
 * worker processes from one thread, and {@link io.viewstamp.testkit.ownership.ServiceTimeline} evaluates their records.
 */
@NullMarked
package io.viewstamp.testkit.ownership;

import org.jspecify.annotations.NullMarked;
