package io.viewstamp.statemachine.watch;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Streams by topic, in a deterministic order. */
final class Subscriptions<K, S extends ResponseStream> {
    private final Map<K, Set<S>> streamsByTopic = new HashMap<>();

    void add(K topic, S stream) {
        streamsByTopic.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(stream);
    }

    void remove(K topic, S stream) {
        Set<S> streams = streamsByTopic.get(topic);
        if (streams != null && streams.remove(stream) && streams.isEmpty()) {
            streamsByTopic.remove(topic);
        }
    }

    Collection<S> getStreams(K topic) {
        Set<S> streams = streamsByTopic.get(topic);
        return streams == null ? List.of() : streams;
    }
}
