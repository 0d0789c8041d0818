/**
 * Checks a history against the service's guarantees in near-linear time. The entry point is
 * {@link io.viewstamp.testkit.checker.HistoryChecker}, which checks namespaces in parallel, each on one thread.
 */
@NullMarked
package io.viewstamp.testkit.checker;

import org.jspecify.annotations.NullMarked;
