/**
 * The interfaces between a replica and the replicated service of its group, entered through
 * {@link io.viewstamp.statemachine.GroupService}. The module performs no I/O and runs on its replica's event loop.
 *
 * <p>{@code serving.NamespaceService} implements the service for a namespace.
 */
@NullMarked
package io.viewstamp.statemachine;

import org.jspecify.annotations.NullMarked;
