package io.viewstamp.etcd.call;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.MethodDescriptor;
import java.io.InputStream;
import java.util.List;

/** Writes encoded events or keys behind a response. Protobuf parses concatenated messages as one. */
public final class ChunkMarshaller<R extends Message> implements MethodDescriptor.Marshaller<R> {
    /** Carries the chunks to the marshaller, and is never sent. */
    private static final int CHUNKS_FIELD_NUMBER = 10_000;

    private final MethodDescriptor.Marshaller<R> delegate;

    private ChunkMarshaller(MethodDescriptor.Marshaller<R> delegate) {
        this.delegate = delegate;
    }

    /** Returns a copy of {@code method} whose responses may have the unknown fields of {@link #wrapChunks}. */
    public static <Q, R extends Message> MethodDescriptor<Q, R> allowChunks(MethodDescriptor<Q, R> method) {
        return method.toBuilder()
                .setResponseMarshaller(new ChunkMarshaller<>(method.getResponseMarshaller()))
                .build();
    }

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

    @Override
    public InputStream stream(R response) {
        List<ByteString> chunks = getChunks(response);
        if (chunks.isEmpty()) {
            return delegate.stream(response);
        }
        return response.toBuilder()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build()
                .toByteString()
                .concat(ByteString.copyFrom(chunks))
                .newInput();
    }

    @Override
    public R parse(InputStream stream) {
        return delegate.parse(stream);
    }
}
