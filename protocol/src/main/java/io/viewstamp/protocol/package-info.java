/**
 * The client wire schema, generated from the protobuf files, and its fixed {@link io.viewstamp.protocol.Limits}.
 * All types are immutable.
 */
@NullMarked
package io.viewstamp.protocol;

import org.jspecify.annotations.NullMarked;
