/**
 * Decides which requests to a group are accepted, and in which order they run. A
 * {@link io.viewstamp.server.admission.GroupCaller} tracks the open requests of one connection. Every object belongs to
 * the loop of its group.
 */
@NullMarked
package io.viewstamp.server.admission;

import org.jspecify.annotations.NullMarked;
