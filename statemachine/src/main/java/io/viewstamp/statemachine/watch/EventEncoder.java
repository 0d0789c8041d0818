package io.viewstamp.statemachine.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.WatchResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes each range of a list of events once for all its watches, and a large one also once for all lists. */
final class EventEncoder {
    /** A smaller response takes less time to encode than to look up. */
    private static final int MIN_CACHED_BYTES = 4 * 1024;

    /** A key changes at most once per revision. */
    private record EventId(long revision, ByteString key, boolean hasPrevious) {}

    private record EventsKey(List<EventId> events) implements EncodingCache.Key<EncodedMessage> {}

    private record Range(int startIndex, int endIndex) {}

    final List<Event> events;
    private final EncodingCache cache;
    private final Map<Range, byte[]> encodings = new HashMap<>(2);

    EventEncoder(List<Event> events, EncodingCache cache) {
        this.events = events;
        this.cache = cache;
    }

    /** Returns a {@link WatchResponse} with only the events from {@code startIndex} up to {@code endIndex}. */
    byte[] encodeRange(int startIndex, int endIndex) {
        return encodings.computeIfAbsent(
                new Range(startIndex, endIndex), _ -> encodeEvents(events.subList(startIndex, endIndex)));
    }

    private byte[] encodeEvents(List<Event> selected) {
        WatchResponse message =
                WatchResponse.newBuilder().addAllEvents(selected).build();
        if (message.getSerializedSize() < MIN_CACHED_BYTES) {
            return message.toByteArray();
        }
        EventsKey key = new EventsKey(selected.stream()
                .map(event -> new EventId(
                        event.getKeyValue().getModRevision(),
                        event.getKeyValue().getKey(),
                        event.hasPrevious()))
                .toList());
        return cache.getEncoding(key, () -> new EncodedMessage(message.toByteArray()))
                .bytes();
    }
}
