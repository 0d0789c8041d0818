/**
 * Submits the calls and resumable streams of one namespace to the routing core. The entry points are {@code
 * ClientContext} and {@code DefaultRawNamespace}, which any thread may call. Streams are confined to the client loop.
 */
@NullMarked
package io.viewstamp.client.internal.request;

import org.jspecify.annotations.NullMarked;
