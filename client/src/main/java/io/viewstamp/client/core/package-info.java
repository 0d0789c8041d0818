/**
 * Routes calls to members and retries them. Not for use by applications. Each of the packages {@code call},
 * {@code routing}, {@code connection}, {@code flow} and {@code runtime} uses only those after it.
 *
 * <p>Deterministic and free of I/O. Everything runs on the client loop unless a method says otherwise. Times are
 * nanoseconds since the client's creation.
 */
@NullMarked
package io.viewstamp.client.core;

import org.jspecify.annotations.NullMarked;
