/**
 * Production clients that issue seeded requests and record a history. The entry point is
 * {@link io.viewstamp.simulator.workload.Workload}. Single-threaded.
 */
@NullMarked
package io.viewstamp.simulator.workload;

import org.jspecify.annotations.NullMarked;
