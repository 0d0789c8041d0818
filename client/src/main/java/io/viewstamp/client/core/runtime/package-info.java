/**
 * The settings, clock, timer and counters that all parts of one client share. The entry point is {@code ClientRuntime}.
 * Runs on the client loop.
 */
@NullMarked
package io.viewstamp.client.core.runtime;

import org.jspecify.annotations.NullMarked;
