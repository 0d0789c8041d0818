/**
 * Chooses the node for each request. The entry points are {@code RouteTracker} and {@code AnyNodeCalls}.
 * Runs on the client loop.
 */
@NullMarked
package io.viewstamp.client.core.routing;

import org.jspecify.annotations.NullMarked;
