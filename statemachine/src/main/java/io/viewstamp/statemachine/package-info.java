/**
 * The replicated service of one group, entered through {@link io.viewstamp.statemachine.GroupService}. It
 * performs no I/O and runs on its replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine;

import org.jspecify.annotations.NullMarked;
