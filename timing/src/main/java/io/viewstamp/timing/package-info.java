/**
 * Backoff and delay estimates, for clients and nodes. Not for use by applications.
 *
 * <p>The caller supplies the time and the random source. An estimate belongs to one thread.
 */
@NullMarked
package io.viewstamp.timing;

import org.jspecify.annotations.NullMarked;
