package io.viewstamp.statemachine.codec;

import com.google.protobuf.Message;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.ShardSetInfo;
import java.util.Collection;

/** Counts the nested messages and repeated values of a response of any type. */
final class ResponseElements {
    private ResponseElements() {}

    static int countElements(Object value) {
        return switch (value) {
            // Reflection would be slow for the most numerous types.
            case KeyValue _, ShardSetInfo.Shard _ -> 1;
            case Event event -> event.hasPrevious() ? 2 : 1;
            case Message message -> {
                int count = 1;
                for (Object field : message.getAllFields().values()) {
                    count += countElements(field);
                }
                yield count;
            }
            case Collection<?> elements -> {
                int count = 0;
                for (Object element : elements) {
                    count += Math.max(1, countElements(element));
                }
                yield count;
            }
            default -> 0;
        };
    }
}
