/**
 * The snapshot format, entered through {@link io.viewstamp.statemachine.snapshot.NamespaceSnapshot}. A snapshot is
 * captured on the replica's event loop; any thread may write or read one.
 */
@NullMarked
package io.viewstamp.statemachine.snapshot;

import org.jspecify.annotations.NullMarked;
