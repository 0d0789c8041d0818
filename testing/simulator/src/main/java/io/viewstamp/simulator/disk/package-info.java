/**
 * A machine's disk, page cache and tmpfs, with faults. The entry point is
 * {@link io.viewstamp.simulator.disk.SimulatedDisk}. Single-threaded.
 */
@NullMarked
package io.viewstamp.simulator.disk;

import org.jspecify.annotations.NullMarked;
