package io.viewstamp.etcd.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.InternalMetadata;
import io.grpc.InternalStatus;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.util.Base64;

/** Encodes the header blocks of responses. They use no dynamic table of HPACK, so all connections share the frequent ones. */
final class ResponseHeaders {
    /** Keeps a description and a cause within one frame, and within the 8 KiB of metadata that gRPC clients accept. */
    private static final int MAX_VALUE_BYTES = 3000;

    private static final int LITERAL_WITHOUT_INDEXING = 0;
    private static final int INDEXED_STATUS_200 = 0x88;
    private static final int MAX_PREFIX_LENGTH = 0x7F;

    static final byte[] INITIAL_BLOCK = encodeInitialBlock();
    private static final byte[] SUCCESS_BLOCK = encodeStatus(new ByteArrayOutputStream(), Status.OK, new Metadata());

    private ResponseHeaders() {}

    private static byte[] encodeInitialBlock() {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        block.write(INDEXED_STATUS_200);
        appendHeader(block, "content-type", "application/grpc");
        return block.toByteArray();
    }

    /** Returns the block that follows a call's messages. */
    static byte[] encodeTrailers(Status status, Metadata trailers) {
        return status.equals(Status.OK) && InternalMetadata.headerCount(trailers) == 0
                ? SUCCESS_BLOCK
                : encodeStatus(new ByteArrayOutputStream(), status, trailers);
    }

    /** Returns the only block of a call without messages. */
    static byte[] encodeTrailersOnly(boolean isGrpcRequest, Status status, Metadata trailers) {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        if (isGrpcRequest) {
            block.writeBytes(INITIAL_BLOCK);
            appendHeader(block, "grpc-accept-encoding", "gzip");
        } else {
            appendHeader(block, ":status", "415");
        }
        return encodeStatus(block, status, trailers);
    }

    private static byte[] encodeStatus(ByteArrayOutputStream block, Status status, Metadata trailers) {
        Metadata headers = new Metadata();
        headers.put(InternalStatus.CODE_KEY, status);
        if (status.getDescription() != null) {
            headers.put(InternalStatus.MESSAGE_KEY, status.getDescription());
        }
        headers.merge(trailers);
        byte[][] namesAndValues = InternalMetadata.serialize(headers);
        for (int index = 0; index < namesAndValues.length; index += 2) {
            String name = new String(namesAndValues[index], US_ASCII);
            byte[] value = namesAndValues[index + 1];
            appendHeader(
                    block,
                    name,
                    name.endsWith(Metadata.BINARY_HEADER_SUFFIX)
                            ? Base64.getEncoder().withoutPadding().encodeToString(value)
                            : new String(value, US_ASCII));
        }
        return block.toByteArray();
    }

    private static void appendHeader(ByteArrayOutputStream block, String name, String value) {
        block.write(LITERAL_WITHOUT_INDEXING);
        appendString(block, name);
        appendString(block, value);
    }

    /** The length is an integer with a prefix of 7 bits; see RFC 7541, section 5.1. */
    private static void appendString(ByteArrayOutputStream block, String text) {
        int length = Math.min(text.length(), MAX_VALUE_BYTES);
        block.write(Math.min(length, MAX_PREFIX_LENGTH));
        if (length >= MAX_PREFIX_LENGTH) {
            int remainder = length - MAX_PREFIX_LENGTH;
            for (; remainder > 0x7F; remainder >>>= 7) {
                block.write(remainder | 0x80);
            }
            block.write(remainder);
        }
        block.write(text.getBytes(US_ASCII), 0, length);
    }
}
