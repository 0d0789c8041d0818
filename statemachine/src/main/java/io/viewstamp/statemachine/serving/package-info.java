/**
 * The handling of reads and writes, entered through {@link io.viewstamp.statemachine.serving.NamespaceService}. Not
 * replicated: a view change discards it. Runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.serving;

import org.jspecify.annotations.NullMarked;
