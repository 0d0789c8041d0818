package io.viewstamp.etcd.grpc;

import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import io.viewstamp.etcd.call.TimeoutHeader;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The headers that start a call. */
final class RequestHeaders {
    /** HTTP/2 adds this to the size of each header's name and value. */
    private static final int HEADER_OVERHEAD_BYTES = 32;

    /** The headers that this class does not interpret. The values of binary headers are still in base64. */
    final Metadata metadata;

    @Nullable
    String authority;

    String methodName = "";
    long timeoutNanos = TimeoutHeader.NO_TIMEOUT;
    boolean isGzipEncoded;

    /** The reason for which the call must not start. */
    @Nullable
    Status error;

    private boolean isPost;
    private boolean hasGrpcContentType;

    RequestHeaders(Http2Headers headers, int maxBytes) {
        byte[][] namesAndValues = new byte[2 * headers.size()][];
        int metadataCount = 0;
        long sizeBytes = 0;
        for (Map.Entry<CharSequence, CharSequence> header : headers) {
            AsciiString name = AsciiString.of(header.getKey());
            AsciiString value = AsciiString.of(header.getValue());
            sizeBytes += HEADER_OVERHEAD_BYTES + name.length() + value.length();
            if (!interpretHeader(name.toString(), value)) {
                namesAndValues[2 * metadataCount] = name.toByteArray();
                namesAndValues[2 * metadataCount++ + 1] = value.toByteArray();
            }
        }
        metadata = InternalMetadata.newMetadata(metadataCount, namesAndValues);
        if (!isGrpc()) {
            error = Status.INTERNAL.withDescription("HTTP/2 serves only POST with content-type application/grpc");
        } else if (sizeBytes > maxBytes) {
            error = Status.RESOURCE_EXHAUSTED.withDescription(
                    "the metadata has %d bytes, and the limit is %d".formatted(sizeBytes, maxBytes));
        }
    }

    boolean isGrpc() {
        return isPost && hasGrpcContentType;
    }

    /** Returns false if the header belongs to {@link #metadata}. */
    private boolean interpretHeader(String name, AsciiString value) {
        switch (name) {
            case ":method" -> isPost = value.toString().equals("POST");
            case ":path" -> methodName = value.toString().substring(Math.min(1, value.length()));
            case ":authority" -> authority = value.toString();
            case "host" -> authority = authority == null ? value.toString() : authority;
            case "content-type" -> hasGrpcContentType = isGrpcContentType(value.toString());
            case TimeoutHeader.NAME -> parseTimeout(value.toString());
            case "grpc-encoding" -> parseEncoding(value.toString());
            case ":scheme", "te", "grpc-accept-encoding" -> {}
            default -> {
                return false;
            }
        }
        return true;
    }

    private static boolean isGrpcContentType(String type) {
        return type.equals("application/grpc")
                || type.startsWith("application/grpc+")
                || type.startsWith("application/grpc;");
    }

    private void parseTimeout(String text) {
        timeoutNanos = TimeoutHeader.parseNanos(text);
        if (timeoutNanos == TimeoutHeader.NO_TIMEOUT) {
            error = Status.INTERNAL.withDescription(TimeoutHeader.describeInvalidValue(text));
        }
    }

    private void parseEncoding(String encoding) {
        isGzipEncoded = encoding.equals("gzip");
        if (!isGzipEncoded && !encoding.equals("identity")) {
            error = Status.UNIMPLEMENTED.withDescription("grpc-encoding '" + encoding + "' is not identity or gzip");
        }
    }
}
