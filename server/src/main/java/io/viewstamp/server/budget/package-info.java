/**
 * Accounts for the memory, disk and connections of a node. The entry point is {@link
 * io.viewstamp.server.budget.NodeBudget}; each class names the threads that may call it.
 */
@NullMarked
package io.viewstamp.server.budget;

import org.jspecify.annotations.NullMarked;
