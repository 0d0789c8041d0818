package io.viewstamp.etcd.call;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;

/** Writes encoded events or keys behind a response. Protobuf parses concatenated messages as one. */
public final class ChunkMarshaller {
    /** Carries the chunks to {@link #encodeResponse}, and is never sent. */
    private static final int CHUNKS_FIELD_NUMBER = 10_000;

    private ChunkMarshaller() {}

    /** Each of {@code chunks} is an encoded message of the response's type. */
    public static UnknownFieldSet wrapChunks(List<ByteString> chunks) {
        if (chunks.isEmpty()) {
            return UnknownFieldSet.getDefaultInstance();
        }
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        chunks.forEach(field::addLengthDelimited);
        return UnknownFieldSet.newBuilder()
                .addField(CHUNKS_FIELD_NUMBER, field.build())
                .build();
    }

    public static List<ByteString> getChunks(Message response) {
        return response.getUnknownFields().getField(CHUNKS_FIELD_NUMBER).getLengthDelimitedList();
    }

    public static ByteString encodeResponse(Message response) {
        if (!response.getUnknownFields().hasField(CHUNKS_FIELD_NUMBER)) {
            return response.toByteString();
        }
        return response.toBuilder()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build()
                .toByteString()
                .concat(ByteString.copyFrom(getChunks(response)));
    }
}
