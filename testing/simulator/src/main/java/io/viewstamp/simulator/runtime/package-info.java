/**
 * Simulated time, processes, event loops and TCP connections. One thread runs them all, in the order that the
 * {@link io.viewstamp.simulator.runtime.Scheduler} derives from a seed.
 */
@NullMarked
package io.viewstamp.simulator.runtime;

import org.jspecify.annotations.NullMarked;
