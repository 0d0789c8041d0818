/**
 * The scenario {@code random-faults}, whose entry point is {@link io.viewstamp.testkit.scenario.faults.RandomFaults}.
 * Each fault runs on its own thread from injection to removal, so the classes that inject faults are thread-safe.
 */
@NullMarked
package io.viewstamp.testkit.scenario.faults;

import org.jspecify.annotations.NullMarked;
