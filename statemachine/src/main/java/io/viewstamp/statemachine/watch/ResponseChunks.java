package io.viewstamp.statemachine.watch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.RequestException;

/**
 * The body of a response that must be one frame, but is too large to be encoded in one step or kept as objects. Each
 * chunk is an encoded body with some of the repeated elements. A protobuf parser merges the occurrences of a field.
 */
public final class ResponseChunks {
    /** The limit on the size of a response, which is below the largest frame that clients accept. */
    private static final long MAX_BYTES = 511L << 20;

    /** The size of the largest page, which even a full node sends. */
    private static final long MIN_LIMIT_BYTES = 4L << 20;

    private final int bodyFieldNumber;
    private final UnknownFieldSet.Field.Builder chunks = UnknownFieldSet.Field.newBuilder();
    private long sizeBytes;

    public ResponseChunks(int bodyFieldNumber) {
        this.bodyFieldNumber = bodyFieldNumber;
    }

    static long getMaxBytes(long memoryBytes) {
        return Math.clamp(memoryBytes, MIN_LIMIT_BYTES, MAX_BYTES);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    public void addChunk(ByteString chunk) {
        chunks.addLengthDelimited(chunk);
        sizeBytes += chunk.size();
    }

    /** Throws {@code RequestException} if the chunks exceed {@code memoryBytes} or the size of a frame. */
    public void checkSize(long memoryBytes) {
        long maxBytes = getMaxBytes(memoryBytes);
        if (sizeBytes > maxBytes) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    "the response exceeds the " + maxBytes + " bytes that this node sends in one frame");
        }
    }

    /** The elements of the chunks follow those of the body that {@code response} has. */
    public Response.Builder appendTo(Response.Builder response) {
        return response.setUnknownFields(UnknownFieldSet.newBuilder()
                .addField(bodyFieldNumber, chunks.build())
                .build());
    }
}
