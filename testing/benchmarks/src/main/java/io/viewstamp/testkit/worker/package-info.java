/**
 * The worker processes of {@code bench ownership}. {@link io.viewstamp.testkit.worker.ShardApplication} is the
 * application, which is thread-safe and the same for every system. A main class connects it to one system's callbacks.
 */
@NullMarked
package io.viewstamp.testkit.worker;

import org.jspecify.annotations.NullMarked;
