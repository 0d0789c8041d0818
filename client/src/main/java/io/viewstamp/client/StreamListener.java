package io.viewstamp.client;

import org.slf4j.LoggerFactory;

/** Receives the messages of a stream, one call at a time. */
@FunctionalInterface
public interface StreamListener<T> {
    void onMessage(T message);

    /** Ends an established stream. A failure to establish it fails the opening future instead. */
    default void onError(ViewstampException error) {
        LoggerFactory.getLogger(StreamListener.class).warn("stream ended: {}", error.getMessage());
    }
}
