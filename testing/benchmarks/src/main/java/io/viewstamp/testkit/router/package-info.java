/**
 * Routers, which follow the owners of a shard set in processes of their own. {@link
 * io.viewstamp.testkit.router.RouterPool} starts them, and {@link io.viewstamp.testkit.router.RouterDelays} evaluates
 * their records.
 */
@NullMarked
package io.viewstamp.testkit.router;

import org.jspecify.annotations.NullMarked;
