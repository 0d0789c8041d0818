/**
 * The public API of the Java client. Start at {@link io.viewstamp.client.ViewstampClient}.
 *
 * <p>All types are thread-safe unless they say otherwise. Each operation has a form that returns a future and a form
 * that blocks. Futures complete and listeners run outside the I/O thread, unless the builder selects a direct executor.
 */
@NullMarked
package io.viewstamp.client;

import org.jspecify.annotations.NullMarked;
