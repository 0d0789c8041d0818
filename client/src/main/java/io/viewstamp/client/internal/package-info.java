/**
 * Implements the public API on top of the routing core, with one subpackage per feature. Not for use by applications.
 * This package assembles them, and its classes are thread-safe. The entry point is {@code DefaultClient}.
 */
@NullMarked
package io.viewstamp.client.internal;

import org.jspecify.annotations.NullMarked;
