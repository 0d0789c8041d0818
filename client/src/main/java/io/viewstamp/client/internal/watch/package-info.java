/**
 * Key watches and the prefix cache. Their listeners run one at a time, off the client loop. The entry points are {@code
 * WatchEventDispatcher} and {@code DefaultPrefixCache}.
 */
@NullMarked
package io.viewstamp.client.internal.watch;

import org.jspecify.annotations.NullMarked;
