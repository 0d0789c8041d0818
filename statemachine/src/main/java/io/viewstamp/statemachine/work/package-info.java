/**
 * Budgets and tasks that divide long work into bounded steps of the event loop. A budget never influences a result.
 */
@NullMarked
package io.viewstamp.statemachine.work;

import org.jspecify.annotations.NullMarked;
