/**
 * The encodings of requests, responses and log entries, entered through
 * {@link io.viewstamp.statemachine.codec.ClientRequest}. The format is protobuf's. Any thread may encode and decode.
 */
@NullMarked
package io.viewstamp.statemachine.codec;

import org.jspecify.annotations.NullMarked;
