/**
 * Chooses the members of groups and changes them one step at a time. Runs on the manager's thread. The entry point is
 * {@link io.viewstamp.management.placement.MoveCoordinator}.
 */
@NullMarked
package io.viewstamp.management.placement;

import org.jspecify.annotations.NullMarked;
