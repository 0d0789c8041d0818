package io.viewstamp.client;

import org.slf4j.LoggerFactory;

/** Receives the events of a watch, one call at a time. */
@FunctionalInterface
public interface WatchListener {
    void onEvent(WatchEvent event);

    /** Reports that every event up to {@code revision} has been delivered. */
    default void onProgress(long revision) {}

    /** Ends the watch, typically with a {@link CompactedException} or a {@link NamespaceNotFoundException}. */
    default void onError(ViewstampException error) {
        LoggerFactory.getLogger(WatchListener.class).warn("watch ended: {}", error.getMessage());
    }
}
