package io.viewstamp.etcd.grpc;

import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.viewstamp.etcd.call.EncodedRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Collects a call's messages, each with a compression flag and a length before it, from DATA frames. */
final class RequestAssembler {
    static final int PREFIX_BYTES = 5;

    private static final byte[] EMPTY = new byte[0];

    private static final class MessageInput extends ByteArrayInputStream implements KnownLength {
        MessageInput(byte[] bytes) {
            super(bytes);
        }
    }

    private final MethodDescriptor<EncodedRequest, ?> method;
    private final ServerStreamTracer meter;
    private final boolean isGzipEncoded;
    private final int maxMessageBytes;

    private long prefix;
    private int prefixByteCount;

    /** Grows with the received bytes, because the budget is not charged for the declared length. */
    private byte[] message = EMPTY;

    private int messageByteCount;

    RequestAssembler(
            MethodDescriptor<EncodedRequest, ?> method,
            ServerStreamTracer meter,
            boolean isGzipEncoded,
            int maxMessageBytes) {
        this.method = method;
        this.meter = meter;
        this.isGzipEncoded = isGzipEncoded;
        this.maxMessageBytes = maxMessageBytes;
    }

    boolean hasPartialMessage() {
        return prefixByteCount > 0;
    }

    /** Reads {@code input} up to the end of the next message. Returns null if that is still incomplete. */
    @Nullable
    EncodedRequest readMessage(ByteBuf input) {
        for (; prefixByteCount < PREFIX_BYTES; prefixByteCount++) {
            if (!input.isReadable()) {
                return null;
            }
            prefix = prefix << Byte.SIZE | input.readUnsignedByte();
        }
        long length = Integer.toUnsignedLong((int) prefix);
        if (length > maxMessageBytes) {
            return EncodedRequest.createInvalid(Status.RESOURCE_EXHAUSTED.withDescription(
                    "gRPC message exceeds maximum size %d: %d".formatted(maxMessageBytes, length)));
        }
        int byteCount = Math.min((int) length - messageByteCount, input.readableBytes());
        if (messageByteCount + byteCount > message.length) {
            message =
                    Arrays.copyOf(message, Math.clamp(2L * message.length, messageByteCount + byteCount, (int) length));
        }
        input.readBytes(message, messageByteCount, byteCount);
        messageByteCount += byteCount;
        EncodedRequest request = messageByteCount == length ? takeMessage() : null;
        meter.inboundWireSize(byteCount);
        return request;
    }

    private EncodedRequest takeMessage() {
        long compressionFlag = prefix >>> Integer.SIZE;
        InputStream bytes = new MessageInput(message);
        discardMessage();
        if (compressionFlag == 0) {
            return method.parseRequest(bytes);
        }
        if (compressionFlag != 1 || !isGzipEncoded) {
            return EncodedRequest.createInvalid(Status.INTERNAL.withDescription(
                    "the compression flag " + compressionFlag + " of a message does not match grpc-encoding"));
        }
        try (InputStream decompressed = new GZIPInputStream(bytes)) {
            return method.parseRequest(decompressed);
        } catch (IOException e) {
            return EncodedRequest.createInvalid(EncodedRequest.describeMalformation(e));
        }
    }

    void discardMessage() {
        prefix = 0;
        prefixByteCount = 0;
        message = EMPTY;
        messageByteCount = 0;
    }
}
