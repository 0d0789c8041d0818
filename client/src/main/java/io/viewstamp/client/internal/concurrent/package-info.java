/**
 * The futures, signals and executors that keep application code off the client loop. A {@code Signal} is confined to the
 * loop; the other classes are thread-safe.
 */
@NullMarked
package io.viewstamp.client.internal.concurrent;

import org.jspecify.annotations.NullMarked;
