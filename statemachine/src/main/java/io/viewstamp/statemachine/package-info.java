/**
 * The replicated service of one group, entered through {@link io.viewstamp.statemachine.GroupService}. It
 * performs no I/O and runs on its replica's event loop.
 *
 * <p>{@link io.viewstamp.statemachine.NamespaceService} implements it. {@code NamespaceState} is the replicated part:
 * {@code KeyStore}, {@code SessionTable}, {@code Elections} and {@code ClientTable}. {@code Primary} holds everything
 * that a view change discards: waiting requests, {@code SessionTimers}, {@code Compactor} and {@code StreamTable}. Only
 * {@code NamespaceSnapshot} is used from other threads.
 */
@NullMarked
package io.viewstamp.statemachine;

import org.jspecify.annotations.NullMarked;
