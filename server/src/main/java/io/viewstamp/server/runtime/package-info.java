/**
 * Everything that a node needs from its environment, entered through {@link io.viewstamp.server.runtime.NodeRuntime}.
 * The production server implements it with Netty, and the simulator with one thread and a seeded scheduler.
 */
@NullMarked
package io.viewstamp.server.runtime;

import org.jspecify.annotations.NullMarked;
