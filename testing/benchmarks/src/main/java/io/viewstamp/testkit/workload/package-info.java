/**
 * Describes load without generating it. A {@link io.viewstamp.testkit.workload.Workload} and a seed determine a
 * {@link io.viewstamp.testkit.workload.LoadPlan}, which every generator process computes alike. All types are immutable.
 */
@NullMarked
package io.viewstamp.testkit.workload;

import org.jspecify.annotations.NullMarked;
