package io.viewstamp.etcd.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Encodes one JSON object part by part, so that the event loop can serve other calls between the parts of a large one. */
final class BodyEncoder {
    private static final JsonFactory JSON = new JsonFactory();

    /** Netty's own growth would allocate up to 4 MiB more than a body needs. */
    private static final int MAX_GROWTH_BYTES = 128 * 1024;

    private final Iterator<JsonResponses.Body> parts;
    private final ByteBuf buffer;
    private final JsonGenerator json;

    /** @param reserveBytes receives the size of the growing buffer, and throws to end the encoding */
    BodyEncoder(List<JsonResponses.Body> parts, ByteBufAllocator allocator, LongConsumer reserveBytes) {
        this.parts = parts.iterator();
        buffer = allocator.compositeBuffer(Integer.MAX_VALUE);
        OutputStream output = new ByteBufOutputStream(buffer) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                if (length > buffer.writableBytes()) {
                    buffer.capacity(buffer.writerIndex() + length + Math.min(buffer.capacity(), MAX_GROWTH_BYTES));
                }
                super.write(bytes, offset, length);
                reserveBytes.accept(buffer.capacity());
            }
        };
        try {
            json = JSON.createGenerator(output);
            json.writeStartObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static ByteBuf encodeBody(JsonResponses.Body body, ByteBufAllocator allocator) {
        return Objects.requireNonNull(new BodyEncoder(List.of(body), allocator, _ -> {}).encodeNextPart());
    }

    /** After the last part, returns the object and a line feed, which separates the responses of a stream. Until then, null. */
    @Nullable
    ByteBuf encodeNextPart() {
        try {
            parts.next().writeFields(json);
            if (parts.hasNext()) {
                return null;
            }
            json.writeEndObject();
            json.writeRaw('\n');
            json.close();
            return buffer;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Releases an incomplete body. */
    void discardBody() {
        buffer.release();
    }
}
