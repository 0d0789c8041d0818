/**
 * The client wire schema, generated from the protobuf files, its fixed {@link io.viewstamp.protocol.Limits}, and
 * the syntax of addresses and namespace names. All types are immutable, except for the thread-safe {@link
 * io.viewstamp.protocol.ResourceBudget}.
 */
@NullMarked
package io.viewstamp.protocol;

import org.jspecify.annotations.NullMarked;
