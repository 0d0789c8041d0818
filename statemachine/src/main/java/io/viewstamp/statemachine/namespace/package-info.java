/**
 * The replicated state of a namespace as a whole, entered through
 * {@link io.viewstamp.statemachine.namespace.NamespaceState}. It is a function of the log alone and reads no clock.
 * Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.namespace;

import org.jspecify.annotations.NullMarked;
