/**
 * Apache Helix as a peer in {@code bench ownership}: the main classes of its controller, participants and spectators.
 * journal/experiments/ownership-baseline.md has the measurements behind its configuration.
 */
@NullMarked
package io.viewstamp.testkit.helix;

import org.jspecify.annotations.NullMarked;
