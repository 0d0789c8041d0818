/**
 * The memory and disk accounting of one replica ({@link io.viewstamp.server.capacity.GroupBudget}), and the admission of a
 * primary's writes by its members' reports ({@link io.viewstamp.server.capacity.GroupCapacity}). Runs on the group's loop.
 */
@NullMarked
package io.viewstamp.server.capacity;

import org.jspecify.annotations.NullMarked;
