/**
 * Derives timeouts, and limits on requests in flight, from the delays of responses. The entry point is {@code SendScheduler}.
 * Runs on the client loop.
 */
@NullMarked
package io.viewstamp.client.core.flow;

import org.jspecify.annotations.NullMarked;
