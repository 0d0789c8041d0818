/**
 * Queues and retries calls: exactly-once writes, streams, renewals and deadlines. The entry points are {@code ClientCore} and {@code Call}.
 * Runs on the client loop.
 */
@NullMarked
package io.viewstamp.client.core.call;

import org.jspecify.annotations.NullMarked;
