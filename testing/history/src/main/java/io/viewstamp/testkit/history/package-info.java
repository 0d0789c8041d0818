/**
 * Records what clients sent and received. {@link io.viewstamp.testkit.history.MemoryHistory} is the thread-safe entry
 * point for small runs; {@link io.viewstamp.testkit.history.CompactHistoryWriter} serves one load generator thread.
 */
@NullMarked
package io.viewstamp.testkit.history;

import org.jspecify.annotations.NullMarked;
