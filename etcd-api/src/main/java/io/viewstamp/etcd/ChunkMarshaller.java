package io.viewstamp.etcd;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.MethodDescriptor;
import io.viewstamp.etcd.proto.Etcd;
import java.io.InputStream;
import java.util.List;

/** Writes encoded events behind a watch response. Protobuf parses concatenated messages as one. */
final class ChunkMarshaller implements MethodDescriptor.Marshaller<Etcd.WatchResponse> {
    static final MethodDescriptor<Etcd.WatchRequest, Etcd.WatchResponse> WATCH_METHOD = EtcdMethods.WATCH.toBuilder()
            .setResponseMarshaller(new ChunkMarshaller())
            .build();

    /** Carries the chunks to the marshaller, and is never sent. */
    private static final int CHUNKS_FIELD_NUMBER = 10_000;

    private ChunkMarshaller() {}

    static Etcd.WatchResponse.Builder attachChunks(Etcd.WatchResponse.Builder response, List<ByteString> chunks) {
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        chunks.forEach(field::addLengthDelimited);
        return response.setUnknownFields(UnknownFieldSet.newBuilder()
                .addField(CHUNKS_FIELD_NUMBER, field.build())
                .build());
    }

    @Override
    public InputStream stream(Etcd.WatchResponse response) {
        if (!response.getUnknownFields().hasField(CHUNKS_FIELD_NUMBER)) {
            return EtcdMethods.WATCH.streamResponse(response);
        }
        List<ByteString> chunks =
                response.getUnknownFields().getField(CHUNKS_FIELD_NUMBER).getLengthDelimitedList();
        return response.toBuilder()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build()
                .toByteString()
                .concat(ByteString.copyFrom(chunks))
                .newInput();
    }

    @Override
    public Etcd.WatchResponse parse(InputStream stream) {
        return EtcdMethods.WATCH.parseResponse(stream);
    }
}
