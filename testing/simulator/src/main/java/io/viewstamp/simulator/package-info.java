/**
 * Deterministic simulation of whole clusters, entered through {@link io.viewstamp.simulator.Main} or
 * {@link io.viewstamp.simulator.Simulation}. A seed runs on one thread; seeds share nothing and run in parallel.
 */
@NullMarked
package io.viewstamp.simulator;

import org.jspecify.annotations.NullMarked;
